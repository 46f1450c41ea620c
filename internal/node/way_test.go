package node

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/node/core"
	"tidewater/internal/transport/admission"
)

type lagging struct{ mesh }

func (lagging) Lag() time.Duration { return time.Second }

// Time here passes only by work, so the test counts pieces of work and does not depend on the machine's speed.
func TestARequestInItsSocketGoesBeforeTheWorkThatWaits(t *testing.T) {
	const pieces, sentAt, most = 500, 10, 50
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	line, err := cpu.NewLine()
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	socket, client, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	defer client.Close()
	var done atomic.Int64
	n := &front{plans: &core.Planning{Admission: admission.New(0, func() int { return 1 })}, mesh: lagging{}, host: &host{
		line: line, givingWay: make(chan struct{}, 1),
		share: &cpu.Share{Used: func() time.Duration { return 0 }},
		clock: func() clock.Instant { return clock.Instant{Mono: time.Duration(done.Load()) * time.Millisecond} },
	}}
	var all sync.WaitGroup
	var sent, read int64
	all.Go(func() {
		_, err = socket.Read(make([]byte, 1))
		read = done.Load()
	})
	time.Sleep(10 * time.Millisecond) // until that waits for its socket
	for range pieces {
		all.Go(func() {
			if n.giveWay(); done.Add(1) == sentAt {
				_ = client.Close()
				sent = done.Load()
			}
		})
	}
	if all.Wait(); !errors.Is(err, io.EOF) || read-sent > most {
		t.Errorf("the request was read after %d pieces of other work: %v", read-sent, err)
	}
}

func TestANodeThatItsOwnWorkKeepsBusyMakesNoAskWait(t *testing.T) {
	for used, want := range map[time.Duration]bool{100 * time.Millisecond: true, 900 * time.Millisecond: false} {
		n := &front{plans: &core.Planning{Admission: admission.New(0, func() int { return 1 })}, mesh: lagging{}, host: &host{

			share: &cpu.Share{Used: func() time.Duration { return used }}, clock: func() clock.Instant { return clock.Instant{Mono: time.Second} },
		}}
		if _, must := n.mustGiveWay(); must != want {
			t.Errorf("with %v of CPU in a second, giving way is %v", used, must)
		}
	}
}

type crowded struct{ mesh }

func (crowded) Lag() time.Duration { return 100 * time.Millisecond }

// A reader that gave way would hold up the answers that searches wait for, and its lag would raise the price.
func TestACrowdedNodeReadsMessagesWhileOtherWorkGivesWay(t *testing.T) {
	inAlliance(t, 1, func(t *testing.T, a *alliance) {
		running := a.machines[0].node()
		n := &Node{member: running.member, front: front{plans: running.plans, mesh: crowded{}, chain: running.chain, host: &host{
			givingWay: make(chan struct{}), // never free
			share:     &cpu.Share{Used: func() time.Duration { return 0 }}, clock: running.clock, meters: running.meters, noisy: running.noisy,
		}}}
		if _, must := n.mustGiveWay(); !must {
			t.Fatal("other work does not give way")
		}
		for _, kind := range []wire.Kind{wire.Ask, wire.Answer, wire.Witness, wire.Gossip} {
			read := make(chan struct{})
			go func() {
				n.receive(wire.ReturnAddress{}, kind, nil)
				close(read)
			}()
			if !wait(t.Context(), read, time.Minute) {
				t.Fatalf("a message of kind %d waits", kind)
			}
		}
	})
}
