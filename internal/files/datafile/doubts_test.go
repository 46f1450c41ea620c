package datafile

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
)

func TestTimesThatHaveTwoReadingsAreNotGuessed(t *testing.T) {
	london, newYork := Options{Zone: "Europe/London"}, Options{Zone: "America/New_York"}
	checkReadings(t, showTime, []reading{
		// A date with a time of its own, beside a column of times.
		{"date,time\n2023-04-02 00:00:00,14:30\n4/13/2023 0:00,14:30\n2023-04-02T00:00:00.000Z,14:30\n4/13/2023 12:00:00 AM,2:30 PM\n2023-04-02 14:30:20,14:30\n", Options{},
			"2023-04-02T14:30|2023-04-13T14:30|2023-04-02T14:30|2023-04-13T14:30|2023-04-02T14:30:20Z", ""},
		{"datetime,time\n2023-04-02T00:00:00Z,14:30\n", Options{}, "2023-04-02T14:30", ""},
		{"date,time\n20230402000000,14:30\n", Options{}, "2023-04-02T14:30", ""},
		{"date,time\n1680393600000,14:30\n", Options{}, "2023-04-02T14:30", ""},
		{"date,time\n2023-04-02 00:00,14:30\n", newYork, "2023-04-02T18:30", ""},
		{"date,time\n2023-04-02T00:00:00Z,14:30\n", newYork, "", "disagree"},
		{"date,time\n2023-04-02 12:00,14:30\n", Options{}, "", "disagree"},
		{"date,time\n2023-04-02 12:00,14:30\n", Options{Time: "date"}, "2023-04-02T12:00", ""},
		{"datetime,time\n2023-04-02T01:30:00Z,21:30\n", newYork, "2023-04-02T01:30", ""},
		{"datetime,local_time\n2023-04-02T01:30:00Z,21:30\n", Options{}, "2023-04-02T01:30", ""},
		{"timestamp,hour\n2023-04-02 09:40,9\n", Options{}, "2023-04-02T09:40", ""},
		{"date,time,end_time\n2023-04-02 09:30,9:30,11:00\n", Options{}, "2023-04-02T09:30..2023-04-02T11:00", ""},
		{"date,time (s)\n2023-04-02,130\n", Options{}, "", "is a count"},
		{"date,time (minutes)\n2023-04-02,130\n", Options{Time: "date"}, "2023-04-02", ""},
		{"date,time,\n2023-04-02,2:30,PM\n", Options{}, "2023-04-02T14:30", ""},
		{"date,time (hh:mm:ss)\n2023-04-02,1430\n", Options{}, "2023-04-02T14:30", ""},
		{"date,time,shift\n2023-04-02,12:10,AM\n", Options{}, "2023-04-02T12:10", ""},
		{"date,Time (U.S. Eastern)\n2023-04-02,930\n", newYork, "2023-04-02T13:30", ""},
		{"date\n2023-03-12 02:30\n2023-03-12 01:30\n2023-03-12 03:30\n", newYork, "2023-03-12T07:30|2023-03-12T06:30|2023-03-12T07:30", ""},
		{"date\n2023-03-26 01:30\n", london, "2023-03-26T01:30", ""},
		// Numbers that may be years.
		{"Survey date,Start,End\n2023-04-22,1400,1530\n", Options{}, "", "which of Start, Survey date"},
		{"year,month,day,Start\n2023,4,22,1400\n", Options{}, "", "Rename Start"},
		{"year,month,day,start_time,End\n2023,4,22,1400,1530\n", Options{}, "2023-04-22T14:00", ""},
		{"Date,Start,End\n2023-04-22,2000,2030\n", Options{}, "2023-04-22", ""},
		{"Date,End\n2023-04-22,2230\n", Options{}, "2023-04-22", ""},
		{"Start,End\n1914,1918\n", Options{}, "1914-01-01..1918-12-31", ""},
		{"Start,End,Date added\n1975,1978,2020-01-01\n", Options{}, "1975-01-01..1978-12-31", ""},
		{"Start,End\n1914-07-28,1918\n", Options{}, "1914-07-28..1918-12-31", ""},
		// Hours alone, and times of day with a date or a point.
		{"date,time\n2023-04-22,9:30\n2023-04-22,14\n", Options{}, "2023-04-22T09:30|2023-04-22T14:00", ""},
		{"date,time\n2023-04-22,dusk\n2023-04-22,14\n", Options{}, "2023-04-22|2023-04-22", ""},
		{"date,time\n2023-04-22,9:30\n2023-04-22,930\n2023-04-22,14\n", Options{}, "2023-04-22T09:30|2023-04-22T09:30|2023-04-22T00:14", ""},
		{"datetime,local_time\n2023-04-22 09:30,2023-04-22 05:30\n", Options{}, "2023-04-22T09:30", ""},
		{"year,month,datetime\n1900,1,1900-01-05 02:00:00\n", Options{}, "1900-01-05T02:00", ""},
		{"start_time,end_time\n1900-01-05 02:00,1900-01-07 03:00\n", Options{}, "1900-01-05T02:00..1900-01-07T03:00", ""},
		{"date,hour,mm\n2023-04-22,22,12.0\n", Options{}, "2023-04-22T22:00", ""},
		{"Survey date,Start\n2023-04-22,1400\n2023-04-22,1360\n", Options{}, "", "which of Start"},
		{"Date,time,End\n1914-07-28,11:00,1918\n", Options{}, "1914-07-28T11:00..1918-12-31", ""},
		{"date\n2023-04-22T14Z\n", Options{}, "", "2023-04-22T14Z"},
		{"date,time\n2023-04-22,2023-04-22 00:00:00\n2023-04-22,1899-12-30 00:00:00\n", Options{}, "2023-04-22|2023-04-22", ""},
		{"Sample Date,time\n2023-04-22,1900-01-01 09:30:00\n", Options{}, "", "--time-of-day"},
		{"Sample Date,time\n2023-04-22,1900-01-01 09:30:00\n", Options{Time: "Sample Date", TimeOfDay: "time"}, "2023-04-22T09:30", ""},
		{"Sample Date,time\n4/22/2023,1/1/1900 9:30\n", Options{}, "", "--time-of-day"},
		{"Sample Date,time\n20230422,1904-01-01 09:30:00\n", Options{}, "", "--time-of-day"},
		{"Sample Date,time\n20230422,1904-01-01 09:30:00\n", Options{Time: "Sample Date", TimeOfDay: "time"}, "2023-04-22T09:30", ""},
		{"Sample Date,time\n2023-04-22,1900-01-01 09:30:00\n2023-04-22,1900-01-01 10:30:00\n2023-04-22,unknown\n", Options{}, "", "--time-of-day"},
		{"Sample Date,time\n2023-04-22,1899-12-31T09:30:00Z\n", Options{}, "", "--time-of-day"},
		{"Sample Date,time\n2023-04-22,1900-01-01 09:30:00+00:00\n", Options{}, "", "--time-of-day"},
		{"Sample Date,time\n2023-04-22,1900/01/01 09:30:00\n", Options{}, "", "--time-of-day"},
		{"Sample Date,time\n2023-04-22,01-Jan-1900 09:30:00\n", Options{}, "", "--time-of-day"},
		{"date\n20230422T14\n", Options{}, "2023-04-22T14:00", ""},
		{"date,hour,minute\n2023-04-22,9,30.0\n", Options{}, "2023-04-22T09:30", ""},
		{"date,time\n2023-04-22,2023-04-22 09:30:00\n", Options{}, "2023-04-22T09:30", ""},
		{"id,collection,longitude,latitude,geometry,assets,datetime,end_date\na,b,,,,,2020-01-01T09:30:00Z,2030-01-01\n", Options{}, "2020-01-01T09:30", ""},
		// Ranges and offsets.
		{"date,time\n2023-01-02,09:30-11:00\n", london, "", "a range"},
		{"date,time\n2023-01-02,0930-1100\n", Options{}, "", "a range"},
		{"date,time\n2023-01-02,9-11\n", Options{}, "", "a range"},
		{"date,time\n2023-01-02,9:30am-11:00\n", Options{}, "", "a range"},
		{"date,time\n2023-01-02,930-11:00\n2023-01-02,9:30-1100\n2023-01-02,9 to-11\n", Options{}, "", "a range"},
		{"date,time\n2023-01-02,9:30 EST-5\n2023-01-02,9:30 AM -0500\n", Options{}, "2023-01-02T14:30|2023-01-02T14:30", ""},
		{"date\n2023-01-02 22:00-02:00\n", Options{}, "", "a range"},
		{"date,time\n2023-01-02,09:30-05:00\n", newYork, "2023-01-02T14:30", ""},
		{"date,time\n2023-01-02,09:30-0500\n2023-01-02,09:30:00-05:00\n2023-01-02T09:30-05:00,\n2023-01-02,15:30+01:00\n", Options{},
			"2023-01-02T14:30|2023-01-02T14:30|2023-01-02T14:30|2023-01-02T14:30", ""},
		// Columns and headers that may name zones.
		{"datetime,Liegeplatz,quartz,tzar,tz_depth\n2023-04-02 09:30,7,11,3,2\n", Options{}, "2023-04-02T09:30", ""},
		{"datetime,stationTZ\n2023-04-02 09:30,EST\n", Options{}, "2023-04-02T14:30", ""},
		{"datetime,timezone_id\n2023-04-02 09:30,7\n", Options{}, "", "--timezone"},
		{"date,time (Ortszeit)\n2023-04-02,09:30\n", Options{}, "", "Ortszeit"},
		{"date,time (Ortszeit)\n2023-04-02,09:30\n", london, "2023-04-02T08:30", ""},
		{"date (of survey),time (24 hr clock)\n2023-04-02,\n", Options{}, "2023-04-02", ""},
		// Parts of a date.
		{"year,mm,dd\n2023,04,02\n", Options{}, "2023-04-02", ""},
		{"YYYY,MM,DD,hh,mm\n2023,04,02,09,30\n", Options{}, "2023-04-02T09:30", ""},
		{"yyyy,mm,dd,hh,mm\n2023,04,02,09,30\n", Options{}, "2023-04-02T09:30", ""},
		{"#YY,MM,DD,hh,mm,WSPD\n#yr,mo,dy,hr,mn,m/s\n2023,04,02,09,30,4.5\n", Options{}, "2023-04-02T09:30", ""},
		{"d,m,yr\n2,4,2023\n", Options{}, "2023-04-02", ""},
		{"year,mm\n2023,640\n", Options{}, "2023-01-01..2023-12-31", ""},
		{"year,kuu,day\n2023,4,2\n", Options{}, "", "no month"},
	})
}

