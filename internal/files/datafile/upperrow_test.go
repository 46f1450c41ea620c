package datafile

import (
	"testing"

	"github.com/tidwall/gjson"
)

func idOfRecord(r gjson.Result) string { return r.Get("id").Str }

func TestAWishToHideThatAnotherProgramHasMangledIsRefused(t *testing.T) {
	checkReadings(t, idOfRecord, []reading{
		{"id,date,tidewater:embargo_until\na,2023,2040-01-01\nb,2023,#VALUE!\nc,2023,NULL\n", Options{}, "a|c", "embargo_until"},
		{"id,date,tidewater:visibility\na,2023,\nb,2023,#N/A\nc,2023,\n", Options{}, "a|c", "visibility"},
		{"id,date,tidewate_1\na,2023,\nb,2023,own\nc,2023,log.csv\n", Options{}, "a|c", "hides nothing"},
		{"id,date,TIDEWATER_\na,2023,\nb,2023,2040/06/01\nc,2023,notes|owner\n", Options{Time: "date"}, "a|c", "hides nothing"},
		{"ID,When,,tidewater:visibility\n,Date,Time,\na,2026-05-02,09:30,own\n", Options{}, "", "hides nothing"},
		{"# tidewater:visibility: own\nid,date\na,2023\n", Options{}, "", "hides nothing"},
		{"# tidewater:visibility says who sees a row\nid,date,tidewater:visibility\na,2023,own\n", Options{}, "a", ""},
		{"Tidewater visibility survey\nid,date\na,2023\n", Options{}, "a", ""},
	})
}

func TestTheUpperRowOfAHeaderIsNotPassedOver(t *testing.T) {
	const place, span = "id,Date,Latitude,Longitude\na,2026-05-02,37.1,", "\na,2026-05-02,09:30,2026-05-05,10:00\n"
	checkReadings(t, idOfRecord, []reading{
		{",,North,West\n" + place + "76.3\n", Options{}, "", "two rows"},
		{",,°N,°W\n" + place + "76.3\n", Options{}, "", "two rows"},
		{",,North,West\n" + place + "-76.3\n", Options{}, "a", ""},
		{",When,Position,\n" + place + "76.3\n", Options{}, "a", ""},
		{"West End survey,,,\n" + place + "76.3\n", Options{}, "a", ""},
		{"Site,West End,,\n" + place + "76.3\n", Options{}, "a", ""},
		{",Start,,End,\nid,Date,Time,Date,Time" + span, Options{}, "", "two rows"},
		{",Set,,Hauled,\nid,Date,Time,Date,Time" + span, Options{}, "", "two rows"},
		{",Set,,Hauled,\nid,Date,Time,Date,Time" + span, Options{Time: "Date", End: "Date_4"}, "a", ""},
		{",Start,End\nid,Deployed,Date,lat,lon\na,2026-05-02,2026-05-05,37.1,-76.3\n", Options{}, "", "two rows"},
		{",,North,West,10 m\nid,date,lat,lon,temp\na,2026-05-02,37.1,76.3,4\n", Options{}, "", "two rows"},
		{",,North (WGS84),West (WGS84)\n" + place + "76.3\n", Options{}, "", "two rows"},
		{"Sample,When,Position (degrees west),\n" + place + "76.3\n", Options{}, "", "two rows"},
		{",,Position (west negative),\n" + place + "76.3\n", Options{}, "a", ""},
		{",,Ship's position (WGS84),\n" + place + "76.3\n", Options{}, "a", ""},
		{",,Position (NAD27),\n" + place + "-76.3\n", Options{}, "", "NAD27"},
		{"Position (degrees west),,,\nlat,lon,id,date\n37.1,76.3,a,2026-05-02\n", Options{}, "", "two rows"},
		{",,NAD27,\n" + place + "-76.3\n", Options{}, "", "NAD27"},
		{",,Position (NAD27),\n" + place + "-76.3\n", Options{AssumeWGS84: true}, "a", ""},
	})
}

func TestATitleWithCommasIsNoUpperRow(t *testing.T) {
	const place, days = "\nid,date,lon,lat\na,2023-04-02,76.3,37.1\n", "\nid,Date,Sampler,Date\na,2023-04-02,Al,2023-04-02\n"
	checkReadings(t, idOfRecord, []reading{
		{"Transect,South" + place, Options{}, "a", ""},
		{"Wind,W,," + place, Options{}, "a", ""},
		{"Position: South, buoy 3" + place, Options{}, "a", ""},
		{"Transect (South),,,\nlat,lon,id,date\n37.1,76.3,a,2026-05-02\n", Options{}, "a", ""},
		{"Leg,End" + place, Options{}, "a", ""},
		{"South Bay buoy positions, by day" + place, Options{}, "a", ""},
		{"Moorings, West Bay positions" + place, Options{}, "a", ""},
		{"Wind,12 kn,270 degrees W" + place, Options{}, "a", ""},
		{",,Position (D M S)," + place, Options{}, "a", ""},
		{"Site,Tokyo Bay\nid,lat,lon,date\na,35.5,139.9,2023-04-02\n", Options{}, "a", ""},
		{"Monthly log, Lewes harbour" + days, Options{}, "a", ""},
		{"Monthly log, Lewes harbour, Delaware" + days, Options{}, "a", ""},
	})
}

