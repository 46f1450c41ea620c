package command

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestSynonymsReachArchivesThatTheTypedWordRulesOut(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "terms.csv")
	check(t, os.WriteFile(file, []byte("diesel,deisel\nfishing vessel,F/V\nside-scan sonar,SSS"), 0o600))
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Adjust: func(i int, s *config.Settings) {
		if i == 0 {
			s.Thesaurus = file
		}
	}})
	c.Up()
	writeReports(t, c.Nodes[1], `"title":"diesel"`, `"title":"diesel spill"`, `"title":"diesel on the old pier"`)
	writeReports(t, c.Nodes[2], `"title":"deisel from F/V","instruments":["sss"]`, `"title":"deisel","tidewater:visibility":"own"`)
	c.Settle()
	for _, want := range [][3]string{
		{"/search?q=diesel&count=true", "[numberMatched,expanded]", `[3]`},
		{"/search?q=diesel&count=true&synonyms=true", "[numberMatched,coverage.eligible,expanded]", `[4,2,{"diesel":["diesel","deisel"]}]`},
		{"/search?q=deisel&synonyms=true&sortby=relevance", "features.#.properties.title", `["diesel","diesel spill","deisel from F/V","diesel on the old pier"]`},
		{"/search?q=fishing+vessel&synonyms=true&highlight=true", "[coverage.eligible,features.0.properties.tidewater\\:snippet.marks]", `[1,[[12,15]]]`},
		{"/aggregate?instruments=Side-scan+sonar&synonyms=true", "[aggregations.0.value,expanded]", `[1,{"Side-scan sonar":["Side-scan sonar","SSS"]}]`},
	} {
		if got := searchAt(t, c.Nodes[0], 200, want[0]).Get(want[1]).Raw; got != want[2] {
			t.Errorf("%s gives %s, want %s", want[0], got, want[2])
		}
	}
	const paged = "/search?q=diesel&synonyms=true&limit=3"
	_, token, _ := strings.Cut(searchAt(t, c.Nodes[0], 200, paged).Get(`links.#(rel=="next").href`).Str, "&token=")
	searchAt(t, c.Nodes[0], 200, paged+"&token="+token)
	searchAt(t, c.Nodes[1], 400, paged+"&token="+token) // which has no thesaurus
	run := func(node int, args string) string {
		return clustertest.MustRun(t, append(strings.Fields(args), "--synonyms", "--url", c.Nodes[node].URL, clustertest.PatientFlag)...)
	}
	if out := run(0, "search fishing vessels --stem"); !strings.Contains(out, "Records: 1.") || !strings.Contains(out, "For fishing vessels, also searched: fishing vessel; F/V") {
		t.Error(out)
	}
	if out := run(0, "count deisel"); !strings.Contains(out, "Records: 4.") || !strings.Contains(out, "For deisel, also searched: diesel") {
		t.Error(out)
	}
	if out := run(1, "search deisel"); !strings.Contains(out, "Records: 1.") || !strings.Contains(out, "No synonyms") {
		t.Error(out)
	}
	if out := run(0, "export deisel --sort relevance --format ndjson"); gjson.Get(out, "..#.id").Raw != `["r0","r1","r0","r2"]` {
		t.Error(out)
	}

	c.Stop(0)
	check(t, os.WriteFile(file, []byte("a,\"b"), 0o600))
	clustertest.WantFailure(t, exitFailure, "terms.csv: parse error on line 1", "serve", "--dir", c.Folder(0))
}

func TestStemInOtherLanguagesStillRulesArchivesOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	writeReports(t, c.Nodes[0], `"title":"Dunes"`)
	writeReports(t, c.Nodes[1], `"title":"Olej na písku"`)
	writeReports(t, c.Nodes[2], `"title":"An den Küsten"`)
	c.Settle()
	for search, want := range map[string]string{"q=pisek&stem=true": "[0,0]", "q=pisek&stem=cs": "[1,1]", "q=pisek,kuste,pobrezi,erosion&stem=cs,de,en,fr": "[2,2]",
		"q=oleje+na+pisek&stem=cs": "[1,1]"} {
		if got := searchAt(t, c.Nodes[0], 200, "/search?"+search).Get("[numberReturned,coverage.eligible]").Raw; got != want {
			t.Errorf("%s gives %s, want %s", search, got, want)
		}
	}
	for stem, want := range map[string]int{`true`: 200, `"de,fr"`: 200, `["de","fr"]`: 200, `["xx"]`: 400, `[1]`: 400, `{}`: 400} {
		if status, reply := clustertest.Request(t, "POST", c.Nodes[0].URL+"/search", "", `{"q":"a","deadline_ms":10000,"stem":`+stem+"}"); status != want {
			t.Errorf("%s: %d %s", stem, status, reply)
		}
	}
	for args, want := range map[string]string{"--stem=de,fr Küste": "Records: 1.", "--stem de,fr Küste": "--stem=de,fr"} {
		r := clustertest.Run(t, append(strings.Fields("search "+args), "--url", c.Nodes[0].URL, clustertest.PatientFlag)...)
		if !strings.Contains(r.Stdout+r.Stderr, want) {
			t.Errorf("%s: %s%s", args, r.Stdout, r.Stderr)
		}
	}
	for args, want := range map[string]string{"--stem=false Küsten": "would delete 1 ", "--stem=false Küste": "0 deleted", "--stem= Küsten": "is empty",
		"Küsten &nbsp;": "title LIKE '%&amp;%'", "Küsten&amp;": "a reference such as", "Küsten R&D": "0 deleted"} {
		r := clustertest.Run(t, append(strings.Fields("delete --dry-run "+args), "--url", c.Nodes[2].URL, "--token", c.Nodes[2].Token)...)
		if !strings.Contains(r.Stdout+r.Stderr, want) {
			t.Errorf("delete %s: %s%s", args, r.Stdout, r.Stderr)
		}
	}
}
