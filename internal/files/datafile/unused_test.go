package datafile

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func TestNoColumnOfTheTimeIsPassedOver(t *testing.T) {
	checkReadings(t, showTime, []reading{
		{"date,time,period\n2023-04-02,9:30,AM\n2023-04-02,2:30,p.m.\n", Options{}, "2023-04-02T09:30|2023-04-02T14:30", ""},
		{"date,time,shift\n2023-04-02,11:30,PM\n2023-04-02,14:30,PM\n", Options{}, "2023-04-02T11:30|2023-04-02T14:30", ""},
		{"date,state\n2023-04-02 9:30,AM\n2023-04-02 12:30,AM\n", Options{}, "2023-04-02T09:30|2023-04-02T12:30", ""},
		{"date,time,marea\n2023-04-02,3:30,PM\n2023-04-03,4:30,PM\n2023-04-03,10:30,BM\n", Options{}, "2023-04-02T03:30|2023-04-03T04:30|2023-04-03T10:30", ""},
		{"date,TIME_START,TIME_STOP\n2023-04-02,9:30,10:30\n", Options{}, "2023-04-02T09:30..2023-04-02T10:30", ""},
		{"date,Time In,Time Out\n2023-04-02,9:30,10:30\n", Options{}, "", `--end-time-of-day "Time Out"`},
		{"time\n2000-01-01 09:30\n2000-01-01 10:30\n", Options{}, "", "only a time of day"},
		{"date,half\n2023-04-02 2:30,PM\n", Options{}, "2023-04-02T14:30", ""},
		{"date,start time,AM/PM,end time,AM/PM\n2023-04-02,6:00,AM,7:00,PM\n", Options{}, "2023-04-02T06:00..2023-04-02T19:00", ""},
		{"date,start time,end time,AM/PM\n2023-04-02,6:00,7:00,PM\n", Options{}, "2023-04-02T18:00..2023-04-02T19:00", ""},
		{"start_date,end_date\n2015-03-01,2019-06-30\n2020-01-01,ongoing\n2021-01-01,ongoing\n", Options{}, "2015-03-01..2019-06-30", "ongoing|ongoing"},
		{"start_date,end_date\n2015-03-01,infinity\n", Options{}, "2015-03-01..9999-12-31", ""},
		{"start_date,end_date\n2015-03-01,ongoing\n", Options{}, "", "Write infinity"},
		{"start_date,end_date\n2015-03-01,ongoing\n", Options{End: "none"}, "2015-03-01", ""},
		{"start_date,end_date\n2015-03-01,unknown\n", Options{}, "2015-03-01", ""},
		{"start_date,stop_date\n2015-03-01,2019-06-30\n", Options{}, "2015-03-01..2019-06-30", ""},
		{"start_date,recovered\n2015-03-01,2019-06-30\n", Options{}, "", `--end "recovered" if it is, or else --end none`},
		{"start_date,recovered\n2015-03-01,2019-06-30\n", Options{End: "none"}, "2015-03-01", ""},
		{"start_date,updated_at\n2015-03-01,2019-06-30\n", Options{}, "2015-03-01", ""},
		{"year,month,day,end_year,end_month,end_day\n2015,3,1,2019,6,30\n", Options{}, "2015-03-01..2019-06-30", ""},
		{"date,time\n2023-04-02,21:30\n2023-04-03,unknown\n2023-04-04,unknown\n", Options{}, "2023-04-02T21:30|2023-04-03|2023-04-04", ""},
		{"Date,Sample Time\n2023-04-02,21:30\n", Options{}, "2023-04-02T21:30", ""},
		{"Date,Uhrzeit\n2023-04-02,21:30\n", Options{}, "", `--time-of-day "Uhrzeit"`},
		{"Date,sunset\n2023-04-02,21:30\n", Options{TimeOfDay: "none"}, "2023-04-02", ""},
		{"Year,Date\n2021,3-Apr\n2021,May 17\n", Options{}, "2021-04-03|2021-05-17", ""},
		{"year,month,day,hour,minute,second\n2021,4,3,9,5,7.5\n", Options{}, "2021-04-03T09:05:07.5Z", ""},
		{"date,start_time,stop_time\n2023-04-30,22:00,01:30\n2023-04-30,13:00,2:30\n", Options{}, "2023-04-30T22:00..2023-05-01T01:30", "before the start"},
		{"year,time\n2019,-2209127400000\n2020,-2209123800000\n", Options{}, "", "only a time of day"},
	})
}

