package sourcetest

import (
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestAnExportTakesThePasswordOfItsURLForAToken(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	members := startMembers(t, 3)
	a, other := members[0], members[1]
	a.put(numbered(dated, 1000, 2200))
	signed := func(at *archive) string { return strings.Replace(at.node.URL, "//", "//me:"+at.node.Token+"@", 1) }
	want := func(code int, says string, flags ...string) {
		t.Helper()
		if got, out := a.runPlain(append([]string{"export", "-o", "all.geojson"}, flags...)...); got != code || !strings.Contains(out, says) {
			t.Fatalf("want %q and exit code %d, got %d: %s", says, code, got, out)
		}
	}
	want(1, "one archive's machines", "--url", signed(a)+","+signed(other))
	want(1, "--resume", "--retry-for", "1s", "--url", signed(a.behind(func(body string) bool { return !isLaterPage(body) })))
	want(1, "having a token", "--resume", "--url", a.node.URL)
	want(1, "another member", "--resume", "--url", signed(other))
	want(0, "1200 records", "--resume", "--url", a.node.URL, "--token", a.node.Token)
}
