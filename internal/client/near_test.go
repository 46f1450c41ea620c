package client

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/model/geo"
)

func regionAround(t *testing.T, places []Place, metres float64) *geo.Region {
	t.Helper()
	area, err := Around(places, metres)
	if err != nil {
		t.Fatal(err)
	}
	shape, err := geo.ParseGeoJSON(area)
	if err != nil {
		t.Fatal(err)
	}
	region, err := geo.NewRegion(shape)
	if err != nil {
		t.Fatal(err)
	}
	return region
}

func TestAroundAPointAgreesWithHaversine(t *testing.T) {
	const degree = math.Pi / 180
	dice := rand.New(rand.NewPCG(1, 2))
	for text, centre := range map[string][2]float64{"-76.5, 39.2": {-76.5, 39.2}, "179.95,-17": {179.95, -17}, "-180,70": {-180, 70}} {
		for _, metres := range []float64{50, 20e3, 1000e3} {
			places, _ := PointAt(text)
			region := regionAround(t, places, metres)
			for range 2000 {
				reach := 1.2 * metres / earthRadius / degree
				lon, lat := math.Remainder(centre[0]+3*reach*(2*dice.Float64()-1), 360), centre[1]+reach*(2*dice.Float64()-1)
				h := math.Pow(math.Sin((lat-centre[1])*degree/2), 2) + math.Cos(lat*degree)*math.Cos(centre[1]*degree)*math.Pow(math.Sin((lon-centre[0])*degree/2), 2)
				share := 2 * earthRadius * math.Asin(math.Sqrt(h)) / metres
				if math.Abs(share-1) > 0.003 && region.Intersects(geo.Point(lon, lat)) != (share < 1) {
					t.Fatalf("%v,%v is at %.4f of %v m from %s", lon, lat, share, metres, text)
				}
			}
		}
	}
}

func TestAroundAnAreaHoldsItAndItsBorder(t *testing.T) {
	region := regionAround(t, []Place{{Geometry: []byte(`{"type":"Polygon","coordinates":[[[0,0],[2,0],[2,2],[0,2],[0,0]]]}`)}}, 20e3)
	for at, want := range map[[2]float64]bool{{1, 1}: true, {1, -0.17}: true, {1, -0.19}: false, {-0.12, -0.12}: true, {-0.14, -0.14}: false} {
		if region.Intersects(geo.Point(at[0], at[1])) != want {
			t.Errorf("%v: want %v", at, want)
		}
	}
}

func TestAroundAnAreaHoldsItWhateverItsRings(t *testing.T) {
	for rings, inside := range map[string][2]float64{
		`[[[0,0],[2,0],[2,2],[0,2],[-0.1,2.1],[0.1,2.1],[0,1.9],[0,0]]]`:        {1, 1},
		`[[[0,0],[2,0],[2,2.1],[2.1,2],[0,2],[0,0]]]`:                           {1, 1},
		`[[[0,0],[2,2],[2,0],[0,2],[0,0]]]`:                                     {1.7, 1},
		`[[[178,0],[180,2],[180,0],[178,2],[178,0]]]`:                           {179.7, 1},
		`[[[73.0357,6.223],[73.0285,6.2196],[73.0321,6.2213],[73.0357,6.223]]]`: {73.0321, 6.2213},
	} {
		t.Run(rings, func(t *testing.T) {
			for _, metres := range []float64{100, 20e3} {
				region := regionAround(t, []Place{{Geometry: []byte(`{"type":"Polygon","coordinates":` + rings + `}`)}}, metres)
				if !region.Intersects(geo.Point(inside[0], inside[1])) || region.Intersects(geo.Point(inside[0]-0.7, inside[1]+2)) {
					t.Errorf("the area within %v m is wrong", metres)
				}
			}
		})
	}
}

func TestAroundALineOnTheAntimeridianStaysOnTheMap(t *testing.T) {
	line := `{"type":"LineString","coordinates":[[-179.44,65.31],[-177.62,64.15],[-176.65,63.27],[-180,68.02],[-180,61.68]]}`
	if !regionAround(t, []Place{{Geometry: []byte(line)}}, 20e3).Intersects(geo.Point(179.9, 65)) {
		t.Error("the other side is left out")
	}
}

func TestAroundALongEdgeIsNoWiderInItsMiddle(t *testing.T) {
	region := regionAround(t, []Place{{Geometry: []byte(`{"type":"LineString","coordinates":[[5,-30],[5,80]]}`)}}, 20e3)
	for lat := -30.0; lat <= 80; lat++ {
		east := 20e3 / earthRadius * 180 / math.Pi / math.Cos(lat*math.Pi/180)
		if !region.Intersects(geo.Point(5+0.995*east, lat)) || region.Intersects(geo.Point(5+1.005*east, lat)) {
			t.Errorf("the band is not 20 km wide at %v°", lat)
		}
	}
}

func TestRadiiAndPoints(t *testing.T) {
	for text, want := range map[string]float64{"20km": 20e3, "1.5 KM": 1500, "2nmi": 3704, "20": 0, "km": 0, "-1km": 0, "NaN km": 0, "2000km": 0, "5ft": 0} {
		if got, err := ParseRadius(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	if _, err := PointAt("39,-176"); err == nil {
		t.Error("a latitude of -176 was taken")
	}
	if places, err := PointAt("Portland, Maine"); places != nil || err != nil {
		t.Errorf("a name gives %v, %v", places, err)
	}
}

func TestAMisspeltPlaceGetsSuggestions(t *testing.T) {
	places := []Place{{Name: "Chesapeake Bay"}, {Name: "Baltimore"}, {Name: "Boston"}}
	for typed, want := range map[string]string{"Chesapeak Bay": `["Chesapeake Bay"]`, "chesepeake": `["Chesapeake Bay"]`, "Baltimroe": `["Baltimore"]`, "Oslo": "among the 3 known"} {
		if _, err := Named(places, typed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", typed, err)
		}
	}
}
