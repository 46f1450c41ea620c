package datafile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func TestAStandInDateIsAQuestionThatAFlagAnswers(t *testing.T) {
	var readings []reading
	for _, stamp := range []string{
		"1899-12-30 09:30:00", "1899-12-31T09:30:00Z", "12/30/1899 9:30 AM", "30.12.1899 09:30", "1900-01-01 09:30:00+00:00", "1900/01/01 09:30", "01-Jan-1900 09:30:00",
		"1/1/1904 9:30", "1970-01-01T09:30:00.000Z", "19700101T093000", "1970:01:01 09:30:00", "1960-01-01 09:30", "2000-01-01 09:30:00 UTC", "2027-01-05 09:30",
	} {
		for _, table := range []string{"date,time\n2023-04-22,%s\n", "Sample Date,time\n4/22/2023,%s\n", "year,month,day,time\n2023,4,22,%s\n", "yr,doy,time\n2023,112,%s\n"} {
			text := fmt.Sprintf(table, stamp)
			readings = append(readings, reading{text, Options{}, "", `--time-of-day "time"`}, reading{text, Options{}, "", stamp}, reading{text, Options{TimeOfDay: "time"}, "2023-04-22T09:30", ""})
		}
	}
	const feature = `{"type":"Feature","geometry":null,"properties":{%s}}` + "\n"
	checkReadings(t, showTime, append(readings, []reading{
		{"datetime,day,month,year\n1899-12-30T09:30:00Z,5,4,2015\n", Options{}, "", "true date"},
		{"datetime,day,month,year\n1899-12-30T09:30:00Z,5,4,2015\n", Options{TimeOfDay: "datetime"}, "2015-04-05T09:30", ""},
		{"datetime,year,month\n1970-01-01 00:00:07,2015,4\n2015-04-20 10:30,2015,4\n2015-04-21 10:30,2015,4\n", Options{}, "2015-04-20T10:30|2015-04-21T10:30", "00:00:07"},
		{"date,time\n2023-04-22,Sat Dec 30 09:30:00 GMT 1899\n", Options{}, "", "Sat Dec 30"},
		{"time,survey_year\n1900-01-01 09:30:00,2015\n", Options{}, "", "true date"},
		{"time,survey_year\n2000-01-01 09:30:00 UTC,2015\n", Options{}, "", "true date"},
		{"time,survey_year\n1899-12-29T23:30:00Z,2015\n", Options{}, "", "true date"},
		{"time,dived_on\n2001-01-01 09:30,2015-04-22\n", Options{}, "", "true date"},
		{"time,dived_on\n2001-01-01 09:30,2015-04-22\n", Options{TimeOfDay: "time"}, "2015-04-22T09:30", ""},
		{"date,datetime\n2023-04-22,2027-01-05T09:30:00Z\n", Options{}, "", "true date"},
		{"date,datetime\n2023-04-22,2027-01-05T09:30:00Z\n", Options{TimeOfDay: "datetime"}, "2023-04-22T09:30", ""},
		{"datetime,time\n2023-04-22 00:00:00,1430\n", Options{}, "2023-04-22T14:30", ""},
		{"time,calibrated_on,model_year\n2023-04-22 09:30,2021-03-04,2019\n", Options{}, "2023-04-22T09:30", ""},
		{"time\n1900-01-01 02:00:00\n", Options{Time: "time"}, "1900-01-01T02:00", ""},
		{"date,time\n1970-06-01,1970-01-01 09:30:00\n", Options{}, "", "another date"},
		{"date,time\n1970-01-01,1970-01-01 09:30:00\n", Options{}, "1970-01-01T09:30", ""},
		{"date,time\n4/22/2023,2023-04-22T09:30:00\n", Options{}, "2023-04-22T09:30", ""},
		{"date,time\n2023-04-22,8:00\n2023-04-22,9:00\n2023-04-22,1900-01-01 02:00\n", Options{}, "2023-04-22T08:00|2023-04-22T09:00", "another date"},
		{"date,time\n2023-04-22,1970-01-01T09:30:00Z\n", Options{TimeOfDay: "time", Zone: "EST"}, "", "as made up"},
		{"start,end,year,month\n1970-01-01 00:00,2020-12-31 00:00,2015,6\n", Options{}, "", `--time "start" --end "end"`},
		{"date\n1970-01-01 00:00\n1970-01-02 00:00\n", Options{}, "1970-01-01T00:00|1970-01-02T00:00", ""},
		{"date,start_time,end_time\n2023-04-22,1899-12-30 09:30,1899-12-30 11:00\n", Options{TimeOfDay: "start_time"}, "", "--end-time-of-day"},
		{"date,start_time,end_time\n2023-04-22,1899-12-30 09:30,1899-12-30 11:00\n", Options{TimeOfDay: "start_time", EndTimeOfDay: "end_time"}, "2023-04-22T09:30..2023-04-22T11:00", ""},
		{fmt.Sprintf(feature, `"datetime":"1899-12-30T09:30:00Z","day":"2023-04-22"`), Options{}, "", "true date"},
		{fmt.Sprintf(feature+feature, `"datetime":"1970-01-01T09:30:00Z"`, `"datetime":"1971-01-01T09:30:00Z"`), Options{}, "1970-01-01T09:30|1971-01-01T09:30", ""},
		{fmt.Sprintf(feature, `"start_datetime":"1970-01-01T00:00:00Z","end_datetime":"2020-01-01T00:00:00Z"`), Options{}, "1970-01-01..2020-01-01T00:00", ""},
	}...))
}

