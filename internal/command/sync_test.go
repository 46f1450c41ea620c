package command

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/testing/clustertest"
)

// numbered repeats a line, with each number from one up to before another in place of #.
func numbered(line string, from, to int) string {
	var text strings.Builder
	for i := from; i < to; i++ {
		text.WriteString(strings.ReplaceAll(line, "#", fmt.Sprint(i)) + "\n")
	}
	return text.String()
}

// versions returns the id and the ETag of each record of a source.
func (o *owner) versions(source string) (versions []string) {
	page, err := o.node.List(o.t.Context(), o.archive, client.Selection{Source: source})
	check(o.t, err)
	for _, held := range page.Records {
		versions = append(versions, held.ID+" "+held.ETag)
	}
	return versions
}

// keeps checks that a source still has some versions.
func (o *owner) keeps(source string, before []string) {
	o.t.Helper()
	now := o.versions(source)
	if lost := slices.DeleteFunc(slices.Clone(before), func(v string) bool { return slices.Contains(now, v) }); len(lost) > 0 || len(before) == 0 {
		o.t.Errorf("%s: %d of %d records were deleted or changed", source, len(lost), len(before))
	}
}

func TestSyncDeletesOnlyOnProofOfTheSameWholeTable(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const row, feature = "r#,2024-03-01,41.5,-70.6,Tern", `{"type":"Feature","id":"r#","geometry":null,"properties":{"datetime":"2024-03-01T00:00:00Z","title":"Tern"}},`
	const header = "id,date,lat,lon,vessel\n"
	log := header + numbered(row, 0, 20)
	page := func(members string, from, to int) string {
		return `{"type":"FeatureCollection","features":[` + strings.TrimSuffix(numbered(feature, from, to), ",\n") + "]" + members + "}\n"
	}
	cut := func(name, header, row, lost string) [4]string {
		return [4]string{name, header + numbered(row, 10, 30), strings.TrimSuffix(header+numbered(row, 10, 29), lost+"\n"), "cut short"}
	}
	for _, c := range [][4]string{
		{"second header", log, header + numbered(row, 0, 19) + "id,date,lat,lon,vessel,notes\n" + numbered(row+",calm", 19, 22), "line 21"},
		{"other header", log, header + numbered(row, 0, 19) + "uuid;date;latitude;longitude;title;notes;vessel\n" + numbered("n#;2025-01-01;1;2;a;b;c", 0, 3), "above the header"},
		{"header sorted down", log, numbered(row, 0, 2) + header + numbered(row, 2, 20), "above the header"},
		cut("no id", "date,lat,lon,notes\n", "2023-04-12,41.52,-70.67,bluff # slumped", "umped"),
		cut("time last", "id,lat,lon,datetime\n", "d#,41.52,-70.67,2023-04-12T09:30:00Z", "-04-12T09:30:00Z"),
		cut("tags last", "id,date,keywords\n", "k#,2023-04-12,oil|diesel", "sel"),
		cut("sign left", "id,date,lat,lon\n", "p#,2023-04-12,41.52,-70.67", "70.67"),
		cut("id last", "date,id\n", "2023-04-12,rec-#-final", "inal"),
		{"no line break", log, header + strings.TrimSpace(numbered(row, 0, 3)), "cut short"},
		{"error", page("", 0, 20), `{"timestamp":"2027-01-05T10:15:00Z","status":503,"error":"Service Unavailable"}`, "another table"},
		{"error with a title", page("", 0, 20), `{"id":"e","timestamp":"2027-01-05T10:15:00Z","title":"Busy","status":503,"detail":"later","path":"/"}`, "another table"},
		{"other table", log, "id,date,species,count\n" + numbered("r#,2024-03-01,tern,3", 0, 18), "another table"},
		{"ids lost", log, "row,date,lat,lon,vessel\n" + numbered(row, 0, 20), "an id"},
		{"saved by the map", page("", 0, 20), page(`,"missing_archives":["a0002"]`, 0, 19), "archives are missing"},
		{"partial", page("", 0, 20), page(`,"coverage":{"status":"partial"}`, 0, 19), `"partial"`},
		{"first page", page("", 0, 20), page(`,"links":[{"rel":"next","href":"x"}]`, 0, 19), "another page"},
		{"last page", page("", 0, 20), page(`,"links":[{"rel":"prev","href":"x"}]`, 1, 20), "before it"},
		{"matched", page("", 0, 20), page(`,"numberMatched":20`, 0, 19), "19 of 20"},
		{"limit", page("", 0, 20), page(`,"properties":{"exceededTransferLimit":true}`, 0, 19), "another page"},
		{"note", log, "Showing 19 of 20 records\n" + header + numbered(row, 0, 19), "19 of 20"},
	} {
		flags := []string{"import", "--source", c[0], "--id-prefix", c[0]}
		o.expect(0, "20 added", append(flags, o.file("whole", c[1]))...)
		before := o.versions(c[0])
		for range 2 { // what the first run loaded must not convince the second
			o.expect(exitFailure, c[3], append(flags, "--sync", "--delete-many", o.file("next", c[2]))...)
		}
		o.keeps(c[0], before)
	}

	for name, texts := range map[string][2]string{
		"all pages":    {page("", 0, 20), page(`,"numberMatched":19,"links":[{"rel":"next"}]`, 1, 10) + page(`,"coverage":{"status":"complete"},"next":null`, 10, 20)},
		"column added": {log, "id,date,lat,lon,vessel,notes\n" + numbered(row+",calm", 1, 20)},
		"open end":     {log, header + strings.TrimSpace(numbered(row, 1, 20))},
	} {
		o.expect(0, "20 added", "import", "--source", name, "--id-prefix", name, o.file("whole", texts[0]))
		o.expect(0, " 1 deleted", "import", "--source", name, "--id-prefix", name, "--sync", "--no-backup", o.file("next", texts[1]))
	}
}

