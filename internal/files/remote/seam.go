package remote

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"slices"

	"github.com/tidwall/gjson"
)

// A shape from a globe or a grid knows no seam at 180°, but GeoJSON has one. PostGIS sends such a shape with short edges and
// with the member seamless, so an edge that seems to go most of the way round is one that crosses the seam.
const seamless = "tidewater:seamless"

type (
	position = []float64
	line     = []position
)

// withSeams cuts the seamless shapes of a row, which lie at some of these paths.
func withSeams(row []byte, paths []string) ([]byte, error) {
	if !bytes.Contains(row, []byte(seamless)) {
		return row, nil
	}
	for _, path := range paths {
		if shape := gjson.GetBytes(row, path); shape.Get(seamless).Bool() {
			cut, err := json.Marshal(cutShape(shape))
			if err != nil {
				return nil, err
			}
			row = slices.Concat(row[:shape.Index], cut, row[shape.Index+len(shape.Raw):])
		}
	}
	return row, nil
}

func cutShape(shape gjson.Result) map[string]any {
	kind, coordinates := shape.Get("type").Str, shape.Get("coordinates")
	var parts []any
	switch kind {
	case "GeometryCollection":
		for _, part := range shape.Get("geometries").ForEach {
			parts = append(parts, cutShape(part))
		}
		return map[string]any{"type": kind, "geometries": parts}
	case "LineString", "Polygon":
		if parts = cutPart(kind, coordinates); len(parts) == 1 {
			return map[string]any{"type": kind, "coordinates": parts[0]}
		}
		kind = "Multi" + kind
	case "MultiLineString", "MultiPolygon":
		for _, part := range coordinates.ForEach {
			parts = append(parts, cutPart(kind[len("Multi"):], part)...)
		}
	default:
		return map[string]any{"type": kind, "coordinates": json.RawMessage(coordinates.Raw)}
	}
	return map[string]any{"type": kind, "coordinates": parts}
}

// cutPart leaves a part that it cannot read for the import to refuse.
func cutPart(kind string, coordinates gjson.Result) (parts []any) {
	text := coordinates.Raw
	if kind == "LineString" {
		text = "[" + text + "]"
	}
	var lines []line
	if json.Unmarshal([]byte(text), &lines) != nil || len(lines) == 0 || slices.ContainsFunc(lines, func(l line) bool { return len(l) == 0 }) {
		return []any{json.RawMessage(coordinates.Raw)}
	}
	for i := range lines { // PostGIS drops the repeated corners of a shape with no width
		for len(lines[i]) < 2 || kind == "Polygon" && len(lines[i]) < 4 {
			lines[i] = append(lines[i], lines[i][len(lines[i])-1])
		}
	}
	if slices.ContainsFunc(lines, func(l line) bool { return !slices.ContainsFunc(l, isInland) }) {
		if kind == "LineString" {
			return []any{lines[0]}
		}
		return []any{lines}
	}
	if kind == "LineString" {
		for _, arc := range cutLine(lines[0]) {
			parts = append(parts, arc)
		}
		return parts
	}
	for _, polygon := range cutPolygon(lines) {
		parts = append(parts, polygon)
	}
	return parts
}

// hair is the error, in degrees, that a conversion may leave.
const hair = 1e-9

func isPole(p position) bool { return math.Abs(p[1]) > 90-hair }

// isInland holds for a position that is on no edge of the map.
func isInland(p position) bool { return !isPole(p) && math.Abs(p[0]) < 180-hair }

func moved(p position, lon, lat float64) position { return append(position{lon, lat}, p[2:]...) }

// cutLine returns the arcs of a line between its crossings of the seam. The line has a position inland.
func cutLine(l line) (arcs []line) {
	var arc line
	last := l[slices.IndexFunc(l, isInland)]
	add := func(p position) {
		if math.Abs(p[0]) >= 180-hair { // it has only reached the seam
			p = moved(p, math.Copysign(180, last[0]), p[1])
		}
		if side := math.Copysign(180, last[0]); len(arc) > 0 && math.Abs(p[0]-last[0]) > 180 {
			share, at := (side-last[0])/(p[0]+2*side-last[0]), position{side}
			for i := 1; i < len(p); i++ {
				at = append(at, last[i]+share*(p[i]-last[i]))
			}
			arcs, arc = append(arcs, append(arc, at)), line{moved(at, -side, at[1])}
		}
		arc, last = append(arc, p), p
	}
	for i, p := range l {
		if !isPole(p) {
			add(p)
			continue
		}
		if add(moved(p, last[0], p[1])); i+1 < len(l) && !isPole(l[i+1]) { // a pole has the longitudes of its neighbours
			add(moved(p, l[i+1][0], p[1]))
		}
	}
	return append(arcs, arc)
}

