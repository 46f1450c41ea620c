package datafile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
)

// reading is a file, or the name of one in testdata, and what it must give.
type reading struct {
	text    string
	options Options
	want    string // for each record, separated by |
	// problems has a part of each error or bad row, separated by |.
	problems string
}

func checkReadings(t *testing.T, show func(record gjson.Result) string, readings []reading) {
	t.Helper()
	for _, c := range readings {
		var r result
		if strings.Contains(c.text, "\n") {
			r = load(t, c.text, c.options)
		} else {
			r = loadFile(t, "testdata/"+c.text, c.options)
		}
		var got, problems []string
		for _, line := range r.records {
			if _, err := record.Parse([]byte(line)); err != nil {
				t.Errorf("%q: %v", c.text, err)
			}
			got = append(got, show(gjson.Parse(line)))
		}
		if r.err != nil {
			problems = append(problems, r.err.Error())
		}
		for _, bad := range r.bad {
			problems = append(problems, bad.String())
		}
		wanted := strings.FieldsFunc(c.problems, func(r rune) bool { return r == '|' })
		if strings.Join(got, "|") != c.want || !slices.EqualFunc(problems, wanted, strings.Contains) {
			t.Errorf("%.300q:\n got %s and %q\nwant %s and %q", c.text, strings.Join(got, "|"), problems, c.want, wanted)
		}
	}
}

// showTime writes a moment as 2020-01-15T20:30, and whole days as 2020-01-15..2020-01-16.
func showTime(r gjson.Result) string {
	text := r.Get("properties.datetime").Str
	if end := r.Get("properties.end_datetime").Str; end != "" {
		text = r.Get("properties.start_datetime").Str + ".." + end
	}
	text = strings.NewReplacer("T00:00:00Z..", "..", "T23:59:59.999999Z", "", ":00Z", "").Replace(text)
	if from, to, _ := strings.Cut(text, ".."); from == to {
		return from
	}
	return text
}

