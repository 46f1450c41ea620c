package datafile

import (
	"testing"

	"github.com/tidwall/gjson"
)

func TestAStrayCommaChangesNoNumber(t *testing.T) {
	checkReadings(t, func(r gjson.Result) string { return r.Get("properties.[n,flags]").Raw }, []reading{
		{"date,lat,lon,n,flags\n2023,37.125,-76.375,35.254,0\n2023,37.125,-76.375,-999,\"0,1\"\n", Options{}, `[35.254,0]|[-999,"0,1"]`, ""},
		{"date\tlat\tlon\tn\tflags\n2023\t37.125\t-76.375\t35.254\t0\n2023\t37.125\t-76.375\t-999\t0,1\n", Options{}, `[35.254,0]`, "--decimal-mark"},
		{"date;n;flags\n2023;35.254;1,2\n2023;-999;1,2\n", Options{}, `[-999,1.2]`, "--decimal-mark"},
		{"date;n\n2023;35.254\n2023;0,5\n", Options{}, `[0.5]`, "--decimal-mark"},
		{"date;lat;lon;n\n2023;37.125;-76.375;35.254\n2023;37.125;-76.375;-999\n", Options{}, "[35.254]|[-999]", ""},
		{"date,n\n2023,\"0,10\"\n", Options{}, "", "--decimal-mark"},
		{"date,n\n2023,\"101,102\"\n", Options{}, "", "--decimal-mark"},
	})
}

func TestWeakEvidenceMovesNoTime(t *testing.T) {
	const row, morning = "id,datetime\na,2024-05-01 09:30\n", "2024-05-01T09:30"
	checkReadings(t, showTime, []reading{
		{"# Time: UTC (local time = UTC-8)\n" + row, Options{}, "", "--timezone"},
		{"# Timestamps in UTC\n# Local time is EST\n" + row, Options{}, morning, ""},
		{"# Time in UTC\n# UTC offset: -5\n" + row, Options{}, "", "--timezone"},
		{"# Office hours 9-5 EST\n" + row, Options{}, "", "--timezone"},
		{"# PST toxin levels by date\n" + row, Options{}, "", "--timezone"},
		{"date,time,iron,unit\n2024-05-01,09:30,310,pM\n", Options{}, morning, ""},
		{"datetime,observer\n2024-05-01 09:30,PM\n", Options{}, "", "AM or PM"},
		{"datetime,n,observer\n2024-05-01 09:30,4,PM\n", Options{Time: "datetime"}, morning, ""},
		{"datetime,n,observer\n2024-05-01T09:30:00Z,4,PM\n", Options{}, morning, ""},
		{"datetime_utc,local_time,ampm\n2024-05-01 09:30,7:30,PM\n", Options{}, morning, ""},
	})
}

func TestOtherDegreesDoNotBeatXAndY(t *testing.T) {
	const row = "\n-76.3,37.1,2024-05-01,0.5,0.25\n"
	checkReadings(t, func(r gjson.Result) string { return r.Get("geometry.coordinates").Raw }, []reading{
		{"X,Y,date,delta_lon,delta_lat" + row, Options{}, "[-76.3,37.1]", ""},
		{"X,Y,date,lon_error,lat_error" + row, Options{}, "[-76.3,37.1]", ""},
		{"X,Y,date,release_longitude,release_latitude" + row, Options{}, "", "--lon and --lat"},
	})
}

func TestAFileWithOneReadingGetsNoQuestion(t *testing.T) {
	const feature = `{"type":"Feature","geometry":null,`
	checkReadings(t, showTime, []reading{
		{"date,tow_duration,time_to_surface\n2024-05-01,0:30,0:10\n", Options{}, "2024-05-01", ""},
		{"datetime,country\n2024-05-01 09:30,EST\n", Options{}, "2024-05-01T09:30", ""},
		{"date,sent_to_lab\n2024-05-01,2024-05-03\n", Options{End: "none"}, "2024-05-01", ""},
		{"date,to_date\n2024-05-01,2024-05-03\n", Options{}, "2024-05-01..2024-05-03", ""},
		{"# Eastern Tropical Pacific time-series\nid,datetime\na,2024-05-01 09:30\n", Options{}, "2024-05-01T09:30", ""},
		{feature + `"timestamp":"2026-01-05T09:30:00Z","properties":{"time":1714555800000}}` + "\n", Options{}, "2024-05-01T09:30", ""},
		{feature + `"retrieved_at":"2026-01-05T09:30:00Z","properties":{"sampled_on":"2024-05-01"}}` + "\n", Options{}, "2024-05-01", ""},
	})
}
