package mirror

import (
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/transport/ask"
)

// No lease covers these searches if the witnesses list none, or the process has only reopened its store.
func TestADeleteWaitsForSearchesFromBeforeTheMirrorOpenedItsStore(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		data, cfg := vfs.NewMem(), p.config(vfs.NewMem())
		cfg.named = true
		p.startMirror(data)
		n, err := p.tryNode(cfg)
		must(t, err)
		held := func() time.Duration {
			must(t, await(func() error { return n.put("a", "one") }))
			must(t, n.apply("a", ""))
			woken := newWaker()
			for ticket := n.leader.Ship([]string{"a"}); ; <-woken {
				if receipt := ticket.Receipt(woken.wake); receipt != nil {
					must(t, receipt.Err)
					return receipt.Held
				}
			}
		}

		time.Sleep(time.Minute)
		if wait := held() - p.clock().Mono; wait > 0 {
			t.Errorf("long after the mirror's start, a delete waits %v", wait)
		}
		lastSearchEnds := p.clock().Mono + ask.MaxDeadline + ask.Hold
		p.startMirror(data)
		if early := lastSearchEnds - held(); early > 0 {
			t.Errorf("after the mirror's restart, a delete is let go %v early", early)
		}
	})
}
