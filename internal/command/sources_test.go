package command

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/files/importer"
	"tidewater/internal/model/sources"
	"tidewater/internal/testing/clustertest"
)

// owner runs commands against one node, as its operator would.
type owner struct {
	t       *testing.T
	node    client.Client
	archive string
	dir     string
}

func ownerOf(t *testing.T, c *clustertest.Cluster, i int) *owner {
	return &owner{t, client.Client{URL: c.Nodes[i].URL, Token: c.Nodes[i].Token}, c.Nodes[i].Archive, t.TempDir()}
}

func (o *owner) run(args ...string) clustertest.Result {
	return clustertest.Run(o.t, append(args, "--url", o.node.URL, "--token", o.node.Token)...)
}

func (o *owner) expect(code int, want string, args ...string) string {
	o.t.Helper()
	r := o.run(args...)
	if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, want) {
		o.t.Fatalf("%v: want %q and exit code %d, got %d:\n%.2000s%.2000s", args, want, code, r.Code, r.Stdout, r.Stderr)
	}
	return r.Stdout + r.Stderr
}

func (o *owner) file(name, text string) string {
	path := filepath.Join(o.dir, name)
	check(o.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// holds checks the sorted values of one member of all the archive's records.
func (o *owner) holds(member, want string) {
	o.t.Helper()
	var got []string
	for _, value := range gjson.Get(o.expect(0, "", "export", "--archive", o.archive), "features.#."+member).Array() {
		got = append(got, value.String())
	}
	if slices.Sort(got); strings.Join(got, ",") != want {
		o.t.Fatalf("the archive holds %q, not %s", got, want)
	}
}

func sourcesCase(name string) string { return filepath.Join("testdata", "sources", name+".csv") }

func TestAFileCannotDisplaceAnothersRecords(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	c.Settle()
	o, first, other := ownerOf(t, c, 0), sourcesCase("log-v1"), sourcesCase("other-2025")
	o.expect(0, "4 added, 0 replaced, 0 unchanged, 0 deleted", "import", first)
	c.Kill(2)
	full, err := filepath.Abs(first)
	check(t, err)
	o.expect(0, "0 added, 0 replaced, 4 unchanged", "import", full)
	out := o.expect(exitFailure, "line 2 (1): it would change a record of another source", "import", other)
	if !strings.Contains(out, "line 3 (2): it would change") || strings.Contains(o.expect(0, "", "export", "--archive", o.archive), "log-v1") {
		t.Errorf("a conflict is not listed, or the path shows:\n%s", out)
	}
	o.expect(0, "0 added, 2 replaced", "import", "--replace", "--dry-run", other)
	o.holds("properties.title", "Bluff survey,Dune,Ramp,Wrong entry")
	o.expect(0, "2 added", "import", "--id-prefix", "2025-", other)
	o.expect(0, "0 added, 2 replaced, 0 unchanged, 2 deleted", "import", "--replace", "--sync", "--whole", other)
	o.holds("properties.title", "Buoy check,Fuel dock,Ramp,Wrong entry")
	o.expect(0, "Deleting 2 records", "delete", "--file", first)
	o.holds("id", "1,2")

	exported := filepath.Join(o.dir, "out.geojson")
	o.expect(0, "", "export", "--archive", o.archive, "-o", exported)
	o.expect(exitFailure, "left out 2 rows equal to records of another source", "import", exported)
	o.expect(0, "2 unchanged, and given this source", "import", "--replace", "--source", "copy", exported)
	o.holds("properties.tidewater:source", "copy,copy")
	o.expect(exitFailure, "give --source", "import", os.DevNull)
	o.expect(exitFailure, "--source needs a name", "import", "--source", "", first)
}

func TestSyncLeavesExactlyTheFilesRows(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 2)
	for i, r := range [][3]string{
		{"log-v1", "log-v2", "0 added, 1 replaced, 2 unchanged, 1 deleted"},
		{"noid-v1", "noid-v2", "1 added, 0 replaced, 2 unchanged, 2 deleted"},
	} {
		o := ownerOf(t, c, i)
		o.expect(0, "4 added", "import", "--source", "log", "--sync", sourcesCase(r[0]))
		o.expect(exitFailure, "add --whole", "import", "--source", "log", "--sync", "--dry-run", sourcesCase(r[1])) // it lacks the last row
		if out := o.expect(0, r[2], "import", "--source", "log", "--sync", "--whole", "--dry-run", sourcesCase(r[1])); !strings.Contains(out, "would delete  2024-06-01") {
			t.Error(out)
		}
		o.holds("properties.title", "Bluff survey,Dune,Ramp,Wrong entry")
		o.expect(0, r[2], "import", "--source", "log", "--sync", "--whole", sourcesCase(r[1]))
		o.holds("properties.title", "Bluff survey,Dune,Ramp")
		o.expect(0, "Records: 1.", "search", "severe", "--archive", o.archive, clustertest.PatientFlag)
	}
}

func TestSyncKeepsWhatItCouldNotRead(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const header, a, b, c = "id,date,title\n", "a,2020-01-01,A\n", "b,2020-01-02,B\n", "c,2020-01-03,C\n"
	feature := func(id string) string {
		return `{"type":"Feature","id":"` + id + `","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`
	}
	for _, r := range []struct{ text, says, left string }{
		{header + a + "b,2020-02-30,B\n", "1 deleted", "a,b"},
		{"title,id,date,notes\nA,a,2020-01-01,\nSmith, John,b,2020-01-02\n", "1 deleted", "a,b"},
		{header + a + ",2020-02-30,B\n", "line 3 has no id", "a,b,c"},
		{header + a + "b,2020-01-02,B,and,more\n", "line 3 has no id", "a,b,c"},
		{header + a + "b,2020-01-02,\xff\n", "", "a,b,c"},
		{header + a + "a,2020-01-02,B\n" + c, "repeats an id", "a,b,c"},
		{header + a + "b,2020-0", "--sync kept", "a,b,c"},
		{header + a + "b,2020-02-30,B", "cut short", "a,b,c"},
		{header, "", "a,b,c"},
		{"", "empty", "a,b,c"},
		{`{"type":"FeatureCollection","features":[]}`, "no rows", "a,b,c"},
		{`{"type":"FeatureCollection","features":[` + feature("a") + ",", "--sync kept", "a,b,c"},
		{feature("a") + "\n" + feature("b")[:40], "--sync kept", "a,b,c"},
	} {
		whole := header + a + b + c
		if strings.HasPrefix(r.text, "{") {
			whole = feature("a") + "\n" + feature("b") + "\n" + feature("c")
		}
		o.expect(0, "", "import", "--source", "s", "--replace", o.file("whole", whole))
		o.expect(exitFailure, r.says, "import", "--source", "s", "--sync", "--delete-many", o.file("broken", r.text))
		o.holds("id", r.left)
	}
}

func TestSyncOfAFileThatWasCutInALastCell(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	for _, whole := range []string{
		"id,date,title\na,2020-01-01,Ramp\nb,2020-01-02,Dune sur|vey\nc,2020-01-03,Bluff\n",
		"id,date,lat,lon\na,2020-01-01,1,2\nb,2020-01-02,41.5,-7|0.6\nc,2020-01-03,1,2\n",
		"id,date,depth\na,2020-01-01,1\nb,2020-01-02,12|5\nc,2020-01-03,2\n",
	} {
		cut, rest, _ := strings.Cut(whole, "|")
		o.expect(0, "", "import", "--source", "s", "--sync", o.file("whole", strings.TrimSpace(cut+rest)))
		o.expect(exitFailure, "cut short", "import", "--source", "s", "--sync", o.file("cut", cut))
		o.expect(0, "3 unchanged", "import", "--source", "s", o.file("whole", cut+rest))
		o.expect(0, "1 replaced, 1 unchanged, 1 deleted", "import", "--source", "s", "--sync", "--whole", o.file("edited", cut+"\n"))
	}
}

func TestASyncOfACutFileCanBeUndone(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const kept = "Date,Lat,Lon,Vessel,Name,Notes,Depth,Tags\n03/14/2020,41.5,-70.6,Ada,Ramp,fine,1,a|b\n"
	whole := o.file("whole", kept+"04/01/2020 09:30,,,<Bo>,=Dune,NA,007,\n04/02/2020,3,,,,,,\n05/02/2020,1,2,,,\"two\nlines\",2.50,c\n")
	o.expect(0, "4 added", "import", "--source", "s", "--text", "Notes", whole)
	before := o.expect(0, "", "export", "--archive", o.archive, "--format", "ndjson")

	o.expect(exitFailure, "could not be saved", "import", "--source", "s", "--text", "Notes", "--sync", "--delete-many", "--backup-dir", whole, o.file("cut", kept))
	said := strings.Fields(o.expect(0, "3 deleted", "import", "--source", "s", "--text", "Notes", "--sync", "--delete-many", o.file("cut", kept)))
	o.expect(0, "3 added", "import", "--source", "s", said[len(said)-1])
	if after := o.expect(0, "", "export", "--archive", o.archive, "--format", "ndjson"); after != before {
		t.Errorf("the records were\n%s\nand are now\n%s", before, after)
	}
	if out := o.expect(0, "3 deleted", "import", "--source", "s", "--text", "Notes", "--sync", "--delete-many", "--no-backup", o.file("cut", kept)); strings.Contains(out, "bring") {
		t.Error(out)
	}
}

func TestSyncOfAFileThatItsWriterHasNotFinished(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const start, rest = "id,date,title\na,2020-01-01,A\n", "b,2020-01-02,B\n"
	block := (start + "c,2020-01-03," + strings.Repeat("x", 4096))[:4096]
	o.expect(0, "3 added", "import", "--source", "s", o.file("log", block+"\n"+rest))
	o.expect(exitFailure, "disk blocks", "import", "--source", "s", "--sync", o.file("log", block))
	o.holds("id", "a,b,c")
	if runtime.GOOS != "linux" {
		return
	}

	log, err := os.OpenFile(o.file("log", start+"d,2020-01-04,D\n"), os.O_WRONLY|os.O_APPEND, 0)
	check(t, err)
	defer log.Close()
	done := make(chan clustertest.Result, 1)
	go func() { done <- o.run("import", "--source", "s", "--sync", "--whole", log.Name()) }()
	for len(done) == 0 { // until the sync has read the file
		if stored, _ := o.node.Get(t.Context(), o.archive, "d"); stored != nil {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(1500 * time.Millisecond) // longer than a closed file is waited for
	_, err = log.WriteString(rest)
	check(t, err)
	if r := <-done; r.Code != exitFailure || !strings.Contains(r.Stderr, "still being written") {
		t.Errorf("%+v", r)
	}
	o.holds("id", "a,b,c,d")
}

func TestRecordsWithoutASource(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	// As an earlier release stored them: with neither mark.
	var lines []byte
	for line := range strings.Lines(o.run("import", "--print", sourcesCase("log-v1")).Stdout) {
		if marks := gjson.Get(line, "properties.tidewater:text").Raw; marks != "" {
			line = strings.Replace(line, `,"tidewater:text":`+marks, "", 1)
		}
		lines = append(lines, line...)
	}
	_, err := o.node.Bulk(t.Context(), o.archive, lines)
	check(t, err)
	out := o.expect(exitFailure, "line 2 (1): it would change a record that has no source", "import", "--source", "log", "--sync", sourcesCase("log-v2"))
	if !strings.Contains(out, "2 unchanged, and given this source") {
		t.Error(out)
	}
	o.expect(0, "Deleted 2 records", "delete", "--source", "log")
	o.holds("id", "1,4")
}

func TestRivalImportsNeverBothWin(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const rivals, rounds = 6, 20
	// A request that a rival overtakes gets a 503 and writes nothing, so it is sent again.
	uploader := importer.Uploader{Node: o.node, Archive: o.archive, Patience: time.Minute, Waiting: func(error) {}}
	for round := range rounds {
		size := []int{3, 4000}[round%2] // through the log, and straight into a segment
		var results [rivals]sources.Imported
		var group sync.WaitGroup
		for rival := range rivals {
			var lines []byte
			for i := range size {
				lines = fmt.Appendf(lines, `{"type":"Feature","id":"%d-%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","n":%d,"tidewater:source":"%d/%[3]d"}}`+"\n", round, i, rival, round)
			}
			group.Go(func() {
				var err error
				if results[rival], err = uploader.Import(t.Context(), lines, sources.Intent{}); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		added := 0
		for rival, result := range results {
			held, err := o.node.List(t.Context(), o.archive, client.Selection{Source: fmt.Sprint(round, "/", rival)})
			check(t, err)
			if added += result.Added; len(held.Records) != result.Added || result.Added+len(result.Conflicts) != size {
				t.Fatalf("round %d: told of %d added and %d conflicts, and holds %d", round, result.Added, len(result.Conflicts), len(held.Records))
			}
		}
		if added != size {
			t.Fatalf("round %d: %d ids were added %d times", round, size, added)
		}
	}
}

func TestDelete(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 2), 0)
	const rows = 25_000 // more than a page of a listing
	var table strings.Builder
	table.WriteString("id,date,title,keywords,instruments\n")
	for i := range rows {
		fmt.Fprintf(&table, "r%d,%d-01-01,%s,k,i\n", i, 2000+i%5, []string{"oil", "erosion"}[i%2])
	}
	o.expect(0, "25000 added", "import", "--source", "big", o.file("big.csv", table.String()))
	o.expect(0, "4 added", "import", "--source", "log", sourcesCase("log-v1"))

	o.expect(exitUsage, "--all", "delete")
	o.expect(exitUsage, "--all", "delete", "--archive", o.archive)
	o.expect(exitUsage, "only that archive's", "delete", "--archive", "a0001", "oil")
	for _, empty := range [][]string{{"--source", ""}, {"--keyword", ""}, {"--id", ""}, {"--since", ""}, {" "}} {
		o.expect(exitUsage, "is empty", append([]string{"delete", "--until", "2030"}, empty...)...)
	}
	o.expect(0, "0 deleted", "delete", "--source", "Big")
	o.expect(0, "would delete 25004 records", "delete", "--all", "--dry-run")
	o.expect(0, "Deleting 2500 records", "delete", "erosion", "--source", "big", "--keyword", "k", "--since", "2004")
	o.expect(0, "Deleted 22500 records", "delete", "--source", "big")
	o.holds("id", "1,2,3,4")

	listed, err := o.node.List(t.Context(), o.archive, client.Selection{Source: "log"})
	check(t, err)
	o.expect(0, "1 replaced", "import", "--source", "log", o.file("edited", "id,date,title\n1,2024-06-01,Bluff\n"))
	var versions []sources.Version
	for _, held := range listed.Records {
		versions = append(versions, held.Version)
	}
	for range 2 { // a retry has the same outcome
		if done, err := o.node.Delete(t.Context(), o.archive, versions); err != nil || done != (sources.Deletion{Deleted: 3, Changed: 1}) {
			t.Errorf("%+v, %v", done, err)
		}
	}
	o.holds("id", "1")
}
