package api

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/base/bug"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// buggy is a node that panics whenever it is asked to read.
type buggy struct{ *fakeNode }

func (buggy) Search(context.Context, planner.Request) planner.Result { panic("in a search") }
func (buggy) Snapshot() (*store.Snapshot, error)                     { panic("in a plan") }

type lockedLog struct {
	sync.Mutex
	text bytes.Buffer
}

func (l *lockedLog) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(p)
}

func TestAPanicCostsOnlyItsRequestAndIsLoggedAsABug(t *testing.T) {
	f, log := start(t), new(lockedLog)
	f.pause(Handler(f.cfg, buggy{f.fakeNode}, slog.New(slog.NewTextHandler(log, nil))))()
	f.call(200, bulk, feature(1))
	f.call(500, "GET /search", "")
	f.call(500, "PATCH"+items+"/r1", "{}")
	f.call(204, "DELETE"+items+"/r1", "") // the record's turn and its permit were given back
	log.Lock()
	defer log.Unlock()
	for _, want := range []string{"level=ERROR", bug.ErrPanic.Error() + ": in a search", "panic_test.go"} {
		if !strings.Contains(log.text.String(), want) {
			t.Errorf("the log lacks %q:\n%s", want, &log.text)
		}
	}
}
