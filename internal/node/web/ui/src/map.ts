import type { Geometry } from "geojson";
import { canvas, control, CRS, latLngBounds, Map as LeafletMap, type Popup } from "leaflet";
import { Coast } from "./coast";
import { byId } from "./dom";
import { boxOf, enclose, partsOf, positionsOf } from "./geometry";

const maxBounds = latLngBounds([-135, -450], [135, 450]);

/**
 * The projection is plain longitude and latitude. The API's edges are straight
 * in those, so what is drawn is exactly what is tested, and the poles show.
 */
export const map = new LeafletMap(byId("map"), {
  crs: CRS.EPSG4326,
  renderer: canvas({ tolerance: 4 }),
  center: [15, 0],
  zoom: 1,
  minZoom: 0,
  zoomSnap: 0.25,
  maxZoom: 14,
  maxBounds,
  zoomControl: false,
  attributionControl: false,
});

new Coast().addTo(map);
control.zoom({ position: "topright" }).addTo(map);
control.scale({ imperial: false }).addTo(map);
control.attribution({ prefix: 'Leaflet · Natural Earth · <a href="licences.txt">Licences</a>' }).addTo(map);
new ResizeObserver(() => map.invalidateSize()).observe(map.getContainer());

/** Returns how many pixels at the top of the map lie under its buttons, or too close to them. */
export function underTools(): number {
  return Math.max(byId("tools").getBoundingClientRect().bottom - byId("map").getBoundingClientRect().top, 0) + 12;
}

/** Opens a popup. While it is open, the map may leave its bounds to show all of it. */
export function openPopup(popup: Popup): void {
  map.closePopup().setMaxBounds(undefined);
  popup.on("remove", () => map.setMaxBounds(maxBounds)).openOn(map);
}

/** Moves the map to show the geometries, but no closer than the coastline is good for. */
export function frame(geometries: Geometry[]): void {
  const boxes = geometries.flatMap(partsOf).map((part) => boxOf(positionsOf(part)));
  if (boxes.length === 0) return;
  const [west, south, east, north] = enclose(boxes);
  const underZoom = 52;
  map.invalidateSize();
  map.fitBounds(
    [
      [south, west],
      [north, east],
    ],
    { padding: [underZoom, underTools()], maxZoom: 8, animate: false },
  );
}