func TestNoStatedZoneIsPassedOver(t *testing.T) {
	const row = "id,datetime\na,2023-01-02 09:30\n"
	checkReadings(t, showTime, []reading{
		{"id,Date Time WIB\na,2023-01-02 09:30\n", Options{}, "", "--timezone"},
		{"date,time,zone\n2023-01-02,09:30,PST\n", Options{}, "2023-01-02T17:30", ""},
		{"date,time,fuseau\n2023-01-02,09:30,Europe/Paris\n", Options{}, "", "--timezone"},
		{"date,time,shore,plot\n2023-01-02,09:30,WEST,A-1\n", Options{}, "2023-01-02T09:30", ""},
		{"# Station 4 (PST)\n" + row, Options{}, "", "--timezone"},
		{"# Zeitzone: MEZ\n" + row, Options{}, "", "--timezone"},
		{`{"type":"FeatureCollection","timezone":"Asia/Tokyo","features":[{"type":"Feature","properties":{"date":"2023-01-02 09:30"}}]}` + "\n", Options{}, "2023-01-02T00:30", ""},
		{"UTC offset: +07:00\n" + row, Options{}, "2023-01-02T02:30", ""},
		{"UTC offset (hours): -5\n" + row, Options{}, "2023-01-02T14:30", ""},
		{"# Timestamps are in PST\n" + row, Options{}, "2023-01-02T17:30", ""},
		{"# Timestamps are in UTC\n" + row, Options{}, "2023-01-02T09:30", ""},
		{"# timestamps are local standard time\n" + row, Options{}, "", "--timezone"},
		{"# Tide times for Atlantic City\n# Download time 2024-01-01 10:00 EST\n" + row, Options{}, "2023-01-02T09:30", ""},
		{"datetime,lat,lon\n2023-04-02 09:30:00 CST,31.2,121.5\n", Options{}, "", "Asia/Shanghai"},
		{"datetime,lat,lon\n2023-04-02 09:30:00 CST,31.2,121.5\n", Options{Zone: "Asia/Shanghai"}, "2023-04-02T01:30", ""},
		{"datetime (CST),wkt\n2023-04-02 09:30,\"LINESTRING(121.5 31.2,121.6 31.3)\"\n", Options{}, "", "Asia/Shanghai"},
		{"datetime\n2023-04-02 19:30:00 AEST-10\n", Options{}, "2023-04-02T09:30", ""},
	})
}

func TestTheRepeatedHourIsReadByTheOrderOfRows(t *testing.T) {
	table := func(clocks ...string) (text string) {
		for _, clock := range clocks {
			text += "2023-11-05 " + clock + "\n"
		}
		return "datetime\n" + text
	}
	newYork := Options{Zone: "America/New_York"}
	checkReadings(t, func(r gjson.Result) string { return showTime(r)[len("2023-11-05T"):] }, []reading{
		{table("00:30", "01:00", "01:30", "01:00", "01:30", "02:00"), newYork, "04:30|05:00|05:30|06:00|06:30|07:00", ""},
		{table("03:00", "02:00", "01:00", "01:00", "00:00"), newYork, "08:00|07:00|06:00|05:00|04:00", ""},
		{table("00:30", "01:30", "02:30"), newYork, "04:30|07:30", "twice"},
		{"time\n45235.0208333\n45235.0625\n45235.0416667\n45235.0833333\n", Options{Zone: newYork.Zone, Epoch: "excel"}, "04:30|05:30|06:00|07:00", ""},
		{table("01:30 EST"), newYork, "06:30", ""},
		{"datetime,time\n2023-11-05T05:30:00Z,01:30\n2023-11-05T06:30:00Z,01:30\n", newYork, "05:30|06:30", ""},
	})
}