func TestSyncOfALargeShareMustBeConfirmed(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	table := func(rows int) string { return o.file("log", "id,date\n"+numbered("r#,2024-03-01", 0, rows)) }
	o.expect(0, "100 added", "import", "--source", "s", table(100))
	before := o.versions("s")
	o.expect(exitFailure, "would delete 30 of the source's 100 records. If the file is whole and that is meant, add --delete-many", "import", "--source", "s", "--sync", table(70))
	o.expect(exitFailure, "would delete  2024-03-01", "import", "--source", "s", "--sync", "--dry-run", table(70))
	o.keeps("s", before)
	o.expect(0, "20 deleted", "import", "--source", "s", "--sync", "--no-backup", "--whole", table(80))
	o.expect(0, "79 deleted", "import", "--source", "s", "--sync", "--no-backup", "--delete-many", table(1))
}

// meddled returns an owner whose requests pass through a proxy. That calls meddle before it passes on the first one with a body whose path has an ending.
func (o *owner) meddled(ending string, meddle func(through *owner)) *owner {
	node, err := url.Parse(o.node.URL)
	check(o.t, err)
	through, done := *o, new(atomic.Bool)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ending) && r.ContentLength != 0 && !done.Swap(true) {
			meddle(&through)
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	o.t.Cleanup(proxy.Close)
	through.node.URL = proxy.URL
	return &through
}

func TestSyncOfAFileThatIsOutdatedMeanwhile(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	table := func(rows int) string { return "id,date\n" + numbered("r#,2024-03-01", 0, rows) }
	packed := func(text string) string { return gzipped(t, text) }
	replace := func(*owner) { check(t, os.Rename(o.file("new", table(6)), o.dir+"/log")) }
	for _, c := range []struct {
		text, at, says string
		meddle         func(*owner)
	}{
		{table(5), "/list", "was replaced", replace},
		{table(5), "/import", "was replaced", replace},
		{packed(table(5)), "/import", "still being written", func(*owner) { o.file("log", packed(table(5))+packed("r5,2024-03-01\n")) }},
		{table(5), "/list", "another import", func(through *owner) { through.run("import", "--source", "s", o.file("newer", table(6))) }},
		// This one reaches the node at another address, so like one on another machine it does not know of the sync.
		{table(5), "/list", "another import", func(*owner) { o.run("import", "--source", "s", o.file("newer", table(6))) }},
	} {
		o.expect(0, "", "import", "--source", "s", o.file("whole", table(6)))
		before := o.versions("s")
		o.meddled(c.at, c.meddle).expect(exitFailure, c.says, "import", "--source", "s", "--sync", "--delete-many", "--no-backup", o.file("log", c.text))
		o.keeps("s", before)
	}
}

