// The base map: land from world-atlas and a graticule, painted on canvas tiles.
import { type Coords, GridLayer } from "leaflet";
import { type Box, request } from "./api";
import { colour, h } from "./dom";

const tileSize = 512;
/** The fine coastline is five times the download, so it waits until it would show. */
const fineFromZoom = 5;

/** The land, as coastline.js writes it. A ring lists its steps east and north in turn, on a grid that starts at translate. */
export interface Coastline {
  scale: [number, number];
  translate: [number, number];
  rings: number[][];
}

interface Ring {
  box: Box;
  /** The longitude and the latitude of each vertex in turn. */
  points: Float64Array;
}

async function loadRings(file: string): Promise<Ring[]> {
  const { scale, translate, rings } = await request<Coastline>(file);
  return rings.map((steps) => {
    const ring: Ring = { box: [Infinity, Infinity, -Infinity, -Infinity], points: new Float64Array(steps.length) };
    for (let i = 0; i < steps.length; i++) {
      const axis = i % 2;
      const degrees = (ring.points[i] = (i < 2 ? translate[axis] : ring.points[i - 2]) + steps[i] * scale[axis]);
      ring.box[axis] = Math.min(ring.box[axis], degrees);
      ring.box[axis + 2] = Math.max(ring.box[axis + 2], degrees);
    }
    return ring;
  });
}

/** Adds a ring to the path, less the vertices that are under a pixel apart or cannot touch the tile. */
function trace(path: Path2D, points: Float64Array, west: number, north: number, scale: number): void {
  let [lastX, lastY, lastSide, skipped] = [NaN, NaN, 0, false];
  for (let i = 0; i < points.length; i += 2) {
    const x = (points[i] - west) * scale;
    const y = (north - points[i + 1]) * scale;
    const side = (x < -2 ? 1 : x > tileSize + 2 ? 2 : 0) | (y < -2 ? 4 : y > tileSize + 2 ? 8 : 0);
    if (side !== 0 && side === lastSide) skipped = true;
    else if (side === lastSide && Math.abs(x - lastX) + Math.abs(y - lastY) < 1) continue;
    else {
      if (skipped) path.lineTo(lastX, lastY);
      if (i === 0) path.moveTo(x, y);
      else path.lineTo(x, y);
      skipped = false;
    }
    lastX = x;
    lastY = y;
    lastSide = side;
  }
  if (skipped) path.lineTo(lastX, lastY);
  path.closePath();
}

function paintLand(pen: CanvasRenderingContext2D, rings: Ring[], west: number, north: number, span: number): void {
  const path = new Path2D();
  for (const left of [west - 360, west, west + 360]) {
    for (const { box, points } of rings) {
      const touches = box[0] <= left + span && box[2] >= left && box[1] <= north && box[3] >= north - span;
      if (touches) trace(path, points, left, north, tileSize / span);
    }
  }
  pen.fillStyle = colour("land");
  pen.strokeStyle = colour("shore");
  pen.lineJoin = "round";
  pen.lineWidth = 0.8;
  pen.fill(path, "evenodd");
  pen.stroke(path);
}

function paintGraticule(pen: CanvasRenderingContext2D, west: number, north: number, span: number): void {
  const step = [30, 10, 5, 2, 1, 0.5, 0.2, 0.1, 0.05, 0.02].find((degrees) => degrees <= span / 2) ?? 0.01;
  const scale = tileSize / span;
  pen.fillStyle = colour("graticule");
  for (let lon = Math.ceil(west / step) * step; lon < west + span; lon += step) {
    pen.fillRect(Math.floor((lon - west) * scale), 0, 1, tileSize);
  }
  for (let lat = Math.floor(north / step) * step; lat > north - span; lat -= step) {
    pen.fillRect(0, Math.floor((north - lat) * scale), tileSize, 1);
  }
}

export class Coast extends GridLayer {
  private files = new Map<string, Promise<Ring[]>>();

  constructor() {
    super({ tileSize });
  }

  protected override createTile({ x, y, z }: Coords, done: (error?: Error, tile?: HTMLElement) => void): HTMLElement {
    const pixels = Math.round(tileSize * devicePixelRatio);
    const tile = h("canvas", { width: pixels, height: pixels });
    const span = (tileSize / 256) * (180 / 2 ** z);
    const [west, north] = [x * span - 180, 90 - y * span];
    this.rings(z < fineFromZoom ? "land-50m.json" : "land-10m.json").then((rings) => {
      const pen = tile.getContext("2d")!;
      pen.scale(pixels / tileSize, pixels / tileSize);
      paintLand(pen, rings, west, north, span);
      paintGraticule(pen, west, north, span);
      done(undefined, tile);
    }, done);
    return tile;
  }

  private rings(file: string): Promise<Ring[]> {
    let rings = this.files.get(file);
    if (!rings) {
      this.files.set(file, (rings = loadRings(file)));
      rings.catch(() => this.files.delete(file)); // the next tile tries again
    }
    return rings;
  }
}