func TestTimesAreReadByTheirColumn(t *testing.T) {
	dayFirst, from1950 := Options{Order: dates.DayFirst}, Options{FirstYear: 1950}
	checkReadings(t, showTime, []reading{
		// What stands above the header, and a header that is none.
		{"time is in seconds since 1985-01-01; depth in m\nid,time\n1,1000000000\n", Options{}, "2016-09-09T01:46:40Z", ""},
		{"Tide times for 30 days from 2021-03-01\nid,date\n1,20210304\n", Options{}, "2021-03-04", ""},
		{"1,2021-03-14,Ramp\n2,2021-03-15,Dune\n", Options{}, "", "no header"},
		// The days that programs write for none.
		{"date\n3/14/2021\n12/30/1899\n1/0/1900\n9999-12-31 23:59:59\n0001-01-01\n", Options{Undated: "2000-01-01"}, "2021-03-14" + strings.Repeat("|2000-01-01", 4), ""},
		{"date,end_date\n1899-12-30,\n1911-02-01,9999-12-31\n", Options{}, "1899-12-30|1911-02-01..9999-12-31", ""},
		{"DateTimeOriginal,n\n2021:03:14 10:20:00,1\n0000:00:00 00:00:00,2\n", Options{}, "2021-03-14T10:20", "unknown time"},
		// Digits alone.
		{"digit-dates.csv", dayFirst, "2019-11-25|1957-06-01..1957-06-30|2021-03-04T15:30|1957-06-12", ""},
		{"date\n3042021\n25112019\n", Options{}, "2021-04-03|2019-11-25", ""},
		{"date\n03042021\n", Options{}, "", "--date-format DDMMYYYY or --date-format MMDDYYYY"},
		{"date\n03042021\n", Options{Order: dates.MonthFirst}, "2021-03-04", ""},
		{"date\n13022020\n02132020\n03042020\n", Options{}, "2020-02-13|2020-02-13", "ambiguous"},
		{"date (ddmmyy)\n030421\n30421\n", from1950, "2021-04-03|2021-04-03", ""},
		{"date\n210304\n", from1950, "", "--date-format"},
		{"date\n210304\n", Options{FirstYear: 1950, Format: "yymmdd"}, "2021-03-04", ""},
		{"date\n2021063\n2020366\n", Options{}, "2021-03-04|2020-12-31", ""},
		{"date\n2021030415\n2021030416\n", Options{}, "2021-03-04T15:00|2021-03-04T16:00", ""},
		{"date\n2021030415\n", Options{}, "", "--epoch s"},
		{"date\n1957.0\n195706/195708\n19090400\n", Options{}, "1957-01-01..1957-12-31|1957-06-01..1957-08-31|1909-04-01..1909-04-30", ""},
		{"date\n20210304\n20210305\n20210306\n20210231\n202103041\n2.02103E+11\n", Options{}, "2021-03-04|2021-03-05|2021-03-06", "calendar|calendar|rounded"},
		{"date,time\n20210304,93000\n20210304,1500\n", Options{}, "2021-03-04T09:30|2021-03-04T00:15", ""},
		{"date,time\n20210304,9\n20210304,15\n", Options{}, "2021-03-04|2021-03-04", ""},
		// Counts.
		{"time\n2020-01-15\n1680427800\n946684800\n1680427800000\n-88128000\n", Options{}, "2020-01-15|2023-04-02T09:30|2000-01-01T00:00|2023-04-02T09:30|1967-03-18T00:00", ""},
		{"time\n-315619200000\n1680427800000\n86400000\n0\n-9999\n", Options{}, "1960-01-01T00:00|2023-04-02T09:30|1970-01-02T00:00|1970-01-01T00:00", "unknown"},
		{"time\n1680427800\n1680427860\n2021030400\n0\n", Options{}, "2023-04-02T09:30|2023-04-02T09:31|2034-01-16T13:20", "unknown"},
		{"time\n-94694400000\n8121600000\n157766400000\n", Options{}, "1967-01-01T00:00|1970-04-05T00:00|1975-01-01T00:00", ""},
		{"time\n220924800000\n8121600000\n252460800000\n", Options{}, "1977-01-01T00:00|1970-04-05T00:00|1978-01-01T00:00", ""},
		{"epoch-in-header.csv", Options{}, "2019-01-10T21:20", ""},
		{"days_since_1950_01_01,n\n0,1\n365,2\n", Options{}, "1950-01-01|1951-01-01", ""},
		{"time,n\nhours since 1900-01-01 00:00:00,m\n1052256.5,2\n", Options{}, "2020-01-16T00:30", ""},
		{"time,time_units\n1200000000,seconds since 1981-01-01\n", Options{}, "2019-01-10T21:20", ""},
		{"time (epoch 1981)\n1200000000\n", Options{}, "", "--epoch"},
		{"time (epoch 1970)\n1200000000\n", Options{}, "2008-01-10T21:20", ""},
		{"time (GPS seconds)\n1200000000\n", Options{}, "", "--epoch"},
		{"time (seconds since launch)\n1200000000\n", Options{Epoch: "seconds since 1981-01-01"}, "2019-01-10T21:20", ""},
		{"time\n2459000.5\n", Options{}, "", "--epoch"},
		{"day-number.csv", Options{Epoch: "excel"}, "2023-04-02|2023-04-03", ""},
		{"date\n45018\n45018.25\n45018.5\n", Options{Epoch: "excel"}, "2023-04-02T00:00|2023-04-02T06:00|2023-04-02T12:00", ""},
		{"date,time\n45018,9:30\n0,9:30\n", Options{Epoch: "excel"}, "2023-04-02T09:30", "unknown"},
		// Unknown dates and parts.
		{"placeholder-dates.csv", Options{}, "2021-03-04|2021-03-05", "(p3)|(p4)|(p5)"},
		{"date\n2021-03-04\n-999.0\n9999\n0000-00-00\n1900-01-00\n-1\n", Options{Undated: "2000-01-01"}, "2021-03-04" + strings.Repeat("|2000-01-01", 5), ""},
		{"date\n2021-03-04\n2021-03-05\n2021-03-06\n77777777\n7\n8888\n99/99/9999\n", Options{}, "2021-03-04|2021-03-05|2021-03-06", "not a date|not a date|unknown|unknown"},
		{"zero-day.csv", Options{}, "1909-04-01..1909-04-30|1911-01-01..1911-12-31", ""},
		{"date\n00/04/1909\n04/00/1909\n00.00.1911\n1909-00-15\n", Options{}, "1909-04-01..1909-04-30|1909-04-01..1909-04-30|1911-01-01..1911-12-31", "calendar"},
		{"date\n1909-04-XX\n1911-??-??\n", Options{}, "1909-04-01..1909-04-30|1911-01-01..1911-12-31", ""},
		// Short intervals and short years.
		{"month-range.csv", Options{}, "2004-05-01..2004-06-30", ""},
		{"date\n2004-5/9\n2004-11/02\n2004-05/20\n05-06/2004\n", dayFirst, "2004-05-01..2004-09-30", "before|interval|interval"},
		{"date\n2004-05\n2014/15\n1999-00\n", Options{}, "2004-01-01..2005-12-31|2014-01-01..2015-12-31|1999-01-01..2000-12-31", ""},
		{"date\n2004-05\n2004-03\n", Options{}, "2004-05-01..2004-05-31|2004-03-01..2004-03-31", ""},
		{"date\n2004-05--06\n2004-05–06\n2004-05 to 06\n", Options{}, strings.Repeat("|2004-05-01..2004-06-30", 3)[1:], ""},
		{"short-year-column.csv", from1950, "2003-03-29|1998-03-29", ""},
		{"short-year-column.csv", Options{}, "", "--first-year"},
		{"yr,mo,dy\n3,Mar,4\n98,,\n1998.0,3.0,0\n", from1950, "2003-03-04|1998-01-01..1998-12-31|1998-03-01..1998-03-31", ""},
		{"date\n21-03-04\n98-03-29\n", from1950, "2021-03-04|1998-03-29", ""},
		{"date\n21-03-04\n", from1950, "", "year first or last"},
		{"date\n21-03-04\n", Options{FirstYear: 1950, Order: dates.DayFirst}, "2004-03-21", ""},
		{"date (yy/mm/dd)\n21/03/04\n", from1950, "2021-03-04", ""},
		{"Date (dd/mm/yyyy)\n03/04/2021\n", Options{}, "2021-04-03", ""},
		// Zones.
		{"zone-in-header.csv", Options{}, "2020-01-16T04:30", ""},
		{"zone-in-header.csv", Options{Zone: "Asia/Tokyo"}, "2020-01-16T04:30", ""},
		{"date,time_pst\n2020-01-15,20:30\n", Options{}, "2020-01-16T04:30", ""},
		{"Date/Time (Australia/Perth)\n2020-01-15 20:30\n", Options{Time: "Date/Time (Australia/Perth)"}, "2020-01-15T12:30", ""},
		{"start (UTC+5:30),end\n2020-01-15 20:30,2020-01-15 21:30\n", Options{}, "2020-01-15T15:00..2020-01-15T16:00", ""},
		{"time (CST)\n2020-01-15 20:30\n", Options{Zone: "Asia/Shanghai"}, "2020-01-15T12:30", ""},
		{"time (BST)\n2020-07-15 20:30\n", Options{}, "", "--timezone"},
		{"Date Time (EST/EDT)\n2020-07-15 20:30\n", Options{}, "", "--timezone"},
		{"Date Time (EST/EDT)\n2020-07-15 20:30\n", Options{Zone: "America/New_York"}, "2020-07-16T00:30", ""},
		{"date,local_time\n2020-07-15,20:30\n", Options{}, "", "--timezone"},
		{"date,local_time,tz_cd\n2020-07-15,20:30,EDT\n", Options{}, "2020-07-16T00:30", ""},
		{"utc-column-shifted.csv", Options{}, "2020-01-15T20:30", ""},
		{"utc-column-shifted.csv", Options{Zone: "America/Los_Angeles"}, "2020-01-15T20:30", ""},
		{"date_gmt,time_local,time_gmt,timezone\n2020-01-15,12:30,20:30,PST\n", Options{}, "2020-01-15T20:30", ""},
		{"when,utc_offset\n2020-01-15 20:30,8\n2020-01-15 20:30,-3.5\n2020-01-15 20:30,\n2020-01-15 20:30Z,\n", Options{Time: "when"},
			"2020-01-15T12:30|2020-01-16T00:00|2020-01-15T20:30", "utc_offset"},
		{"datetime,timezone\n2020-01-15 20:30,Eastern\n", Options{}, "", "--timezone"},
		{"date,time,am/pm\n2020-01-15,8:30,PM\n", Options{}, "2020-01-15T20:30", ""},
		{"Harbor log\nAll times are PST\ndate,time\n2020-01-15,20:30\n", Options{}, "2020-01-16T04:30", ""},
		{"Saved at 10:00 PST\ndate,time\n2020-01-15,20:30\n", Options{}, "2020-01-15T20:30", ""},
		{"date,UTC,timezone\n2020-01-15,20:30,PST\n", Options{}, "2020-01-15T20:30", ""},
		{"DATETIMEUTC,tz\n2020-01-15 20:30,PST\n", Options{}, "2020-01-15T20:30", ""},
		{"Time (New Zealand time)\n2020-01-15 20:30\n", Options{}, "", "--timezone"},
		{"Date (est.)\n2020-01-15\n", Options{}, "2020-01-15", ""},
		{"time (CST),lat,lon\n2020-01-15 20:30,29,-94\n2020-01-15 20:30,31,122\n", Options{}, "2020-01-16T02:30", "Asia/Shanghai"},
		// Times spread over columns.
		{"year,month,day,hour,min\n2020,1,15,8,5\n", Options{}, "2020-01-15T08:05", ""},
		{"date,hour (PST),min,max\n2020-01-15,8,NA,9\n", Options{}, "2020-01-15T16:00", ""},
		{"year,doy\n2020,60\n2021,366\n2021,\n", Options{}, "2020-02-29|2021-01-01..2021-12-31", "calendar"},
		{"year,month,date\n2020,1,15\n", Options{}, "2020-01-15", ""},
		// Rows of units.
		{"units-row.csv", Options{}, "2020-01-15T00:00|2020-01-15T01:00", ""},
		{"date,time,temp,depth\n(dd/mm/yyyy),PST,°C,m\n03/04/2021,8:30,4,2\n", Options{}, "2021-04-03T16:30", ""},
		{"TIMESTAMP,RECORD,wind\nTS,RN,m/s\n,,Avg\n2020-01-15 20:30,1,2\n", Options{}, "2020-01-15T20:30", ""},
		{"id,date,lat,lon,oil\n,,-,-,US gallons\na,2020-01-15,1,2,3\n", Options{}, "2020-01-15", ""},
		{"id,date,size,sex\na,,L,M\nb,2020-01-15,S,F\n", Options{}, "2020-01-15", "(a): date is missing"},
		// Exports and collections.
		{"export-edited.csv", Options{}, "2024-06-01|2024-05-27|2024-04-02", "(1): datetime, 2021-03-14T00:00:00Z, conflicts with start_datetime"},
		{"export-edited.csv", Options{Time: "datetime"}, "2024-06-01|2024-05-27|2024-04-02|2021-03-14T00:00", ""},
		{"datetime,start_datetime,end_datetime\n3/14/2021,2024-03-14T00:00:00Z,2024-03-14T23:59:59.999999Z\n3/14/2024,3/14/2024,3/15/2024\n", Options{}, "2024-03-14..2024-03-15", "conflicts"},
		{`{"datetime":"2020-01-15T09:59:00Z","start_datetime":"2020-01-15T10:00:00Z","end_datetime":"2020-01-15T10:01:00Z"}` + "\n" +
			`{"datetime":"2020-01-16T00:00:00Z","start_datetime":"2020-01-15T00:00:00Z","end_datetime":"2020-01-15T23:59:59.999999Z"}`, Options{}, "2020-01-15T10:00..2020-01-15T10:01", "conflicts"},
		{"collection.json", Options{}, "2021-04-01..2021-09-30T00:00", ""},
		{`{"type":"Collection","id":"c","extent":{"temporal":{"interval":[["2021-04-01T00:00:00Z",null]]}}}` + "\n", Options{}, "2021-04-01..9999-12-31", ""},
	})
}

