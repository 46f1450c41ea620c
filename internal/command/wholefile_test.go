package command

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// feed imports a text as a user does whose state folder lasts from run to run. It checks the exit code, the output and the source's size.
func (o *owner) feed(source, text string, piped bool, code int, says string, left int, flags ...string) {
	o.t.Helper()
	path := "/dev/stdin"
	if !piped {
		path = o.file("table", text)
	}
	cmd := exec.Command(clustertest.Binary(o.t), append([]string{"import", "--url", o.node.URL, "--token", o.node.Token, "--source", source, "--id-prefix", source, path}, flags...)...)
	cmd.Stdin, cmd.Env = strings.NewReader(text), append(cmd.Environ(), "XDG_STATE_HOME="+o.dir)
	out, _ := cmd.CombinedOutput()
	if held := len(o.versions(source)); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), says) || held != left {
		o.t.Fatalf("%s %v: want %q, exit code %d and %d records, got %d and %d:\n%s", source, flags, says, code, left, cmd.ProcessState.ExitCode(), held, out)
	}
}

func gzipped(t *testing.T, text string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, err := w.Write([]byte(text))
	check(t, err)
	check(t, w.Close())
	return b.String()
}

func TestSyncFollowsNoTableThatMayBeCutBetweenRows(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	for name, form := range map[string]struct {
		header, row   string
		piped, packed bool
	}{
		"file":        {header: "id,date\n", row: "r#,2024-03-01"},
		"pipe":        {header: "id,date\n", row: "r#,2024-03-01", piped: true},
		"no ids":      {header: "date,n\n", row: "2024-03-01,#", piped: true},
		"lines":       {row: `{"id":"r#","date":"2024-03-01"}`, piped: true},
		"packed pipe": {header: "id,date\n", row: "r#,2024-03-01", piped: true, packed: true},
	} {
		t.Run(name, func(t *testing.T) {
			o, random := ownerOf(t, c, 0), rand.New(rand.NewPCG(1, 2))
			sync := func(rows []string, code int, says string, left int, flags ...string) {
				t.Helper()
				text := form.header + strings.Join(rows, "")
				if form.packed {
					text = gzipped(t, text)
				}
				o.feed(name, text, form.piped, code, says, left, append(flags, "--sync")...)
			}
			shuffled := func(rows []string) []string {
				rows = slices.Clone(rows)
				random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
				return rows
			}
			rows := shuffled(slices.Collect(strings.Lines(numbered(form.row, 0, 100))))
			sync(rows, 0, "100 added", 100)
			other := append(shuffled(rows[:90]), rows[99])
			for range 2 { // the first run must not convince the second
				sync(rows[:90], exitFailure, "came last", 100)
				sync(other, exitFailure, "another order", 100)
			}
			sync(nil, exitFailure, "", 100)
			sync(rows[:99], exitFailure, "--whole", 100)
			sync(slices.Concat(rows[5:40], rows[45:]), 0, "10 deleted", 90)
			sync(slices.Concat(rows[5:40], rows[45:95]), 0, "5 deleted", 85, "--whole")
			sync(rows[5:40], exitFailure, "--delete-many", 85, "--whole")
		})
	}
}

func TestARowThatAKilledWriterHasCutReplacesNoRecord(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	whole := "id,date,title\na,2024," + strings.Repeat("x", 5000) + "\n"
	o.feed("s", whole, true, 0, "1 added", 1)
	o.feed("s", whole[:4096], false, exitFailure, "cut short", 1)
	o.feed("s", whole[:100], true, exitFailure, "cut short", 1)
	o.feed("s", strings.TrimSpace(whole), true, 0, "1 unchanged", 1)
	o.feed("s", whole[:100], false, exitFailure, "cut short", 1)
	o.feed("s", whole[:100], false, 0, "1 replaced", 1, "--whole")
}

func TestSyncWithNoEarlierOrder(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const header, row = "id,date\n", "r#,2024-03-01"
	o.expect(0, "100 added", "import", "--source", "s", o.file("log", header+numbered(row, 0, 100))) // each run has a new state folder
	o.expect(exitFailure, "--whole", "import", "--source", "s", "--sync", o.file("log", header+numbered(row, 0, 90)))
	o.expect(exitFailure, "--whole", "import", "--source", "s", "--sync", o.file("log", header+numbered(row, 50, 100)+numbered(row, 0, 40)))
	o.expect(0, "10 deleted", "import", "--source", "s", "--sync", o.file("log", header+numbered(row, 10, 100)))
	// A list shows its own end.
	list := "[" + strings.TrimSuffix(numbered(`{"id":"r#","date":"2024-03-01"},`, 10, 90), ",\n") + "]"
	o.expect(0, "10 deleted", "import", "--source", "s", "--sync", o.file("log", list))
}

