package sourcetest

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/model/sources"
	"tidewater/internal/testing/clustertest"
)

// These are expected to fail, as the README says. Each ends in an error once its bug no longer shows.

func TestKnownIDOfARefusedRecordThatOutlastsAPurge(t *testing.T) {
	t.Parallel()
	boat, shore := start(t), start(t)
	nest := strings.Replace(feature, "r#", "eagles-nest", 1)
	shore.put(nest)
	boat.put(strings.Replace(nest, "Tern", "Gull", 1))
	boat.forward(shore, 1, "was not taken")
	boat.expect(0, "", "delete", "--id", "eagles-nest")
	boat.Stop(0)
	clustertest.MustRun(t, "purge", "--dir", boat.Folder(0), "--give-up-deletes")
	note, err := os.ReadFile(filepath.Join(boat.Folder(0), "forwarded-to-"+shore.Nodes[0].Archive))
	if check(t, err); !strings.Contains(string(note), "eagles-nest") {
		t.Error("this known bug no longer shows: make it an ordinary test")
	}
}

func TestKnownSyncThatUndoesAnotherMachinesLaterImport(t *testing.T) {
	t.Parallel()
	a := start(t)
	rows := numbered(feature, 0, 9)
	a.load(0, "", "--source", "log", a.file("log", rows))
	older := a.file("older", rows)
	newer := strings.Replace(numbered(feature, 8, 9), `"Tern"`, `"Gull","tidewater:source":"log"`, 1)
	overtake := sync.OnceFunc(func() {
		if did, err := a.node.Import(t.Context(), a.Nodes[0].Archive, []byte(newer), sources.Access{}, sources.Intent{}); did.Replaced != 1 {
			t.Errorf("the newer import did %+v: %v", did, err)
		}
	})
	a.behind(func(body string) bool {
		if strings.Contains(body, `"r8"`) && strings.Contains(body, "Tern") {
			overtake()
		}
		return true
	}).load(0, "1 replaced", "--source", "log", "--sync", older)
	if a.records("log")["r8"].Get("properties.title").Str != "Tern" {
		t.Error("this known bug no longer shows: make it an ordinary test")
	}
}
