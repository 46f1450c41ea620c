package sourcetest

import (
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func (a *archive) forward(shore *archive, code int, says string, flags ...string) (source string) {
	a.t.Helper()
	r := clustertest.Run(a.t, append([]string{"forward", "--dir", a.Folder(0), "--to", shore.node.URL, "--token", shore.node.Token}, flags...)...)
	if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, says) {
		a.t.Fatalf("want %q and exit code %d, got %+v", says, code, r)
	}
	_, source, _ = strings.Cut(r.Stdout, "as the source ")
	return strings.TrimSuffix(source, ".\n")
}

func TestABoatThatClearsItsCopyLeavesTheShoresRecords(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	for _, a := range []*archive{boat, shore} {
		_, err := a.node.Bulk(t.Context(), a.Nodes[0].Archive, []byte(numbered(feature, 0, 5)))
		check(t, err)
	}
	boat.forward(shore, 0, "")
	boat.run("delete", "--all")
	boat.holds("", 0)
	boat.forward(shore, 0, "")
	shore.holds("", 5)
}

func TestABoatWithANewKeyIsToldOfItsEarlierRecords(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	old, rebuilt, shore := start(t), start(t), start(t)
	for _, a := range []*archive{old, rebuilt} {
		a.load(0, "3 added", a.file("log", numbered(feature, 0, 3)))
	}
	earlier := old.forward(shore, 0, "3 records")
	source := rebuilt.forward(shore, 1, "earlier key")
	rebuilt.run("delete", "--id", "r0")
	rebuilt.forward(shore, 1, "and 0 deletes")

	shore.run("delete", "--id", "r0")
	shore.run("export", "--archive", shore.Nodes[0].Archive, "--where", `"tidewater:source" = '`+earlier+`'`, "-o", "old.ndjson")
	shore.load(0, "2 unchanged", "--replace", "--source", source, "old.ndjson")
	rebuilt.run("delete", "--id", "r1")
	rebuilt.forward(shore, 0, "")
	shore.holds("", 1)
}
