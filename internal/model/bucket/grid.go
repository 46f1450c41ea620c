package bucket

import "math"

// Grid finds the tiles of one zoom. It remembers the last few rows, since finding one takes five slow functions.
type Grid struct {
	Zoom uint8
	rows [16]row // the latest first
}

// row holds every latitude strictly between south and north.
type row struct {
	number       int64
	south, north float64
}

// Tile returns the Number of the tile that holds a point. The first and last rows reach the poles.
func (g *Grid) Tile(lon, lat float64) int64 {
	if r := &g.rows[0]; lat <= r.south || lat >= r.north {
		g.turnTo(lat)
	}
	side := int64(1) << g.Zoom
	return min(max(int64((lon+180)/360*float64(side)), 0), side-1)<<g.Zoom | g.rows[0].number
}

// turnTo puts a latitude's row first.
func (g *Grid) turnTo(lat float64) {
	for i, r := range &g.rows {
		if r.south < lat && lat < r.north {
			g.rows[0], g.rows[i] = r, g.rows[0]
			return
		}
	}
	const roundingError = 1e-10
	side := float64(int64(1) << g.Zoom)
	y := math.Floor(min(max((0.5-math.Asinh(math.Tan(lat*math.Pi/180))/(2*math.Pi))*side, 0), side-1))
	edge := func(y float64) float64 { return math.Atan(math.Sinh(math.Pi*(1-2*y/side))) * 180 / math.Pi }
	copy(g.rows[1:], g.rows[:])
	g.rows[0] = row{int64(y), edge(y+1) + roundingError, edge(y) - roundingError}
}