func TestLabelsCountAboveWhicheverColumnsGiveThePosition(t *testing.T) {
	const (
		xy, lonLat = "\nid,date,x,y\na,2023-04-02,76.3,37.1\n", "\nid,date,lon,lat\na,2023-04-02,76.3,37.1\n"
		shape      = "\nid,date,wkt\na,2023-04-02,POINT(76 37)\n"
		pair       = "\nid,date,lat_lon\na,2023-04-02,\"37.1, 76.3\"\n"
		box        = "\nid,date,xmin,ymin,xmax,ymax\na,2023-04-02,1,2,3,4\n"
	)
	checkReadings(t, idOfRecord, []reading{
		{",,West,South" + xy, Options{}, "", "two rows"},
		{",,West,North\nid,date,p,q\na,2023-04-02,76.3,37.1\n", Options{Lon: "p", Lat: "q"}, "", "two rows"},
		{",,East,North" + xy, Options{}, "a", ""},
		{"Transect,South" + xy, Options{}, "a", ""},
		{",,Position (NAD27)" + shape, Options{}, "", "NAD27"},
		{",,Position (NAD27)" + shape, Options{AssumeWGS84: true}, "a", ""},
		{",,Position (degrees west)" + shape, Options{}, "", "two rows"},
		{",,Position (WGS84)" + shape, Options{}, "a", ""},
		{"Area,Bay,South" + shape, Options{}, "a", ""},
		{",,Position (NAD27)" + pair, Options{}, "", "NAD27"},
		{",,Position (degrees west)" + pair, Options{}, "", "two rows"},
		{",,West,South,East,North" + box, Options{}, "a", ""},
		{",,NAD27,,," + box, Options{}, "", "NAD27"},
		{",,West,North\n,,deg,deg" + lonLat, Options{}, "", "two rows"},
		{",,West,North\ntext,UTC,°,°" + lonLat, Options{}, "", "two rows"},
		{",,Position (NAD27),\n,UTC,," + lonLat, Options{}, "", "NAD27"},
		{",,East,North\n,,deg,deg" + lonLat, Options{}, "a", ""},
		{"Wind,12 kn,W,\nVessel,Tern,," + lonLat, Options{}, "a", ""},
		{"Wind,12 kn,W,\n,,," + lonLat, Options{}, "a", ""},
	})
}

func TestABareSideInATitleIsNoHemisphere(t *testing.T) {
	const latLon, xy = "\nid,lat,lon,date\na,37.1,76.3,2023-04-02\n", "\nid,date,x,y\na,2023-04-02,76.3,37.1\n"
	checkReadings(t, idOfRecord, []reading{
		{"Transect,South,,\n,deg N,deg E," + latLon, Options{}, "a", ""},
		{"Site,Bay,South" + xy, Options{}, "a", ""},
		{",South,,\n,deg N/S,deg E/W," + latLon, Options{}, "", "two rows"},
		{",,West,\n,deg N,deg," + latLon, Options{}, "", "two rows"},
		{",Position (NAD27),,\n,deg N,deg E," + latLon, Options{}, "", "NAD27"},
		{"Site,When,Position (degrees south)" + xy, Options{}, "", "two rows"},
		{"Site,When,East,South" + xy, Options{}, "", "two rows"},
	})
}

func TestLabelsCountAboveAFormOfDigitsAndForEachHalfOfAPair(t *testing.T) {
	const lonLat = "\nid,date,lon,lat\na,2023-04-02,76.3,37.1\n"
	pair := func(label, name, cell string) string {
		return ",,Position (degrees " + label + ")\nid,date," + name + "\na,2023-04-02,\"" + cell + "\"\n"
	}
	checkReadings(t, idOfRecord, []reading{
		{",,West,North\n,,ddd.dddd,dd.dddd" + lonLat, Options{}, "", "two rows"},
		{",,East,North\n,,ddd.dddd,dd.dddd" + lonLat, Options{}, "a", ""},
		{pair("S / W", "lat_lon", "-37.1, 76.3"), Options{}, "", "two rows"},
		{pair("W", "lon_lat", "76.3, -37.1"), Options{}, "", "two rows"},
		{pair("S / W", "lat_lon", "-37.1, -76.3"), Options{}, "a", ""},
		{pair("N / W", "lat_lon", "37.1, -76.3"), Options{}, "a", ""},
		{pair("N / W", "lon_lat", "-76.3, 37.1"), Options{}, "a", ""},
	})
}