func TestPositionsThatHaveTwoReadingsAreNotGuessed(t *testing.T) {
	named := Options{Lon: "lon", Lat: "lat"}
	const box = "[[[-71.7,-33.1],[-71.5,-33.1],[-71.5,-32.9],[-71.7,-32.9],[-71.7,-33.1]]]"
	readings := []reading{
		{"date,lat,lon,quadrant\n2020,54,7,SW\n", Options{}, "[7,54]", ""},
		{"date,lat,lat_band,lon\n2020,35,S,7\n", Options{}, "[7,35]", ""},
		{"date,lat,lon,Direction (N/S)\n2020,54,7,S\n", Options{}, "", "lat_hem"},
		{"date,lat,lon,Direction (N/S)\n2020,54,7,S\n", named, "[7,54]", ""},
		{"date,lat,lon,site,E/W\n2020,54,7,a,W\n", Options{}, "", "lon_hem"},
		{"date,lat,wind,lon,bank\n2020,54,S,7,W\n", Options{}, "", "lon_hem"},
		{"date,lat,direction,lon,direction\n2020,54,S,7,W\n", Options{}, "[-7,-54]", ""},
		{"date,min_lon_w,min_lat_s,max_lon_w,max_lat_s\n2020,71.5,32.9,71.7,33.1\n", Options{}, box, ""},
		{"date,lat_deg,lat_min (S),lon_deg,lon_min_W\n2020,1,30,3,15\n", Options{}, "[-3.25,-1.5]", ""},
		{"date,lat_deg_S,lat_min_S,lon_deg_W,lon_min_W\n2020,1,30,3,15\n", Options{}, "[-3.25,-1.5]", ""},
		{"date,Lat D,Lat M,Lat S,Lon D,Lon M,Lon S (west)\n2020,1,30,36,3,15,36\n", Options{}, "[-3.26,1.51]", ""},
		{"date,Lat degree(s),Lat minute(s),Lon deg,Lon min\n2020,1,30,3,15\n", Options{}, "[3.25,1.5]", ""},
		{"date,Lat,Min(s),Long,Min(s)\n2020,1,30,3,15\n", Options{}, "[3.25,1.5]", ""},
		{"date,lat_deg,lat_min,lat_sec_S,lon_deg,lon_min,lon_sec_W\n2020,1,30,36,3,15,36\n", Options{}, "[-3.26,-1.51]", ""},
		{"date,lat_deg,lat_min (°S),lon_deg,lon_min (°W)\n2020,1,30,3,15\n", Options{}, "[-3.25,-1.5]", ""},
		{"date,west (DDD MM.MM),south (DD MM.MM),east (DDD MM.MM),north (DD MM.MM)\n2020,-71 42,-33 06,-71 30,-32 54\n", Options{}, box, ""},
		{"date,lat,lon\n2020,41.023.045,7\n", Options{}, "", "not a latitude"},
		{"date,xmin (m),ymin (m),xmax (m),ymax (m)\n2020,1,2,3,4\n", Options{}, "", ""},
		{"date,wkt (°W)\n2020,POINT(71 33)\n", Options{}, "", "change their signs"},
		{"Coordinates are in Kertau 1948\ndate,lat,lon\n2020,1,2\n", Options{}, "", "Kertau"},
		{"Coordinates are in Decimal Degrees\ndate,lat,lon\n2020,1,2\n", Options{}, "[2,1]", ""},
		{"date,lat,lon,lon_hem\n2020,54,7,W\n", named, "[-7,54]", ""},
		{"id,collection,longitude,latitude,geometry,assets,datetime,hemisphere,lon_min,geodeticDatum\na,b,7,54,,,2020-01-01T00:00:00Z,S,30,NAD27\n", Options{}, "[7,54]", ""},
		{"date,min_lon (°W),min_lat (°S),max_lon (°W),max_lat (°S)\n2020,71.5,32.9,71.7,33.1\n", Options{}, box, ""},
		{"date,west,south,east,north\n,degrees_west,degrees_south,degrees_west,degrees_south\n2020,71.7,33.1,71.5,32.9\n", Options{}, box, ""},
		{"Longitudes are in degrees west\ndate,lat_lon\n2020,\"-33.0, 71.6\"\n", Options{}, "[-71.6,-33]", ""},
		{"date,\"lat_lon (°S, °W)\"\n2020,33.0 71.6\n", Options{}, "[-71.6,-33]", ""},
		{"date,lat,lon (degrees_east)\n2020,1,351.5\n2020,1,20\n2020,1,21\n", Options{}, "[-8.5,1]|[20,1]|[21,1]", ""},
		{"date,Latitude (degrés décimaux),Longitude (degrés ouest)\n2020,1,2\n", Options{}, "[-2,1]", ""},
		{"Coordinate System: Decimal degrees\nProjection: Geographic\ndate,Lat (DDeg),\"Longitude (e.g. -70.67)\"\n2020,1,2\n", Options{}, "[2,1]", ""},
		{"date,lat (grader),lon (grader vest)\n2020,1,2\n", Options{}, "", "vest"},
		{"date,lat,lon (西经)\n2020,1,2\n", Options{}, "", "西经"},
		{"date,lat (Bogota 1975),lon (Bogota 1975)\n2020,1,2\n", Options{}, "", "bogota"},
		{"date,\"Latitude (decimal degrees, WGS84)\",Longitude [deg E]\n2020,1,2\n", Options{}, "[2,1]", ""},
		{"Datum: Hu Tzu Shan\ndate,west,south,east,north\n2020,1,2,3,4\n", Options{}, "", "Hu Tzu Shan"},
		{"Datum: 12.03.2021\nDatum: MLLW\nHorizontal datum: WGS 84 (from the GPS)\ndate,lat,lon\n2020,1,2\n", Options{}, "[2,1]", ""},
		{"date,lat,lon,epsg\n2020,1,2,4230\n", Options{}, "", "4230"},
	}
	for _, column := range []string{"geodeticDatum", "datum", "dec_coord_datum_cd"} {
		for _, datum := range []string{"GCS_North_American_1927", "ED1950", "PSAD56", "DHDN", "Arc 1960", "TWD67", "WGS72", "4267", "Ordnance Survey 1936", "Kertau", "WGS 84 / UTM zone 18N"} {
			readings = append(readings, reading{"date,lat,lon," + column + "\n2020,1,2," + datum + "\n", Options{}, "", datum})
		}
		for _, datum := range []string{"WGS 84", "GCS_WGS_1984", "World Geodetic System 1984", "epsg:4326", "WGS84 (EPSG:4326)", "NAD83(2011)", "D_North_American_1983", "GDA94", "not recorded (forced WGS84)", "not recorded"} {
			readings = append(readings, reading{"date,lat,lon," + column + "\n2020,1,2," + datum + "\n", Options{}, "[2,1]", ""})
		}
	}
	checkReadings(t, func(r gjson.Result) string { return r.Get("geometry.coordinates").Raw }, readings)
}

