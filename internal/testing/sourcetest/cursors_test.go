package sourcetest

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestAPageWhoseCursorReadsLikeProseDeletesNothing(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.load(0, "20 added", "--sync", a.file("page", collection(`"next":"spring",`, numbered(feature, 0, 20))))
	for _, members := range []string{`"next":null,"previous":"Larus cn",`, `"previous":"Larus cn",`, `"next":"Larus argentatus","numberMatched":18,`, `"next":"tern",`} {
		a.load(1, "page", "--sync", "--whole", a.file("page", collection(members, numbered(feature, 2, 20))))
	}
	a.load(0, "20 unchanged", "--sync", a.file("page", collection(`"next":"spring",`, numbered(feature, 0, 20))))
}

func TestAPageIsToldByTheWordsOfItsMembers(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	for code, cases := range map[int][]string{
		3: {
			`"more":"available"`, `"paging":{"next":"tern,1024"}`, `"next":"Larus","limit":1`, `"resume_from":"b"`, `"_scroll_id":"DXF1"`, `"search_after":"tern"`,
			`"LastEvaluatedKey":{"id":"a"}`, `"nextRecordsUrl":"/q/2"`, `"meta":{"bookmark":"g1AA"}`, `"NextMarker":"a"`,
			`"resume_from":"b","truncated":false`, `"partial":false,"search_after":"b"`, `"resume_from":"b","complete":true`, `"resume_from":"b","last":"z9"`,
			`"weiter":"https://example.org/items?f=json&offset=100"`, `"suivant":"/items?page=2&per_page=1"`, `"meta":{"volgende":"?cursor=YQ"}`,
		},
		0: {
			`"next_update":"2025-01-01"`, `"nextId":7`, `"cursor":"pointer"`, `"resume":"Un relevé"`, `"marker":"x1"`, `"after":"2020"`, `"scroll":true`,
			`"resume_from":null`, `"pageInfo":{"endCursor":"x1","hasNextPage":false}`, `"bookmark":"g1AA","total_rows":1`,
			`"truncated":false`, `"resume_from":"b","has_more":false,"truncated":false`, `"resume_from":"b","last":true`,
			`"self":"/items?offset=0&limit=10"`, `"self":"/items?page=1&per_page=10"`, `"self":"/items?cursor=*"`, `"manual":"https://example.org/index.php?page=12"`,
		},
	} {
		for _, members := range cases {
			a.load(code, "", a.file("page", collection(members+",", numbered(feature, 0, 1))))
		}
	}
}

func TestAnEditedRowWhoseIDIsARespelledPercentageOrTimeIsNotDoubled(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	for i, ids := range [][2]string{{"5%", "0.05"}, {"0.07", "7.00%"}, {"1:30", "01:30:00"}, {"13:5", "1:05:00 PM"}} {
		source := fmt.Sprint("s", i, "-")
		a.load(0, "1 added", "--source", source, "--id-prefix", source, a.file("log", "id,date\n"+ids[0]+",2024\n"))
		a.load(1, "respelled", "--source", source, "--id-prefix", source, a.file("log", "id,date\n"+ids[1]+",2025\n"))
	}
}

func TestACollectionThatEndsWithAFailureIsNotWhole(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	endingWith := func(member string, records int) string {
		return a.file("page", strings.TrimSuffix(collection("", numbered(feature, 20-records, 20)), "}\n")+","+member+"}\n")
	}
	for _, member := range []string{`"error":null`, `"error":false`, `"errors":[]`, `"error_code":0`, `"error_msg":"OK"`, `"position_error":5`, `"success":true`, `"status":"ok"`} {
		a.load(0, "", "--sync", endingWith(member, 20))
	}
	for _, member := range []string{
		`"error":"timed out"`, `"error":{}`, `"error":true`, `"error":500`, `"Error":["x"]`, `"errors":{"db":"gone"}`, `"errorMessage":"x"`, `"exceptions":[{"code":"x"}]`,
		`"success":false`, `"status":"failed"`, `"timed_out":true`,
	} {
		a.load(1, "has an error", "--sync", endingWith(member, 19))
	}
}
