package geo

import "math"

// Origin is a point that distances are measured from, on a sphere. A distance is given as the haversine of its angle,
// which grows from 0 at the point to 1 opposite it.
//
// Nodes check each other's distances, so every CPU must get the same bits. Conversions keep products from being fused.
type Origin struct{ Lon, Lat float64 }

// Check returns an error if o is not on the map.
func (o Origin) Check() error { return point{o.Lon, o.Lat}.validate() }

// sine takes 0 to 90 degrees. It stands in for math.Sin, whose last bit depends on the CPU.
func sine(degrees float64) float64 {
	x, sum := float64(degrees*(math.Pi/180)), 1.0
	square := float64(x * x)
	for _, ratio := range &taylorRatios {
		sum = 1 - float64(sum*float64(square*ratio))
	}
	return float64(x * sum)
}

// taylorRatios has the ratio of each coefficient of the sine's series to the one before, from the last.
var taylorRatios = [...]float64{1. / (18 * 19), 1. / (16 * 17), 1. / (14 * 15), 1. / (12 * 13), 1. / (10 * 11), 1. / (8 * 9), 1. / (6 * 7), 1. / (4 * 5), 1. / (2 * 3)}

func cosine(lat float64) float64 { return sine(max(90-math.Abs(lat), 0)) }

// haversine returns the distance to a point at a latitude, which is so many degrees away along each axis.
func (o Origin) haversine(lonGap, latGap, lat float64) float64 {
	across, up := sine(lonGap/2), sine(latGap/2)
	return float64(up*up) + float64(cosine(o.Lat)*cosine(lat)*across*across)
}

func (o Origin) lonGap(lon float64) float64 {
	gap := math.Abs(lon - o.Lon)
	return min(gap, 360-gap)
}

func (o Origin) toPoint(p point) float64 { return o.haversine(o.lonGap(p.x), math.Abs(p.y-o.Lat), p.y) }

// ToBox returns a distance that is no greater than that of any point in b.
func (o Origin) ToBox(b Box) float64 {
	const rounding = 1e-9
	var lonGap float64
	if o.Lon < b.West || o.Lon > b.East {
		lonGap = min(o.lonGap(b.West), o.lonGap(b.East))
	}
	latGap := max(b.South-o.Lat, o.Lat-b.North)
	return o.haversine(max(lonGap-rounding, 0), max(latGap-rounding, 0), max(-b.South, b.North)+rounding) * (1 - rounding)
}

// ToShape returns the distance to the nearest point of a shape that is not empty.
func (o Origin) ToShape(s Shape) float64 {
	if s.encloses(point{o.Lon, o.Lat}) {
		return 0
	}
	least := math.Inf(1)
	for p := range s.paths() {
		for i := range p.len() {
			least = min(least, o.toPoint(p.at(i)))
		}
	}
	for p := range s.paths() {
		for i := range p.len() - 1 {
			least = o.toEdge(p.at(i), p.at(i+1), least)
		}
	}
	return least
}

// toEdge lowers least to the distance of the nearest point between a and b. It halves the parts that may have a nearer one.
func (o Origin) toEdge(a, b point, least float64) float64 {
	const longestPiece = 4 // degrees, along which the distance is close to a parabola
	box := Box{West: min(a.x, b.x), South: min(a.y, b.y), East: max(a.x, b.x), North: max(a.y, b.y)}
	switch {
	case o.ToBox(box) >= least:
		return least
	case box.extent() <= longestPiece:
		return min(least, o.toPiece(a, b))
	}
	middle := partWay(a, b, 0.5)
	return o.toEdge(middle, b, o.toEdge(a, middle, min(least, o.toPoint(middle))))
}

// toPiece seeks the nearest point inside a short edge. It goes to the bottom of a parabola through three points, which
// lie closer together each time.
func (o Origin) toPiece(a, b point) float64 {
	const rounds, narrowing = 4, 16
	at := func(share float64) float64 { return o.toPoint(partWay(a, b, share)) }
	share, step := 0.5, 0.5
	for range rounds {
		centre := min(max(share, step), 1-step)
		before, here, after := at(centre-step), at(centre), at(centre+step)
		bend := (before - here) + (after - here)
		if bend <= 0 {
			break
		}
		share, step = min(max(centre+float64(step/2*((before-after)/bend)), 0), 1), step/narrowing
	}
	return at(share)
}

func partWay(a, b point, share float64) point {
	return point{a.x + float64(share*(b.x-a.x)), a.y + float64(share*(b.y-a.y))}
}
