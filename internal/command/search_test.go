package command

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestSearchExplainAndStatus(t *testing.T) {
	places := filepath.Join(t.TempDir(), "places.geojson")
	bay := `{"type":"Feature","properties":{"name":"Test Bay"},"geometry":{"type":"Polygon","coordinates":[[[0,0],[2,0],[2,2],[0,0]]]}}`
	if err := os.WriteFile(places, []byte(bay), 0o600); err != nil {
		t.Fatal(err)
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Adjust: func(_ int, s *config.Settings) { s.Places = places }})
	c.Up()
	for i, r := range [][4]string{
		{"old", "1,1", "2021", "erosion of the bluff"},
		{"new", "1,1", "2022", `Bluff \u001b[2J\u009b1m\u202e\nerosion`},
		{"far", "90,1", "2022", "bluff erosion"},
	} {
		line := `{"type":"Feature","id":"` + r[0] + `","geometry":{"type":"Point","coordinates":[` + r[1] +
			`]},"properties":{"datetime":"` + r[2] + `-12-31T12:00:00Z","title":"` + r[3] + `"}}`
		clustertest.Write(t, c.Nodes[i], []byte(line))
	}
	run := func(args ...string) clustertest.Result {
		return clustertest.Run(t, append(args, "--url", c.Nodes[0].URL)...)
	}
	expect := func(code int, want string, args ...string) string {
		t.Helper()
		r := run(args...)
		if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, want) || strings.ContainsAny(r.Stdout, "\x1b\u009b\u202e") {
			t.Errorf("%v: want %q and exit code %d, got %d:\n%s%s", args, want, code, r.Code, r.Stdout, r.Stderr)
		}
		return r.Stdout
	}
	c.Settle()

	search := []string{"search", "erosion", "bluff", "--place", "test bay", "--deadline", "10s"}
	if out := expect(0, "Records: 1.\nComplete: 3 members", append(search, "--since", "2022", "--until", "2022")...); !strings.Contains(out, "a0001    new") {
		t.Error(out)
	}
	if out := expect(0, `"numberMatched":2`, append(search, "--json", "--count")...); !json.Valid([]byte(out)) {
		t.Error(out)
	}
	expect(0, "a0002: ruled out by area", "explain", "a0002", "--place", "test bay", clustertest.PatientFlag)
	expect(0, "a0000 is ready", "status")
	expect(exitFailure, "Test Bay", "search", "--place", "bay")
	expect(0, `No member is named "a001"`, "search", "--archive", "a0001,a001", "--deadline", "10s")
	expect(exitUsage, "parenthesis", "search", "(a")

	c.Kill(1)
	expect(exitPartial, "missing: a0001", search...)
	expect(0, "Records: 1.\nComplete", append(search, "--exclude-archive", "a0001")...)
	expect(exitFailure, "REFUSED", append(search, "--min-coverage", "1")...)
}