func TestColumnsNamedForAnAxisBeatXAndY(t *testing.T) {
	checkReadings(t, func(r gjson.Result) string { return r.Get("geometry.coordinates").Raw }, []reading{
		{"X,date,Lat,Lon_W\n1,2023-04-02,41.5,70.6\n", Options{}, "[-70.6,41.5]", ""},
		{"date,x,y,site_lat,site_lon\n2023-04-02,3,4,41.5,-70.6\n", Options{}, "", "--lon and --lat"},
		{"date,x,y,site_lat,site_lon\n2023-04-02,300,400,41.5,-70.6\n", Options{}, "[-70.6,41.5]", ""},
		{"X,date,Lat,Laenge\n1,2023-04-02,41.5,70.6\n", Options{}, "", "--lon and --lat"},
		{"date,Long,Lat,Lon_dec\n2023-04-02,12,41.5,-70.6\n", Options{}, "", "--lon and --lat"},
		{"date,x,y\n2023-04-02,3,4\n", Options{}, "[3,4]", ""},
	})
}

func TestWhatStandsBesidePropertiesIsRead(t *testing.T) {
	feature := func(member string) string {
		return `{"type":"Feature","geometry":null,` + member + `,"properties":{"created":"2024-05-05"}}` + "\n"
	}
	checkReadings(t, func(r gjson.Result) string {
		return showTime(r) + r.Get("geometry.coordinates").Raw + r.Get("assets").Raw + r.Get("links").Raw
	}, []reading{
		{`{"lat":37,"lon":-76,"date":"1999-06-01","properties":{"updated":"2024-05-05"}}` + "\n", Options{}, "1999-06-01[-76,37]", ""},
		{feature(`"time":{"date":"1999-06-01"}`) + feature(`"time":{"interval":["1999-06-01",".."]}`), Options{}, "1999-06-01|1999-06-01..9999-12-31", ""},
		{feature(`"assets":{"a":{"href":null,"title":null}},"links":[{"href":null},{"rel":"a","href":"b"}]`), Options{}, `2024-05-05{}[{"rel":"a","href":"b"}]`, ""},
		{`{"last_updated":"2024-01-01","results":[{"id":"a","date":"2020-01-01"}]}` + "\n", Options{}, "", `"results" seems to hold the records`},
	})
}

func TestNumbersAreReadByTheirColumn(t *testing.T) {
	checkReadings(t, func(r gjson.Result) string { return r.Get("properties.n").Raw }, []reading{
		{"date;n\n2023;1.250\n2023;980\n2023;1.250.000\n", Options{}, "1250|980|1250000", ""},
		{"date;lat;lon;n\n2023;54,3;10,1;1.250\n2023;54,3;10,1;980\n", Options{}, "980", "--decimal-mark"},
		{"date\tnets\tn\n2023\t1,2\t1,250\n2023\t2,5\t980\n", Options{}, "980", "--decimal-mark"},
		{"date;n\n2023;2,5\n2023;1\n2023;1 250,5\n", Options{}, "2.5|1|1250.5", ""},
		{"date,lat,lon,n\n2023,\"54,3\",\"10,1\",\"3,5\"\n", Options{}, "3.5", ""},
		{"date,lat,lon,n\n2023,54.3,10.1,\"3,5\"\n", Options{}, `"3,5"`, ""},
		{"date,n\n2023,\"5,250\"\n2023,980\n", Options{}, "5250|980", ""},
		{"date;n\n2023;1.250\n2023;2.375\n", Options{}, "1.250|2.375", ""},
		{"date;n\n2023;1,2\n2023;1,2,3\n", Options{}, `"1,2"|"1,2,3"`, ""},
		{"date,n\n2023,192.168.100.200\n", Options{}, `"192.168.100.200"`, ""},
		{"date,n\n2023,5.0E-4\n2023,1.2E7\n2023,1.5e-005\n2023,3E-4\n2023,1.0e999\n", Options{}, `5.0E-4|1.2E7|1.5e-005|3E-4|"1.0e999"`, ""},
		{"date,n\n2023,1E5\n2023,3E-4\n", Options{}, `"1E5"|"3E-4"`, ""},
		{"date;n\n2023;1,250\n", Options{DecimalMark: "point"}, "1250", ""},
		{"date;n\n2023;1,250\n", Options{DecimalMark: "comma"}, "1.250", ""},
	})
}

func TestAColumnNamedIDNeedNotGiveIDs(t *testing.T) {
	const track = "id,date\nseal,2020-01-01\nseal,2020-01-02\n"
	checkReadings(t, func(r gjson.Result) string { return r.Get("properties.id").Str }, []reading{
		{track, Options{}, "", "--id names another column, or none"},
		{track, Options{ID: "none"}, "seal|seal", ""},
	})
}

