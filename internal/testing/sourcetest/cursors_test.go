package sourcetest

import (
	"fmt"
	"testing"
)

func TestAPageWhoseCursorReadsLikeProseDeletesNothing(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.load(0, "20 added", "--sync", a.file("page", collection(`"next":"spring",`, numbered(feature, 0, 20))))
	for _, members := range []string{`"next":null,"previous":"Larus cn",`, `"previous":"Larus cn",`, `"next":"Larus argentatus","numberMatched":18,`, `"next":"tern",`} {
		a.load(1, "page", "--sync", "--whole", a.file("page", collection(members, numbered(feature, 2, 20))))
	}
	a.load(0, "20 unchanged", "--sync", a.file("page", collection(`"next":"spring",`, numbered(feature, 0, 20))))
}

func TestAPageIsToldByTheWordsOfItsMembers(t *testing.T) {
	t.Parallel()
	a := start(t)
	for code, cases := range map[int][]string{
		3: {
			`"more":"available"`, `"paging":{"next":"tern,1024"}`, `"next":"Larus","limit":1`, `"resume_from":"b"`, `"_scroll_id":"DXF1"`, `"search_after":"tern"`,
			`"LastEvaluatedKey":{"id":"a"}`, `"nextRecordsUrl":"/q/2"`, `"meta":{"bookmark":"g1AA"}`, `"NextMarker":"a"`,
		},
		0: {
			`"next_update":"2025-01-01"`, `"nextId":7`, `"cursor":"pointer"`, `"resume":"Un relevé"`, `"marker":"x1"`, `"after":"2020"`, `"scroll":true`,
			`"resume_from":null`, `"pageInfo":{"endCursor":"x1","hasNextPage":false}`, `"bookmark":"g1AA","total_rows":1`,
		},
	} {
		for _, members := range cases {
			a.load(code, "", a.file("page", collection(members+",", numbered(feature, 0, 1))))
		}
	}
}

func TestAnEditedRowWhoseIDIsARespelledPercentageOrTimeIsNotDoubled(t *testing.T) {
	t.Parallel()
	a := start(t)
	for i, ids := range [][2]string{{"5%", "0.05"}, {"0.07", "7.00%"}, {"1:30", "01:30:00"}, {"13:5", "1:05:00 PM"}} {
		source := fmt.Sprint("s", i, "-")
		a.load(0, "1 added", "--source", source, "--id-prefix", source, a.file("log", "id,date\n"+ids[0]+",2024\n"))
		a.load(1, "respelled", "--source", source, "--id-prefix", source, a.file("log", "id,date\n"+ids[1]+",2025\n"))
	}
}
