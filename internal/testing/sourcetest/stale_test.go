package sourcetest

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestAFollowedSourceLoadsNoReadThatAnImportHasOvertaken(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := newArchive(t), newSite(t, "")
	reading, goOn := make(chan struct{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(goOn) })
	defer release()
	hold := sync.OnceFunc(func() {
		close(reading)
		<-goOn
	})
	older, newer := table(0, 20), table(1, 20)
	s.set(func(w http.ResponseWriter, _ *http.Request) {
		hold()
		_, _ = io.WriteString(w, older)
		older = newer
	})
	a.set("[[source]]\nname = 'log'\nevery = '1h'\nurl = %q", s.url)
	a.Up()
	<-reading
	a.load(0, "19 added", "--source", "log", "--sync", a.file("log", newer))
	release()
	a.await(19, "another import")
}

func TestAnOvertakenSyncBringsNoDeletedRowBack(t *testing.T) {
	t.Parallel()
	a := start(t)
	older, newer := a.file("older", table(0, 20)), a.file("newer", table(1, 20))
	a.load(0, "20 added", "--source", "log", older)
	overtake := sync.OnceFunc(func() { a.run("import", "--source", "log", "--sync", "--whole", newer) })
	a.behind(func(body string) bool {
		if strings.Contains(body, "ids_only") {
			overtake()
		}
		return true
	}).load(1, "another import", "--source", "log", "--sync", older)
	if held := a.records("log"); len(held) != 19 {
		t.Errorf("the source has %d records", len(held))
	}
}