func TestTheSameRowsAreNeverStoredTwice(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const span = "title,datetime,start_datetime,end_datetime\na,2020-01-02T09:30:00Z,2020-01-01T00:00:00Z,2020-02-01T00:00:00Z\n"
	const photo = "year,month,day,DateTimeOriginal\n2021,4,3,2021-04-03 09:30:00\n"
	const numbers = "date,notes,catalogNumber\n2020-01-02,a,C1\n2020-01-02,b,C2\n2020-01-02,c,\n"
	for i, c := range []struct {
		first, second string
		flags         []string
		records       int
	}{
		{"date,time,lat,lon\n2023-04-02,09:30,41.50,-70.6\n2023-04-02,09:30,41.50,-70.6\n", "date,time,lat,lon\n2023-04-02,9:30:00 AM,41.5,-70.6\n2023-04-02,9:30,41.5,-70.6\n", nil, 2},
		{"date,entered,ok,code\n2023-04-13,2023-05-04,true,007\n", "date,entered,ok,code\n4/13/2023,5/4/2023,TRUE,7\n", nil, 1},
		{"date,entered\n13.04.2023,04.05.2023\n", "Entered,Date\n2023-05-04 00:00:00,2023-04-13\n", nil, 1},
		{span, span, []string{"--time", "datetime"}, 1},
		{photo, photo, []string{"--time", "year"}, 1},
		{numbers + numbered("2020-01-03,#,X", 0, 5), numbers, nil, 8},
		{numbers, numbers + numbered("2020-01-03,#,X", 0, 5), nil, 8},
		{"date,a,b,c,d,e,f\n2023,1e-05,.5,\"1,250\",+3,07.5,0.30000000000000004\n", "date,a,b,c,d,e,f\n2023,1.00E-05,0.5,1250,3,7.5,0.3\n", nil, 1},
		{"date;a;b;ok\n2023;1,250;0,5;true\n", "date;a;b;ok\n2023;1,25;0,5;TRUE\n", nil, 1},
		// Rows that differ are no twins.
		{"date,at\n2023,1700000000.123451\n", "date,at\n2023,1700000000.123454\n", nil, 2},
		{"date,plot\n2023,2E1\n", "date,plot\n2023,20\n", nil, 2},
		{"date,code\n2023,12345678901234567\n", "date,code\n2023,12345678901234568\n", nil, 2},
		{"date,n\n2023-04-05,1\n", "date,n\n2023-05-04,1\n", nil, 2},
		{"start_datetime,n\n2023-04-05 09:30,1\n", "start_datetime,n\n2023-04-05 09:31,1\n", nil, 2},
		{"datetime,n\n1914-1918,1\n", "datetime,n\n1914-1919,1\n", nil, 2},
		{"date,lat,lon\n2023,1,2\n", "date,lat,lon\n2023,2,1\n", nil, 2},
		{"id,date\na,2023\n", "id,date\nb,2023\n", nil, 2},
	} {
		source := fmt.Sprint("s", i)
		flags := []string{"import", "--end", "none", "--append", "--replace", "--source", source, "--id-prefix", source + ":"}
		o.expect(0, "", append(flags, o.file("log", c.first))...)
		for range 2 {
			o.expect(0, "", append(slices.Concat(flags, c.flags), o.file("log", c.second))...)
		}
		if held := len(o.versions(source)); held != c.records {
			t.Errorf("%q and %q gave %d records, not %d", c.first, c.second, held, c.records)
		}
		// Without --replace, the same rows may be refused as another part's. Rows that are the same are stored once either way.
		source = fmt.Sprint("p", i)
		flags = []string{"import", "--end", "none", "--append", "--source", source, "--id-prefix", source + ":"}
		o.expect(0, "", append(flags, o.file("log", c.first))...)
		for range 2 {
			r := o.run(append(slices.Concat(flags, c.flags), o.file("log", c.second))...)
			refused := r.Code == exitFailure && strings.Contains(r.Stderr, "add --replace")
			if held := len(o.versions(source)); held > c.records || !refused && (r.Code != 0 || held != c.records) {
				t.Errorf("%q and %q gave %d records, not %d: %+v", c.first, c.second, held, c.records, r)
			}
		}
	}
	o.expect(exitFailure, "lacks 1 of the source's 2 records", "import", "--source", "s0", "--id-prefix", "s0:",
		o.file("log", "date,time,lat,lon\n2023-04-02,09:30,41.50,-70.6\n2023-04-02,10:30,41.50,-70.6\n"))

	// Ids in a column are text, even if they spell one number.
	for _, id := range []string{"1.1", "1.10"} {
		o.expect(0, "1 added", "import", "--append", "--source", "samples", o.file("log", "identifier,date\n"+id+",2023\n"))
	}

	// An earlier release stored this with no source, and read its time from other columns.
	_, err := o.node.Bulk(t.Context(), o.archive, []byte(o.run("import", "--print", "--time", "year", o.file("log", photo)).Stdout))
	check(t, err)
	o.expect(exitFailure, "has no source", "import", o.file("log", photo))
	o.expect(0, "0 added, 1 replaced", "import", "--replace", o.file("log", photo))
}