func TestARareZoneOrDatumInAColumnsNameIsAQuestion(t *testing.T) {
	checkReadings(t, showTime, []reading{
		{"id,date_time_wib\na,2023-01-02 09:30\n", Options{}, "", "--timezone"},
		{"id,date_time_mesz\na,2023-07-02 09:30\n", Options{}, "", "--timezone"},
		{"date,Aratu_lat,Aratu_lon\n2023-01-02,-12,-38\n", Options{}, "", "Aratu"},
	})
}

func TestAPlaceInAColumnsNameIsAQuestion(t *testing.T) {
	const row = "\na,2023-01-02 09:30\n"
	checkReadings(t, showTime, []reading{
		{"id,date_time_jakarta" + row, Options{}, "", "--timezone Asia/Jakarta"},
		{"id,timestampNewYork" + row, Options{}, "", "--timezone America/New_York"},
		{"id,date_time_jakarta" + row, Options{Zone: "Asia/Jakarta"}, "2023-01-02T02:30", ""},
		{"id,jakarta_time_utc" + row, Options{}, "2023-01-02T09:30", ""},
		{"# All times are UTC\nid,date_time_jakarta" + row, Options{}, "2023-01-02T09:30", ""},
		{"id,date_time_jakarta\na,2023-01-02T09:30Z\n", Options{}, "2023-01-02T09:30", ""},
		{"id,date_jakarta\na,2023-01-02\n", Options{}, "2023-01-02", ""},
		{"id,wake_time" + row, Options{}, "2023-01-02T09:30", ""},
		{"date,Bogota_lat,Bogota_lon\n2023-01-02,4,-74\n", Options{}, "", "Bogota"},
		{"date,Bogota_lat,Bogota_lon\n2023-01-02,4,-74\n", Options{AssumeWGS84: true}, "2023-01-02", ""},
		{"date,Bogota_lat_wgs84,Bogota_lon_wgs84\n2023-01-02,4,-74\n", Options{}, "2023-01-02", ""},
		{"date,lat_south,lon_west\n2023-01-02,4,74\n", Options{}, "2023-01-02", ""},
	})
}

func TestTheFrenchAndIsNoZone(t *testing.T) {
	const row = "\na,2023-01-02 09:30\n"
	checkReadings(t, showTime, []reading{
		{"id,date et heure" + row, Options{}, "2023-01-02T09:30", ""},
		{"id,DATE_ET_HEURE" + row, Options{}, "2023-01-02T09:30", ""},
		{"id,Date et heure (ET)" + row, Options{}, "", "--timezone"},
		{"id,Date et heure locale" + row, Options{}, "", "--timezone"},
		{"id,time_et_start" + row, Options{}, "", "--timezone"},
	})
}

func TestAnEndThatIsNamedInOtherWordsIsAQuestion(t *testing.T) {
	const row = "\n2015-03-01,2019-06-30\n"
	checkReadings(t, showTime, []reading{
		{"date,date_de_fin" + row, Options{}, "", `--end "date_de_fin"`},
		{"date,Enddatum" + row, Options{}, "", `--end "Enddatum"`},
		{"date,thru" + row, Options{}, "", `--end "thru"`},
		{"date,thru" + row, Options{End: "thru"}, "2015-03-01..2019-06-30", ""},
		{"date,fin_clip_date" + row, Options{}, "", `--end "fin_clip_date"`},
	})
}

func TestAColumnOfTagsOrTextIsNoDoubtfulNumber(t *testing.T) {
	const rows = "\n2023,\"101,102\"\n2023,\"103,104\"\n"
	checkReadings(t, func(r gjson.Result) string { return r.Get("properties.nets").Raw + r.Get("properties.keywords").Raw }, []reading{
		{"date,nets" + rows, Options{}, "", "--keywords"},
		{"date,nets" + rows, Options{Keywords: "nets"}, `"101,102"["101","102"]|"103,104"["103","104"]`, ""},
		{"date,nets" + rows, Options{Text: []string{"nets"}}, `"101,102"|"103,104"`, ""},
		{"date,tags" + rows, Options{}, `["101","102"]|["103","104"]`, ""},
	})
}

