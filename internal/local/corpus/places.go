package corpus

import (
	_ "embed" // for the coast
	"math"
	"strconv"
	"strings"
)

//go:embed coast.txt
var coast string

// Place is a bay or a sea.
type Place struct {
	Name    string // empty for most bays
	Outline Ring
	Centre  Point
	shore   []Point // the bay's records lie about this line
}

// shorePoints is how many steps of the coast, each 0.2 degrees, belong to one bay.
const shorePoints = 4

// layBays returns the same bays for every seed, in their order along the shorelines, and the indexes of the
// named ones.
func layBays() (bays []Place, named []int) {
	dice := NewDice()
	for line := range strings.Lines(coast) {
		if line[0] == '#' {
			continue
		}
		shore := readShore(line)
		for ; len(shore) > shorePoints; shore = shore[shorePoints:] {
			centre := shore[shorePoints/2]
			bays = append(bays, Place{Outline: raggedRing(&dice, centre), Centre: centre, shore: shore[:shorePoints+1]})
		}
	}
	for _, known := range knownBays {
		nearest := 0
		for i, bay := range bays {
			if bay.Centre.Degrees(known.Centre) < bays[nearest].Centre.Degrees(known.Centre) {
				nearest = i
			}
		}
		bays[nearest], named = known, append(named, nearest)
	}
	return bays, named
}

func readShore(line string) (shore []Point) {
	var at [2]int32
	for i, field := range strings.Fields(line) {
		step, _ := strconv.Atoi(field) // the file is embedded, and a test counts its bays
		if at[i%2] += int32(step) * (Degree / 100); i%2 == 1 {
			shore = append(shore, Point{at[0], at[1]})
		}
	}
	return shore
}

// raggedRing draws a concave outline of 12 to 192 vertices, 20 to 90 km across.
func raggedRing(d *Dice, centre Point) Ring {
	vertices := int(12 * math.Pow(16, d.Float()*d.Float()))
	radius, lobes, phase := 0.12+0.3*d.Float(), float64(3+d.Below(3)), d.Float()*2*math.Pi
	ring := make(Ring, vertices, vertices+1)
	for i := range ring {
		angle := 2 * math.Pi * float64(i) / float64(vertices)
		r := radius * (0.8 + 0.3*math.Sin(lobes*angle+phase) + 0.1*d.bell())
		ring[i] = centre.Moved(r*math.Cos(angle), r*math.Sin(angle))
	}
	return append(ring, ring[0])
}

// sketch makes a place from longitudes and latitudes, counterclockwise.
func sketch(name string, degrees ...float64) Place {
	var ring Ring
	for i := 0; i < len(degrees); i += 2 {
		ring = append(ring, At(degrees[i], degrees[i+1]))
	}
	ring = append(ring, ring[0])
	box := Bounds(ring)
	return Place{name, ring, Point{(box.Min.X + box.Max.X) / 2, (box.Min.Y + box.Max.Y) / 2}, ring}
}