func TestMinutesMayHaveAPoint(t *testing.T) {
	checkReadings(t, showTime, []reading{
		{"date,hour,min\n2020-01-01,9.0,30.0\n", Options{}, "2020-01-01T09:30", ""},
		{"date,hour,min\n2020-01-01,9,30.0\n", Options{}, "2020-01-01T09:30", ""},
		{"date,hh,mm,ss\n2020-01-01,9.0,30.0,15.0\n", Options{}, "2020-01-01T09:30:15Z", ""},
		{"date,hr,mn\n2020-01-01,9.0,30.0\n", Options{}, "2020-01-01T09:30", ""},
		{"date,hour,min,max\n2020-01-01,9,12.0,15.0\n", Options{}, "2020-01-01T09:00", ""},
	})
}

func TestATimeOfDayIsNeitherDroppedNorShiftedInSilence(t *testing.T) {
	readings := []reading{
		{"date,time\n2023-04-02,930.0\n2023-04-02,\n2023-04-02,15.0\n", Options{}, "2023-04-02T09:30|2023-04-02|2023-04-02T00:15", ""},
		{"date,time\n2023-04-02,1300\n2023-04-02,1400\n2023-04-02,1500\nTotal,14200\n", Options{}, "2023-04-02T13:00|2023-04-02T14:00|2023-04-02T15:00", "14200"},
		{"date,time\n2023-04-02,1300\n2023-04-02,1400\n2023-04-02,15000\n", Options{}, "2023-04-02T13:00|2023-04-02T14:00", "(hhmmss)"},
		{"date,time\n2023-04-02,9.30\n", Options{Time: "date"}, "2023-04-02", ""},
	}
	for _, clock := range []string{"9.30", "9h30", "1,300", "1.3E+03", "0.395833", "PT9H30M", "9:30 hrs", "1680427800"} {
		readings = append(readings, reading{"date;time\n2023-04-02;" + clock + "\n", Options{}, "", clock})
	}
	checkReadings(t, showTime, readings)
}

func TestADatumInABareNameIsSeen(t *testing.T) {
	named := func(word string) (string, Options) {
		return fmt.Sprintf("date,lat_%s,lon_%[1]s\n2020,3.1,101.7\n", word), Options{Lat: "lat_" + word, Lon: "lon_" + word}
	}
	for word, refused := range map[string]bool{"Kertau": true, "RT90": true, "Monte_Mario": true, "Tern": false} {
		text, o := named(word)
		if r := load(t, text, o); strings.Contains(r.problems(), "--assume-wgs84") != refused {
			t.Errorf("%s: %s", word, r.problems())
		}
	}
}

func TestQuotesThatMayJoinRowsOfOnlyTextAreListed(t *testing.T) {
	const joined = "id,title\na,\"Big rock\nb,pipe of 3\"\nc,Pier\n"
	checkReadings(t, func(r gjson.Result) string { return r.Get("id").Str }, []reading{
		{joined, Options{Undated: "2020"}, "c", "--multiline-cells"},
		{joined, Options{Undated: "2020", MultilineCells: true}, "a|c", ""},
		{"id,title\na,\"Big rock\nand\nthen, sand\"\n", Options{Undated: "2020"}, "a", ""},
	})
}
