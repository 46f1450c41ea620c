package datafile

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func showID(r gjson.Result) string { return r.Get("id").Str }

func TestNoLineThatCouldBeARecordIsPassedOver(t *testing.T) {
	const header, a, b = "id,date,lat,lon\n", "a,2020-01-01,1.5,2\n", "b,2020-01-02,1.5,2\n"
	undated := Options{Undated: "2020"}
	checkReadings(t, showID, []reading{
		// Second headers, and rows above the only one.
		{header + a + "id,date,lat,lon,notes\nb,2020-01-02,1,2,calm\n", Options{}, "a", "line 3 (id): it is a header|line 4 (b): it lies under"},
		{header + a + "id,date,lon,lat\nb,2020-01-02,2,1\n\ufeffID,Date,Lat,Lon\n" + b, Options{}, "a|b", "line 3|line 4"},
		{a + header + b, Options{}, "b", "line 1 (a): it looks like a record"},
		{"a,1931,Pier\nid,year,title\nb,1932,Quay\n", Options{}, "b", "line 1 (a)"},
		{"a,1931,unknown,lost\nid,year,depth,length\nb,1932,12,30\n", Options{}, "b", "line 1 (a)"},
		{"a,Pier,wood\nid,title,kind\nb,Quay,stone\n", undated, "b", "line 1 (a)"},
		{"uuid;time;kind\nx;2019-01-01;c\n" + header + b, Options{}, "b", "line 2 (x)"},
		{"1,Ramp,41.5,-70.6\n2,Dune,41.6,-70.7\n", undated, "", "no header"},
		// Titles are none.
		{"Harbor log,2023-05-01\nExported,2024-01-05\nFrom:,2020-01-01,To:,2020-12-31\nMade on March 3, 2024, by Ann\nDepth,12,m\n,Time,Position,\n" + header + a + b, Options{}, "a|b", ""},
		{"Serial,123,x\ndate,temp,id\n2020-01-01,1.5,a\n", Options{}, "a", ""},
		{"Counts,by year\nid,2019,2020\na,1,2\n", undated, "a", ""},
		// Rows of data that have the words of a header.
		{"id,name,ramp,fuel,ice\na,A,Y,N,N\nb,B,Y,x,Y\nc,C,N,N,N\n", undated, "a|b|c", ""},
		{"id,lat,lon,u,v,w,z\na,1.5,2,no,no,no,no\nb,1.5,2,Site,Note,End,Start\nc,1.5,2,no,no,no,no\n", undated, "a|b|c", ""},
		{"id,ramp,fuel,ice\na,ramp,fuel,ice\nb,ramp,,\n", undated, "a|b", ""},
		// First rows that have the brackets of units.
		{"identifier,date,subject\na,[1920?],Wall\nb,[1925],Slip\nc,1931-06-02,Pier\n", Options{}, "a|b|c", ""},
		{"id,date,who\n,[n.d.],[Unknown]\nb,1931,Ann\n", Options{ID: "id"}, "b", "line 2"},
		{"ref,date,who\nPH-1,(Spring),Ann\nb,1931,Ann\n", Options{ID: "ref"}, "b", "line 2 (PH-1)"},
		{"id,time,temp,flux\n,(UTC),(°C),[W/m²]\na,2020-01-01,1,2\n", Options{}, "a", ""},
		{"id,time,lat,lon,notes\ncode,UTC,degrees_north,degrees_east,free text\na,2020-01-01,1,2,calm\n", Options{}, "a", ""},
		// Two stray quotes.
		{"id,title,year,n\na,\"Big rock,1931,\n" + "b,pipe of 3\",1932,\"1,5\"\nc,Pier,1933,1\n", Options{}, "c", "line 2 to 3 (a): a quote joins"},
	})
}

func TestAListNamedFeaturesMakesNoCollection(t *testing.T) {
	row := func(id, list string) string {
		return `{"features":` + list + `,"id":"` + id + `","date":"2020"}` + "\n"
	}
	checkReadings(t, showID, []reading{
		{row("a", "[]") + row("b", `["ramp"]`) + row("c", `[{"name":"ramp"}]`), Options{}, "a|b|c", ""},
		{gjson.Get(row("a", "[]"), "@pretty").Raw + gjson.Get(row("b", "[1]"), "@pretty").Raw, Options{}, "a|b", ""},
		{`{"id":"a","date":"2020","features":[` + feature1("x") + "]}\n", Options{}, "a", ""},
		{`{"ref":"a","when":"2020-01-01","features":[{"id":1}]}` + "\n", Options{ID: "ref"}, "a", ""},
		{row("a", "["+feature1("x")+"]"), Options{}, "x", "values of its own"},
		{`{"features":[null,` + feature1("a") + `],"type":"FeatureCollection"}` + "\n", Options{}, "a", "record 1"},
		{`{"features":[],"type":"FeatureCollection"}` + "\n", Options{}, "", ""},
	})
}

func TestTheOrderOfRowsDoesNotChooseTheIDColumn(t *testing.T) {
	r := load(t, "date,catalogNumber\n"+strings.Repeat("2020,\n", sampleRows)+"2021,C1\n", Options{})
	if !strings.HasSuffix(r.pick("id"), "|C1") {
		t.Error(r.records[len(r.records)-1:], r.problems())
	}
}