func TestPositionsAreReadByTheirColumns(t *testing.T) {
	const feature = `{"type":"Feature","geometry":{"type":"Point","coordinates":[1,2]},"properties":{"date":"2020"}}`
	crs := func(name string) string { return fmt.Sprintf(`"crs":{"type":"name","properties":{"name":%q}}`, name) }
	checkReadings(t, func(r gjson.Result) string { return r.Get("geometry.coordinates").Raw }, []reading{
		// Hemispheres.
		{"hemisphere-in-header.csv", Options{}, "[-71.63,-33.03]", ""},
		{"date,latitude sud,longitude ouest\n2020,33,71\n", Options{Lon: "longitude ouest", Lat: "latitude sud"}, "[-71,-33]", ""},
		{"date,lat,lat_hem,lon,lon_hem\n2020,33,S,71,O\n", Options{}, "", "is not E or W"},
		{"date,lat,lon\n2020,-122,47\n2020,-123,47\n2020,-124,47\n2020,-76,37\n", Options{}, "", "seem swapped"},
		{"date,lat,lon\n2020,-122,47\n2020,37,-76\n", Options{}, "[-76,37]", "not a latitude"},
		{"date,lat_n,lon_w\n2020,33,71\n", Options{}, "[-71,33]", ""},
		{"date,South latitude,West longitude\n2020,33,71\n", Options{}, "[-71,-33]", ""},
		{"date,LatS,LONGW\n2020,33,71\n", Options{}, "[-71,-33]", ""},
		{"date,a (degrees south),b (degW)\n2020,33,71\n", Options{Lat: "a (degrees south)", Lon: "b (degW)"}, "[-71,-33]", ""},
		{"date,lat,lon\nUTC,degrees_north,degrees_west\n2020,33,71\n", Options{}, "[-71,33]", ""},
		{"date,lat (N/S),lon (negative west)\n2020,33,71\n", Options{}, "[71,33]", ""},
		{"date,Ship's latitude,Ship's longitude\n2020,33,71\n", Options{}, "[71,33]", ""},
		{"date,lat,lon (W)\n2020,33,-71\n2020,33,5 E\n", Options{}, "[-71,33]|[5,33]", ""},
		{"date,lat,lon (W)\n2020,33,-1\n2020,33,2\n", Options{}, "[-2,33]", "both signs"},
		{"date,lat,west_lon,east_lon\n2020,33,5,6\n", Options{Lat: "lat", Lon: "west_lon"}, "[5,33]", ""},
		{"date,lat (+N -S),\"lon (west positive, east negative)\"\n2020,33,71\n2020,-33,-5\n", Options{}, "[-71,33]|[5,-33]", ""},
		{"date,lat (-S),lon (east positive west negative)\n2020,33,71\n", Options{}, "[71,33]", ""},
		{"date,GPSLatitude,GPSLatitudeRef,GPSLongitude,GPSLongitudeRef\n2020,33,S,71,W\n", Options{}, "[-71,-33]", ""},
		{"date,lat,lon,N or S,lon_side\n2020,33,71,S,W\n", Options{}, "[-71,-33]", ""},
		{"date,lat,lon,lat_sign,lon_sign\n2020,33,71,1,-1\n", Options{}, "[-71,33]", ""},
		{"hemisphere-column.csv", Options{}, "[-70.9,-53.16]", ""},
		{"date,Lat,N/S,Long,E/W\n2020,53,south,70,w\n2020,-53,S,70,E\n2020,-53,N,70,E\n2020,53,,70,E\n", Options{}, "[-70,-53]|[70,-53]", "but N/S|N/S"},
		{"date,lat,a,lon,b\n2020,53,S,70,W\n", Options{}, "[-70,-53]", ""},
		{"date,lat,lon,hemisphere\n2020,53,70,SW\n", Options{}, "[-70,-53]", ""},
		{"date,lat,lon,wind_dir,dir\n2020,53,70,W,S\n", Options{}, "[70,53]", ""},
		// Minutes and seconds.
		{"minutes-column.csv", Options{}, "[-70.67,41.525]", ""},
		{"date,lat_d,lat_m,lat_s,lon_d,lon_m,lon_s,lon_dir\n2020,41,31,30,70,40,12,W\n", Options{}, "[-70.67,41.525]", ""},
		{"date,LATDEG,LATMIN,LONDEG,LONMIN\n2020,41,31.5,-0,30\n2020,41,61,1,1\n", Options{}, "[-0.5,41.525]", "LATMIN"},
		{"date;Latitude (deg);Latitude (min);Longitude (°W);Minutes\n2020;41;31,5;70;40,2\n", Options{}, "[-70.67,41.525]", ""},
		{"date,lat,lon,lat_min,lat_max,lon_min,lon_max\n2020,41,10,40,42,9,11\n", Options{}, "[10,41]", ""},
		{"date,lat,lon,lat_deg,lat_min,lon_deg,lon_min\n2020,41.525,-70.67,41,31.5,-70,40.2\n2020,41,-70,41,0,-70,0\n", Options{}, "[-70.67,41.525]|[-70,41]", ""},
		{"date,lat (ddmm.mm),lon (dddmm.mm)\n2020,4131.5,-0040.2\n", Options{}, "[-0.67,41.525]", ""},
		{"date,lat (dd.mm),lon (dd.mm)\n2020,41.31,-70.40\n", Options{}, "", "after the point"},
		{"date,lat °,lat ',lon °,lon_decmin\n2020,41,31.5,-70,40.2\n", Options{}, "[-70.67,41.525]", ""},
		{"date,lat,,,lon,,,n\n2020,41,31,30,-70,40,12,1\n", Options{}, "[-70.67,41.525]", ""},
		{"date,lat,lon\n2020,4131.5N,07040.2W\n2020,41.31.30N,70_40_12W\n", Options{}, "[-70.67,41.525]|[-70.67,41.525]", ""},
		{"dms-spellings.csv", Options{}, "[-70.67,41.525]|[-70.67,41.525]", ""},
		{"date,lat,lon\n2020,41d31m30s,-70-40-12\n2020,41d31m30sS,W70d40.2m\n2020,41d31m30S,70 deg 40.2 min West\n2020,41-42,70\n", Options{},
			"[-70.67,41.525]|[-70.67,-41.525]|[-70.67,-41.525]", "latitude"},
		{"date,lat,lon\n2020,41.5-,\u201370.5\n2020,41.5-N,70\n2020,N-41,70\n2020,41 -31,70\n", Options{}, "[-70.5,-41.5]", "latitude|latitude|latitude"},
		// Longitudes to 360.
		{"east-to-360.csv", Options{}, "[-157.9,21.3]|[170,21.3]", ""},
		{"date,lat,lon\n2020,1,359.5\n2020,1,360\n2020,1,0.5\n2020,1,361\n", Options{}, "[-0.5,1]|[0,1]|[0.5,1]", "longitude"},
		{"date,lat,lon\n2020,1,200\n2020,1,-70\n", Options{}, "[-70,1]", "--lon-360"},
		{"date,lat,lon\n2020,1,200\n2020,1,20\n2020,1,21\n", Options{}, "[20,1]|[21,1]", "--lon-360"},
		{"date,lat,lon\n2020,1,200\n2020,1,20\n2020,1,21\n", Options{Lon360: true}, "[-160,1]|[20,1]|[21,1]", ""},
		// Coordinate systems.
		{"other-crs.geojson", Options{}, "", "EPSG::4807"},
		{"other-crs.geojson", Options{AssumeWGS84: true}, "[-7.6,53.75]", ""},
		{`{"features":[` + feature + "],\n" + crs("EPSG:3857") + "}", Options{}, "", "EPSG:3857"},
		{`{"features":[` + feature + "]}\n{" + crs("EPSG:4267") + `,"features":[` + feature + "]}\n" + feature, Options{}, "[1,2]|[1,2]", "EPSG:4267"},
		{"{" + crs("EPSG:27700") + "," + feature[1:] + "\n" + feature + "\n" + feature + "\n" + strings.Replace(feature, "[1,2]", "[1,2],"+crs("local grid"), 1), Options{}, "[1,2]|[1,2]", "27700|local grid"},
		{"{" + crs("urn:ogc:def:crs:OGC:1.3:CRS84") + `,"features":[` + feature + "]}\n", Options{}, "[1,2]", ""},
		{"{" + crs("urn:ogc:def:crs:EPSG::4269") + `,"features":[` + feature + "]}\n", Options{}, "[1,2]", ""},
		{"date,lat,lon,geodeticDatum\n2020,2,1,WGS84\n2020,2,1,EPSG:4326\n2020,2,1,unknown\n2020,2,1,NAD27\n", Options{}, "[1,2]|[1,2]|[1,2]", "NAD27"},
		{"date,x,y,epsg\n2020,1,2,4807\n", Options{}, "", "4807"},
		{"date,lon,lat,easting,epsg,datum\n2020,1,2,500000,32618,MLLW\n", Options{}, "[1,2]", ""},
		{"date,lon (rad),lat (rad)\n2020,1,1\n", Options{}, "", "(rad)"},
		{"date,x (m),y (m),name\n2020,1,2,a\n2020,1,2,b\n", Options{}, "|", ""},
		// Pairs and boxes.
		{"date,\"Position (lat, lon)\"\n2020,\"(41.5, -70.6)\"\n2020,41.5N 70.6W\n2020,41.5\n", Options{}, "[-70.6,41.5]|[-70.6,41.5]", "two coordinates"},
		{"date,LonLat\n2020,-70.6 41.5\n", Options{}, "[-70.6,41.5]", ""},
		{"collection.json", Options{}, "[[[-76.4,37],[-76.2,37],[-76.2,37.2],[-76.4,37.2],[-76.4,37]]]", ""},
		{`{"type":"Collection","id":"c","extent":{"spatial":{"bbox":[[170,1,0,-170,2,9]]}}}` + "\n", Options{Undated: "2020"},
			"[[[[170,1],[180,1],[180,2],[170,2],[170,1]]],[[[-180,1],[-170,1],[-170,2],[-180,2],[-180,1]]]]", ""},
		{`{"collections":[{"stac_version":"0.9.0","id":"c","extent":{"spatial":{"bbox":[[1,2,1,2]]}}}],"links":[]}` + "\n", Options{Undated: "2020"}, "[1,2]", ""},
		{"date,west,south,east,north\n2020,1,2,3,4\n2020,1,2,1,2\n2020,76,2,75,4\n", Options{}, "[[[1,2],[3,2],[3,4],[1,4],[1,2]]]|[1,2]", "east of"},
		{"date,lat_min,lat_max,lon_min,lon_max\n2020,2,4,1,3\n", Options{}, "[[[1,2],[3,2],[3,4],[1,4],[1,2]]]", ""},
	})
}

