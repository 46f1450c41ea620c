package api

import (
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/node/port"
	"tidewater/internal/storage/store"
)

func TestAStoppingNodeWaitsForRequestsThatGetSomewhereAndNoOthers(t *testing.T) {
	t.Parallel()
	const patience = time.Second
	f, body := start(t), feature(1)
	f.beforeWrite = func([]store.Op) { time.Sleep(patience * 3 / 2) }
	srv := unstarted(t, f.handler(), memory.NewBudget(transitBudget))
	b := srv.Listener.(*port.Listener)
	srv.Start()
	f.url = srv.URL
	steady, stalled := f.begin(bulk, "Expect: 100-continue\r\n"+sized(body)), f.begin(bulk, "Expect: 100-continue\r\n"+sized(body))
	defer stalled.Close()
	f.status(steady)
	f.status(stalled)
	stopped := make(chan error)
	go func() {
		err := b.Drain(t.Context(), srv.Config, patience)
		_ = srv.Config.Close()
		stopped <- err
	}()
	for i := range len(body) {
		time.Sleep(patience * 3 / 2 / time.Duration(len(body)))
		f.transmit(steady, body[i:i+1])
	}
	if status, err := f.status(steady), <-stopped; status != 200 || err == nil {
		t.Errorf("the steady upload got %d, and the stop gave %v", status, err)
	}
}
