package server

import (
	"io"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// turnTaken is a signal at whose first wait something happens.
type turnTaken struct {
	shelf.Signal
	meanwhile func()
}

func (s turnTaken) Wait(time.Duration) bool { s.meanwhile(); return true }

func TestEntriesThatGoWhileASliceAwaitsItsTurnAreDerivedAgain(t *testing.T) {
	data := vfs.NewMem()
	s := &Server{cfg: Config{Data: data, Host: shelf.Isolated(), Cores: 1, Memory: 1 << 30}, files: map[layout.Name]*file{}}
	err := Offer(data, "load.1", func(w io.Writer) error {
		return index.Build(w, 1, func(int) []byte {
			return []byte(`{"type":"Feature","id":"o","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`)
		}, nil)
	})
	offers, _, _ := Offers(data)
	if err != nil || s.scan(true) != nil {
		t.Fatal(err)
	}
	m := &maker{server: s}
	m.working.Store(1)
	m.turnEnded = turnTaken{s.cfg.Host.NewSignal(), func() {
		m.working.Store(0)
		if err := offers[0].RemoveByproducts(); err != nil {
			t.Error(err)
		}
	}}
	if run, _, err := m.slice([]layout.Name{offers[0].Digest.Name()}, 0, true, func() bool { return false }); err != nil || run.Records() != 1 {
		t.Errorf("the slice failed: %v", err)
	}
}