func TestColumnsThatAreBlankInTheFirstRowsAreRead(t *testing.T) {
	r := load(t, "date,time,end_date,timezone,lat,lat_hem,lon,lon_min\n"+strings.Repeat("2020-01-15,,,,,,,\n", sampleRows)+"2020-01-15,20:30,2020-01-17,PST,1,S,2,30\n", Options{})
	if len(r.records) != sampleRows+1 {
		t.Fatal(r.problems())
	}
	last := gjson.Parse(r.records[sampleRows])
	if got := showTime(last) + last.Get("geometry.coordinates").Raw; got != "2020-01-16T04:30..2020-01-18T07:59:59.999999Z[2.5,-1]" {
		t.Error(got)
	}
}

func TestPositionsThatTheFirstObjectsLackAreNotDropped(t *testing.T) {
	text := strings.Repeat(`{"date":"2020"}`+"\n", sampleRows+1) + `{"date":"2020","Lat":1,"Lon":2}` + "\n"
	if r := load(t, text, Options{}); len(r.bad) != 1 || !strings.Contains(r.bad[0].String(), "--lon Lon --lat Lat") {
		t.Error(r.problems())
	}
	if r := load(t, text, Options{Lon: "Lon", Lat: "Lat"}); len(r.bad) > 0 || !strings.Contains(r.records[sampleRows+1], "[2,1]") {
		t.Error(r.problems())
	}
}