func TestServedRecordsAreTakenAsTheyAre(t *testing.T) {
	var export string
	var want []string
	for _, text := range []string{
		`{"type":"Feature","id":"a",` + point + `,"properties":{"datetime":"2020-01-01T00:00:00Z","name":"Tern","tags":"gauge","sensor":"radar","notes":"n","lat":3}}`,
		`{"type":"Feature","id":"NA","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":" NA","wkt":"POINT(1 2)","keywords":["a|b"]}}`,
		`{"type":"Feature","id":"c/d","geometry":{"type":"Point","coordinates":[122,31]},"properties":{"datetime":"2020-01-01T00:00:00Z","timezone":"CST"}}`,
	} {
		rec, err := record.Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		export, want = export+string(record.AppendItem(nil, rec.JSON, "harbor", rec.ID, "http://node"))+"\n", append(want, string(rec.JSON))
	}
	r := load(t, export, Options{})
	if len(r.records) != len(want) {
		t.Fatal(r.problems())
	}
	for i, line := range r.records {
		const shown = "[id,geometry,properties]"
		if gjson.Get(line, shown).Raw != gjson.Get(want[i], shown).Raw {
			t.Errorf("%s came back as %s", want[i], line)
		}
	}
}

func TestAnObjectKeepsItsOwnTitleAndTags(t *testing.T) {
	var text string
	for range sampleRows {
		text += `{"date":"2020","name":"Tern","tags":"gauge","sensor":"radar","notes":"n"}` + "\n"
	}
	r := load(t, text+`{"date":"2020","title":"t","description":"d","keywords":["k"],"instruments":["i"]}`, Options{})
	if got := gjson.Get(r.records[sampleRows], "properties.[title,description,keywords,instruments]").Raw; got != `["t","d",["k"],["i"]]` {
		t.Error(got)
	}
}

func TestAQuantityWithAnExponentIsANumber(t *testing.T) {
	r := load(t, "date,a,b,c,d\n2020,1e-07,-2.5E+16,3E-4,1E5\n", Options{})
	if got := r.pick("properties.[a,b,c,d]"); got != `[1e-07,-2.5E+16,"3E-4","1E5"]` {
		t.Errorf("got %s: %s", got, r.problems())
	}
}

func TestAnExportWhoseDaysEndInALeapSecondLoads(t *testing.T) {
	rec, err := record.Parse([]byte(`{"type":"Feature","id":"a","geometry":null,"properties":` +
		`{"datetime":null,"start_datetime":"2020-01-01T00:00:00Z","end_datetime":"2020-01-01T23:59:59.999999Z"}}`))
	if err != nil {
		t.Fatal(err)
	}
	copied := strings.Replace(string(record.AppendItem(nil, rec.JSON, "harbor", rec.ID, "http://node")), "59.999999Z", "60Z", 1)
	if r := load(t, copied+"\n", Options{}); r.pick("properties.end_datetime") != "2020-01-01T23:59:59.999999Z" {
		t.Errorf("got %s: %s", r.records, r.problems())
	}
}
