package sim

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/storage/index"
	"tidewater/internal/testing/mutate"
)

// Every kind of message that members and mirrors send each other is damaged now and then, in a running alliance.
// Nothing is promised of the answers when all members are faulty, but no decoder or handler may panic.
func TestDamagedMessagesCrashNobody(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			w := NewMirrored(seed, 5, func(i int) bool { return i < 2 })
			machines := append([]*Node{w.Nodes[0].Mirror, w.Nodes[1].Mirror}, w.Nodes...)
			for _, n := range machines {
				n.Start()
			}
			if !w.AwaitReady(15 * time.Second) {
				t.Fatal(w.unready(), w.Err())
			}
			random, damaged := rand.New(rand.NewPCG(seed, 1)), 0
			w.Unjudged, w.garble = true, func(body []byte) []byte {
				if random.IntN(6) > 0 {
					return body
				}
				damaged++
				return mutate.Of(random, body)
			}
			c := newClients(w)
			for range 300 {
				switch n := pick(w, w.Nodes); {
				case w.chance(0.04):
					pick(w, machines).Kill()
				case w.chance(0.1):
					for _, m := range machines {
						m.Start()
					}
				case w.chance(0.3):
					c.write(n)
				default:
					c.search(pick(w, w.Nodes), n)
				}
				for end := w.now + w.upTo(400*time.Millisecond); w.now < end; w.violation = nil {
					if w.Advance(end - w.now); errors.Is(w.Err(), bug.ErrPanic) || errors.Is(w.Err(), index.ErrInternal) {
						t.Fatal(w.Err())
					}
				}
			}
			if damaged < 100 {
				t.Errorf("only %d messages were damaged", damaged)
			}
		})
	}
}