func TestQuotesAreTextWhereNoCellIsQuoted(t *testing.T) {
	checkReadings(t, func(r gjson.Result) string { return r.Get("properties.title").Str }, []reading{
		{"tabs-without-quoting.tsv", Options{}, `"Big" rock, north side|Pier`, ""},
		{"tabs-without-quoting.tsv", Options{LooseQuotes: true}, `"Big" rock, north side|Pier`, ""},
		{"date\ttitle\tn\n2020\t\"Big rock\t1\n\n2020\tpipe of 3\"\t2\n", Options{}, `"Big rock|pipe of 3"`, ""},
		{"date\ttitle\n2020\t\"two\n\nlines\"\n2020\t\"a \"\"b\"\"\"\n", Options{}, "two\n\nlines|a \"b\"", ""},
		{"\"date\"\t\"title\"\n\"2020\"\t\"a \"b\" c\"\n", Options{}, "", "--loose-quotes"},
		{"date,title\n2020-01-15,\"Big rock\n2020-01-16,pipe of 3\"\n2020-01-17,Pier\n", Options{}, "Pier", "line 2 to 3 (2020-01-15): a quote joins"},
	})
}

func TestEveryColumnOfTextIsSearched(t *testing.T) {
	checkReadings(t, func(r gjson.Result) string {
		parsed, _ := record.Parse([]byte(r.Raw))
		return strings.ReplaceAll(parsed.Text, "\n", "/")
	}, []reading{
		{"other-columns.csv", Options{}, "grounding at the north jetty/the hull held and a light sheen was seen/diesel/trawler|" +
			"fuel dock overflow/sorbent pads were laid/gasoline/sloop", ""},
		{"other-columns.csv", Options{Text: []string{"commodity"}}, "grounding at the north jetty/diesel|fuel dock overflow/gasoline", ""},
		{"date,name,notes,timezone,seen,n,code,instruments,type\n2020-01-15,a,b,America/New_York,2021-01-01T00:00:00Z,5,007,lidar,c\n", Options{End: "none"}, "a/b/lidar/007/c", ""},
		{`{"type":"Feature","properties":{"date":"2020-01-15","description":"a","b":"c","d":["e","f"],"g":{"h":"i"},"j":1,"tidewater:source":"s"}}` + "\n", Options{}, "a/c/e/f", ""},
		{"date,title,tidewater:text,kept,added\n2020-01-15,a,\"[\"\"kept\"\"]\",b,c\n", Options{}, "a/b/c", ""},
	})
}