func TestARowThatMayHaveBeenEditedIsNotStoredTwice(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	cases := [][2]string{
		{"date,notes\n2024,diesel\n", "date,notes\n2024,algae\n"},
		{"date,notes\n2024,diesel\n", "date,notes,id\n2025,algae,a\n"},
		{"date,notes,id\n2024,diesel,a\n", "date,notes,id\n2024,algae,\n"},
		{"catalogNumber,date\n007,2024\n", "catalogNumber,date\n7,2024\n"},
	}
	for _, ids := range [][2]string{
		{"007", "7"}, {"1.10", "1.1"}, {"7", "7.0"}, {"1250", `"1,250"`}, {"l-01", "L-1"}, {"2E3", "2.00E+03"}, {"3-1", "1-Mar"}, {"MARCH1", "Mar-01"},
		{"2024-03-01", "3/1/2024"}, {"123456789012345678", "1.23457E+17"}, {"123456789012345678", "123456789012345000"},
	} {
		cases = append(cases, [2]string{"id,date\n" + ids[0] + ",2024\n", "id,date\n" + ids[1] + ",2025\n"})
	}
	for i, c := range cases {
		source := fmt.Sprint("s", i, ":")
		o.feed(source, c[0], false, 0, "1 added", 1)
		o.feed(source, c[1], false, exitFailure, "Add --sync to delete those, or --append", 1)
		o.feed(source, c[1], true, 0, "1 added", 2, "--append")
	}
	o.feed("named", "n,date\n007,2024\n", false, 0, "1 added", 1, "--id", "n")
	o.feed("named", "n,date\n7,2024\n", false, exitFailure, `respelled as "named7"`, 1, "--id", "n")
	o.feed("named", "n,date\n7,2024\n", false, 0, "1 deleted", 1, "--id", "n", "--sync", "--whole")
	const occurrences = "id,occurrenceID,date\ne1,o1,2024\n"
	o.feed("events", occurrences, false, 0, "1 added", 1)
	o.feed("events", occurrences+"e1,o2,2024\n", false, exitFailure, "with its id from occurrenceID", 1)
	// Other ids are other records, and a log may grow.
	o.feed("named", "n,date\n8,2024\n", false, 0, "1 added", 2, "--id", "n")
	o.feed("log", "date,n\n2024,1\n", false, 0, "1 added", 1)
	o.feed("log", "date,n\n2024,1\n2024,2\n", false, 0, "1 added", 2)
}

func TestOnePageDoesNotPassForAWholeFile(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	page := func(members string) string {
		return `{"type":"FeatureCollection",` + members + `,"features":[{"type":"Feature","id":"a","geometry":null,"properties":{"date":"2024"}}]}`
	}
	parts := []string{"Page 1 of 3\nid,date\na,2024\n", gzipped(t, page(`"numberMatched":2`))}
	for _, members := range []string{
		`"links":[{"rel":"self"},{"rel":"next","href":"x"}]`, `"links":[{"rel":"prev","href":"x"}]`, `"_links":{"next":{"href":"x"}}`, `"totalFeatures":"2"`,
		`"exceededTransferLimit":true`, `"properties":{"exceededTransferLimit":true}`, `"context":{"matched":2}`, `"meta":{"pagination":{"total_pages":2}}`,
		`"@odata.nextLink":"x"`, `"@iot.nextLink":"x"`, `"endOfRecords":false`, `"next_cursor":"x"`, `"offset":20`, `"coverage":{"status":"partial"}`,
		`"links":[{"rel":"http://www.iana.org/assignments/relation/next","href":"x"}]`, `"hydra:view":{"hydra:next":"x"}`, `"hydra:totalItems":2`,
		`"metadata":{"resultset":{"count":2}}`, `"page":2`, `"startIndex":21`,
	} {
		parts = append(parts, page(members))
	}
	for _, text := range parts {
		o.feed("s", text, true, exitPartial, "--append", 1)
	}
	o.feed("s", parts[2], false, exitPartial, "another page", 1, "--sync")
	o.feed("s", parts[2], false, exitPartial, "another page", 1, "--print")
	o.feed("s", `{"timestamp":"2024-01-01T00:00:00Z","data":[{"id":"b"}],"hasMore":true}`, false, exitPartial, "another page", 1, "--print", "--time", "timestamp")
	o.feed("s", parts[2], false, 0, "1 unchanged", 1, "--append")
	for _, members := range []string{
		`"numberMatched":1,"next":null,"offset":0,"hasMore":false`, `"numberMatched":"unknown"`, `"next":"spring"`, `"previous":"Autumn 2023","more":"See the report"`, `"properties":{"total":500,"next":"spring"}`,
		`"metadata":{"limit":20000,"offset":1,"count":1}`, `"page":1,"startIndex":1`, `"links":[{"rel":"prev","href":null},{"rel":"next","href":null}]`,
	} {
		o.feed("s", page(members), false, 0, "1 unchanged", 1)
	}
}