// knownBays are rough outlines, busiest first.
var knownBays = []Place{
	sketch("Chesapeake Bay", -76.0, 36.9, -75.95, 37.15, -75.9, 37.55, -75.65, 37.95, -75.85, 38.3, -76.2, 38.45, -76.1, 38.75,
		-76.15, 39.15, -75.92, 39.5, -76.1, 39.58, -76.55, 39.22, -76.5, 38.95, -76.56, 38.65, -76.42, 38.3, -76.6, 38.12,
		-76.3, 37.88, -76.4, 37.6, -76.33, 37.35, -76.48, 37.2, -76.4, 36.92),
	sketch("San Francisco Bay", -122.05, 37.43, -122.13, 37.65, -122.29, 37.82, -122.37, 37.96, -122.23, 38.06, -122.4, 38.15,
		-122.52, 38.08, -122.48, 37.95, -122.51, 37.81, -122.4, 37.78, -122.39, 37.6),
	sketch("Tokyo Bay", 139.8, 35.2, 139.86, 35.24, 139.85, 35.34, 140.12, 35.55, 139.98, 35.69, 139.77, 35.66, 139.76, 35.52,
		139.63, 35.45, 139.65, 35.29),
	sketch("Delaware Bay", -75.09, 38.78, -74.96, 38.93, -74.88, 39.17, -75.14, 39.2, -75.5, 39.47, -75.58, 39.42, -75.41, 39.2,
		-75.38, 39.03),
	sketch("Tampa Bay", -82.66, 27.5, -82.53, 27.63, -82.39, 27.82, -82.44, 27.94, -82.5, 27.84, -82.55, 27.96, -82.69, 28.02,
		-82.72, 27.93, -82.62, 27.85, -82.65, 27.71, -82.75, 27.62),
	sketch("Bay of Fundy", -66.3, 44.3, -65.7, 44.7, -64.4, 45.25, -64.9, 45.35, -64.4, 45.75, -64.7, 45.7, -65.55, 45.32,
		-66.1, 45.25, -67.0, 45.05, -66.95, 44.75),
	sketch("Manila Bay", 120.6, 14.25, 120.9, 14.45, 121.0, 14.53, 120.93, 14.7, 120.6, 14.83, 120.54, 14.75, 120.6, 14.5, 120.5, 14.41),
	sketch("Port Phillip", 144.65, -38.3, 144.85, -38.38, 145.13, -38.12, 144.95, -37.84, 144.68, -37.98, 144.37, -38.1,
		144.42, -38.16, 144.7, -38.14),
	sketch("Guanabara Bay", -43.17, -22.94, -43.1, -22.93, -43.11, -22.86, -43.02, -22.73, -43.08, -22.67, -43.28, -22.75,
		-43.27, -22.82, -43.19, -22.88),
	sketch("False Bay", 18.48, -34.35, 18.82, -34.38, 18.81, -34.25, 18.86, -34.15, 18.76, -34.07, 18.48, -34.09, 18.43, -34.17),
}

// Seas are rough outlines that take in the coasts around them.
var Seas = []Place{
	sketch("Mid-Atlantic Bight", -76.5, 34.8, -74, 35, -72.5, 38.5, -69, 40.5, -70, 42.2, -74.5, 41.3, -77.5, 39.7, -77.3, 37),
	sketch("Mediterranean Sea", -6, 34.8, 9, 35.8, 10, 33, 19, 29.8, 22, 32, 34.5, 30.5, 36.8, 37.2, 28.5, 37.5, 26.5, 41.3, 22, 41,
		13, 46.2, 11.5, 44, 8.5, 44.9, 2.8, 43.8, -1, 39.5, -6, 36.8),
	sketch("North Sea", 1, 50.7, 4.5, 51, 9.5, 53.3, 9, 57, 7, 59, 5.8, 61.5, -1.8, 61, -4.5, 57.6, -3.3, 55.8, -0.6, 53),
	sketch("Gulf of Mexico", -94.5, 17.7, -90.5, 18.2, -89.8, 20.7, -86.8, 21, -81, 22.7, -80.5, 25.5, -83, 30.4, -89, 31, -95, 30,
		-98.2, 27.5, -98.2, 21.8),
	sketch("Baltic Sea", 9.6, 53.7, 20, 53.9, 22, 56.5, 24.8, 56.7, 25, 59, 30.6, 59.6, 29, 61, 22.3, 61, 22.5, 63, 26, 65, 23, 66.3,
		16.7, 62.4, 17, 59.5, 15.5, 56.6, 10, 56),
	sketch("Caribbean Sea", -80, 8.5, -76.5, 7.6, -73, 10.5, -61, 9.7, -60, 15, -63, 18.6, -74, 19.5, -84.5, 22.3, -87.5, 21, -89.2, 15.4,
		-84, 15, -84.2, 10.8),
	sketch("South China Sea", 104, 0.8, 111, 0.8, 117.5, 6.3, 121.3, 14, 121, 23, 117.5, 24.5, 105.8, 21.5, 105.2, 18.5, 108.4, 15,
		108, 12, 102, 7),
	sketch("Sea of Japan", 130, 33.2, 136, 35, 140.4, 38, 142.3, 45, 142.6, 51.5, 140, 51.5, 137, 46.5, 130.5, 43.2, 126.9, 39.7, 128.7, 37),
	sketch("Bay of Bengal", 80, 5.8, 95.5, 5.2, 95, 16, 94.8, 19, 91.8, 23.3, 86.6, 22, 84, 19.2, 79.6, 15.8, 79.2, 10),
	sketch("Coral Sea", 152.5, -28, 168, -23, 168.5, -14, 161, -9, 147, -8.8, 144, -7.2, 142, -10.8, 145, -17.5),
}