func TestAnExportedTableGivesBackItsFeatures(t *testing.T) {
	const table = "id,collection,longitude,latitude,geometry,assets,datetime,description,notes,properties.id,sizes,open\n" +
		`a,b,1,2,,"{""c"":{""href"":""https://example.org/c""}}",2020-01-15T00:00:00Z,d,e,f,"[1,2]",true` + "\n"
	checkReadings(t, func(r gjson.Result) string { return r.Get("[assets,properties]").Raw }, []reading{{table, Options{},
		`[{"c":{"href":"https://example.org/c"}},{"datetime":"2020-01-15T00:00:00Z","description":"d","notes":"e","id":"f","sizes":[1,2],"open":true,"tidewater:text":["id","notes"]}]`, ""}})
}

func TestTextInAnExportedTableStaysText(t *testing.T) {
	pasted := "log\nid\tdate\tlat\tlon\ttitle\tname\tnotes\ttime\tyear\tmonth\tday\tkeywords\tend" + strings.Repeat("\na\t2021-01-01\t1\t2\tx\tx\tx\t1\t1\t1\t1\tx\tx", 3)
	r := load(t, "id,collection,longitude,latitude,geometry,assets,datetime,description,keywords\na,b,,,,,2020-01-15T00:00:00Z,\""+pasted+"\",[1]\n", Options{})
	if r.pick("properties.description") != pasted || r.pick("properties.keywords") != `["[1]"]` || len(r.bad) > 0 {
		t.Errorf("got %s: %s", r.records, r.problems())
	}
}

