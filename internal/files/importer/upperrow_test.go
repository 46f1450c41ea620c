package importer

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
	})
}