// onMap returns a ring as the map has it, or nil if a step of it jumps the seam. The ring has a position inland.
func onMap(ring line) (flat line) {
	at := slices.IndexFunc(ring, isInland)
	ring = slices.Concat(ring[at:len(ring)-1], ring[:at+1])
	last := ring[0]
	for i, p := range ring {
		switch {
		case isPole(p):
			continue
		case i > 0 && isPole(ring[i-1]): // a pole has the longitudes of its neighbours
			pole := ring[i-1]
			flat = append(flat, moved(pole, last[0], pole[1]), moved(pole, (last[0]+p[0])/2, pole[1]), moved(pole, p[0], pole[1]))
		case math.Abs(p[0]-last[0]) > 180:
			return nil
		}
		flat, last = append(flat, p), p
	}
	for i, p := range flat {
		flat[i] = moved(p, max(-180, min(p[0], 180)), p[1])
	}
	return flat
}

// cutPolygon returns polygons that cross no seam, and together cover what the rings do.
func cutPolygon(rings []line) (polygons [][]line) {
	var flat, arcs, whole []line
	for _, ring := range rings {
		if ring = onMap(ring); ring != nil {
			flat = append(flat, ring)
		}
	}
	if len(flat) == len(rings) {
		return [][]line{flat}
	}
	for i, ring := range rings {
		at := slices.IndexFunc(ring, isInland)
		switch cut := cutLine(slices.Concat(ring[at:len(ring)-1], ring[:at+1])); {
		case len(cut) > 1:
			cut[0] = slices.Concat(cut[len(cut)-1], cut[0][1:])
			arcs = append(arcs, cut[:len(cut)-1]...)
		case i == 0:
			polygons = append(polygons, cut)
		default:
			whole = append(whole, cut[0])
		}
	}
	for _, ring := range joinArcs(arcs, nearerPole(rings[0])) {
		polygons = append(polygons, []line{ring})
	}
	for _, hole := range whole {
		at := max(0, slices.IndexFunc(polygons, func(p []line) bool { return surrounds(p[0], hole[0]) }))
		polygons[at] = append(polygons[at], hole)
	}
	return polygons
}

// nearerPole returns the latitude of the pole that a ring round the globe touches, or else of that on its smaller side.
func nearerPole(ring line) float64 {
	if at := slices.IndexFunc(ring, isPole); at >= 0 {
		return math.Copysign(90, ring[at][1])
	}
	var area, turn float64
	for i, p := range ring[1:] {
		step := math.Remainder(p[0]-ring[i][0], 360)
		area, turn = area+step*math.Sin(p[1]*math.Pi/180), turn+step
	}
	return math.Copysign(90, area*turn)
}

// joinArcs closes arcs into rings along the seam, where every second stretch between their ends lies inside.
// An odd number of crossings leaves a stretch that reaches the pole.
func joinArcs(arcs []line, pole float64) (rings []line) {
	if len(arcs)%2 == 1 {
		p := arcs[0][0]
		arcs = append(arcs, line{moved(p, -180, pole), moved(p, 0, pole), moved(p, 180, pole)})
	}
	// Arc n has the ends 2n and 2n+1.
	at := func(end int) position { return arcs[end/2][end%2*(len(arcs[end/2])-1)] }
	ends, partner := make([]int, 2*len(arcs)), make([]int, 2*len(arcs))
	for i := range ends {
		ends[i] = i
	}
	slices.SortStableFunc(ends, func(a, b int) int {
		return cmp.Or(cmp.Compare(at(a)[0], at(b)[0]), cmp.Compare(at(a)[1]*pole, at(b)[1]*pole))
	})
	for i, end := range ends {
		partner[end] = ends[i^1]
	}
	used := make([]bool, len(arcs))
	for n := range arcs {
		var ring line
		for end := 2 * n; !used[end/2]; end = partner[end^1] {
			used[end/2], ring = true, append(ring, arcs[end/2]...)
			if end%2 == 1 {
				slices.Reverse(ring[len(ring)-len(arcs[end/2]):])
			}
		}
		if ring != nil {
			rings = append(rings, append(ring, ring[0]))
		}
	}
	return rings
}

func surrounds(ring line, p position) (inside bool) {
	for i, b := range ring[1:] {
		if a := ring[i]; a[1] > p[1] != (b[1] > p[1]) && p[0] < a[0]+(p[1]-a[1])/(b[1]-a[1])*(b[0]-a[0]) {
			inside = !inside
		}
	}
	return inside
}