// The ids are those that version 0.2.0 gave, though it misread the rows. So importing again mends the records.
func TestIDsOutliveABetterReading(t *testing.T) {
	checkReadings(t, func(r gjson.Result) string { return r.Get("id").Str }, []reading{
		{"date\n25112019\n2004-05/06\n", Options{}, "dd412d8fe2f5a7614b3384ae|96226728f3d796e96827c784", ""},
		{"time (seconds since 1981-01-01)\n1200000000\n", Options{}, "a3ee67909fdf002e97956a06", ""},
		{"\"Date Time, GMT-08:00\",lat,lon (W)\n2020-01-15 20:30,1,2\n", Options{}, "d9c7e8043ac367532b89986a", ""},
		{"date\n45018\n", Options{Epoch: "excel"}, "2be88fe1a9b6777b75732f89", ""},
		{"year,month,day\n03,3,29\n", Options{FirstYear: 1950}, "17f3386d7036664d6154fc36", ""},
	})
}

func TestPositionsAreReadByTheLinesAboveTheHeader(t *testing.T) {
	const table = "\ndate,lat,lon\n2021,33.5,71.5\n"
	checkReadings(t, func(r gjson.Result) string { return r.Get("geometry.coordinates").Raw }, []reading{
		{"# Longitudes are in degrees west" + table, Options{}, "[-71.5,33.5]", ""},
		{"Latitude (°S) and longitude (positive west)" + table, Options{}, "[-71.5,-33.5]", ""},
		{"Longitude is positive east; latitude in degrees north" + table, Options{}, "[71.5,33.5]", ""},
		{"Longitudes of the west coast\nBase at latitude 12 degrees south" + table, Options{}, "[71.5,33.5]", ""},
		{"Horizontal datum: NAD27" + table, Options{}, "", "--assume-wgs84"},
		{"Coordinates converted from NAD27 to WGS 84" + table, Options{}, "[71.5,33.5]", ""},
	})
}