func TestACRSThatIsTextCountsBesideAGeometry(t *testing.T) {
	const rest = `"id":"a","geometry":{"type":"Point","coordinates":[1,2]},"properties":{"datetime":"2023-04-02"}}` + "\n"
	var readings []reading
	for _, start := range []string{`{"crs":`, `{"type":"Feature","crs":`, `{"CRS":`, `{"type":"Feature","CRS":`} {
		for _, other := range []string{`"EPSG:4267"`, `4267`, `["EPSG:4267","EPSG:5703"]`} {
			readings = append(readings, reading{start + other + "," + rest, Options{}, "", "4267"}, reading{start + other + "," + rest, Options{AssumeWGS84: true}, "a", ""})
		}
		for _, same := range []string{`"EPSG:4326"`, `4326`, `"WGS 84"`, `"http://www.opengis.net/def/crs/OGC/1.3/CRS84"`, `"+proj=longlat +datum=WGS84 +no_defs"`, `"unknown"`, `""`, `null`, `[]`, `["EPSG:4326","EPSG:5773"]`} {
			readings = append(readings, reading{start + same + "," + rest, Options{}, "a", ""})
		}
	}
	checkReadings(t, idOfRecord, append(readings,
		reading{`{"type":"FeatureCollection","CRS":"EPSG:4267","features":[{` + rest + "]}", Options{}, "", "4267"},
		reading{`{"type":"FeatureCollection","features":[{` + rest + `],"CRS":"EPSG:4267"}`, Options{}, "", "4267"},
		reading{`{"type":"FeatureCollection","CRS":"EPSG:4326","features":[{` + rest + "]}", Options{}, "a", ""},
		reading{"{" + strings.Replace(rest, "[1,2]", `[1,2],"CRS":"EPSG:4267"`, 1), Options{}, "", "4267"},
		reading{"{" + strings.Replace(rest, "[1,2]", `[1,2],"crs":"EPSG:4267"`, 1), Options{}, "", "4267"},
		reading{`{"type":"Feature",` + strings.Replace(rest, `"datetime"`, `"crs":"EPSG:4267","datetime"`, 1), Options{}, "a", ""}))
}

func TestAColumnNamedPropertiesDisplacesNoOther(t *testing.T) {
	const row = `{"date":"2020-01-01","title":"x","depth":3,"notes":"oil","properties":{"a":1}}` + "\n"
	checkReadings(t, func(r gjson.Result) string { return r.Get("properties.[title,depth,description,a,type]").Raw }, []reading{
		{row, Options{}, `["x",3,"oil",1]`, ""},
		{`{"id":"a","type":"buoy","date":"2020-01-01","properties":{"a":1}}` + "\n", Options{}, `[1,"buoy"]`, ""},
		{`{"id":"a","crs":{"properties":{"name":"EPSG:4267"}},"geometry":{"type":"Point","coordinates":[1,2]},` + row[1:], Options{}, "", "EPSG:4267"},
		{`{"id":"a","crs":{"properties":{"name":"EPSG:4267"}},"lon":1,"lat":2,` + row[1:], Options{}, "", "EPSG:4267"},
		{`{"id":"a","crs":{"properties":{"name":"EPSG:4326"}},"lon":1,"lat":2,` + row[1:], Options{}, `["x",3,"oil",1]`, ""},
	})
	// The id is the one that it had while those columns stood outside its properties.
	checkReadings(t, func(r gjson.Result) string { return r.Get("id").Str }, []reading{{row, Options{}, "e2775a7e3b642021b679f152", ""}})
}

// Each of these has a datum, a zone or a stand-in day that is not known, where any other word or day could stand. They are expected to fail.
func TestKnownWordsInAColumnsNameThatArePassedOver(t *testing.T) {
	checkReadings(t, func(r gjson.Result) string { return showTime(r) + r.Get("geometry.coordinates").Raw }, []reading{
		{"date,Cape_lat,Cape_lon\n2023-01-02,-34,18\n", Options{}, "2023-01-02[18,-34]", ""},
		{",,West of the meridian\ndate,lat,lon\n2023-01-02,37,76\n", Options{}, "2023-01-02[76,37]", ""},
		{",West\ndate,wkt\n2023-01-02,POINT(76 37)\n", Options{}, "2023-01-02[76,37]", ""},
		{"id,date_time_ship\na,2023-01-02 09:30\n", Options{}, "2023-01-02T09:30", ""},
		{"time\n2024-06-05 09:30\n2024-06-05 10:30\n", Options{}, "2024-06-05T09:30|2024-06-05T10:30", ""},
	})
}
