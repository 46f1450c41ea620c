package manifest_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

func bottomOf(p *manifest.Publisher) (name tier.Name) {
	if held := p.Held(7, 0); len(held) > 0 {
		name = held[len(held)-1].Layers[0].Name
	}
	return name
}

// TestNoMatchIsEliminatedAcrossTakeOvers is TestNoMatchIsEliminated for two machines that copy each other's tiers over a bad link, and take turns.
func TestNoMatchIsEliminatedAcrossTakeOvers(t *testing.T) {
	t.Cleanup(manifest.Shrink())
	var shared atomic.Int64
	t.Cleanup(func() {
		if shared.Load() < 20 {
			t.Errorf("only %d take-overs were with shared tiers", shared.Load())
		}
	})
	for seed := range max(*seeds/2, 16) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, uint64(1000+seed))
			h.cfg.AskPartner = func(request []byte, done func([]byte, error)) {
				if h.d.IntN(40) == 0 {
					done(nil, errors.New("lost"))
				} else {
					done(h.Share(request))
				}
			}
			other := h.cfg
			other.FS = racingDisk{vfs.NewMem(), h.meanwhile}
			h.restart()
			var leader *manifest.Publisher
			for range 400 {
				if leader != h.Publisher { // both start again, perhaps beside another store
					h.follower, leader, h.Publisher = nil, h.Publisher, nil
					h.follower, h.Publisher = manifest.OpenPublisher(other, h.now), leader
				}
				for range h.d.IntN(8) {
					if _, err := h.follower.Maintain(h.now); err != nil {
						t.Fatal(err)
					}
				}
				if h.d.IntN(25) == 0 {
					if name := bottomOf(leader); name == bottomOf(h.follower) && name != (tier.Name{}) {
						shared.Add(1)
					}
					h.Halt()
					h.Publisher, h.follower, leader, h.cfg, other = h.follower, leader, h.follower, other, h.cfg
					h.incarnation++
					h.Start(h.incarnation)
				}
				h.step()
				h.check()
			}
		})
	}
}

// pair is two machines with the same 20,000 records, of which each has made its own tier.
type pair struct {
	leader, follower *owner
	tamper           func(reply []byte)
	copied           int // bytes
}

func newPair() *pair {
	p := &pair{leader: newOwner(), tamper: func([]byte) {}}
	p.leader.write(notes("old", 20_000))
	p.leader.settle()
	f := &owner{store: p.leader.store.Clone(), now: p.leader.now}
	f.cfg = f.store.Config(7, testKey)
	f.cfg.AskPartner = func(request []byte, done func([]byte, error)) {
		reply, err := p.leader.Share(request)
		p.copied += len(reply)
		p.tamper(reply)
		done(reply, err)
	}
	f.Publisher, p.follower = manifest.OpenPublisher(f.cfg, f.now), f
	return p
}

func (p *pair) alike() bool { return bottomOf(p.leader.Publisher) == bottomOf(p.follower.Publisher) }

func TestKeepersAlreadyHoldNearlyAllThatANewLeaderNames(t *testing.T) {
	p := newPair()
	p.follower.settle()
	for i := range 10 {
		records := notes(fmt.Sprint("new", i, "x"), 20)
		p.leader.write(records)
		p.follower.write(records)
	}
	keeper := kept{}.fetch(p.leader.settle(), p.leader)
	_, before := keeper.sent()
	copied := p.copied
	p.follower.Publisher = manifest.OpenPublisher(p.follower.cfg, p.follower.now)
	if p.follower.run(time.Minute); p.copied > copied+1000 {
		t.Errorf("after a restart the follower copied %d more bytes", p.copied-copied)
	}
	p.follower.Start(2)
	m := p.follower.settle()
	if _, after := keeper.fetch(m, p.follower).sent(); after-before > before/20 {
		t.Errorf("keepers held %d bytes, and fetched %d more", before, after-before)
	}
	for word, absent := range map[string]bool{"old7": false, "new3x4": false, "neither": true} {
		if ruledOut(t, wordQuery(word), m, keeper) != absent {
			t.Errorf("%s is ruled out: %v", word, !absent)
		}
	}
}

func TestAFollowerLeavesTheFoldOfASharedTierToTheLeader(t *testing.T) {
	p := newPair()
	p.follower.settle()
	p.follower.write(notes("new", 25_000))
	if p.follower.run(time.Minute); !p.alike() || p.follower.JudgeSelf(prunerOf(wordQuery("new9"))).RuledOut() {
		t.Error("the follower has folded the shared tier, or lacks a word")
	}
}

func TestTiersAreNotCopiedToAStoreThatTheyDoNotSuit(t *testing.T) {
	for name, diverge := range map[string]func(*pair){
		"of another history": func(p *pair) {
			p.follower.write(notes("own", 1))
			p.leader.write(notes("new", 25_000))
			p.leader.settle()
		},
		"purged": func(p *pair) {
			p.follower.write(nil, "old7")
			p.follower.store.Purge()
		},
	} {
		p := newPair()
		diverge(p)
		if p.follower.run(time.Minute); p.alike() {
			t.Errorf("a store that is %s took them", name)
		}
	}
}

func TestADamagedCopyIsRemovedAndMadeAgainLater(t *testing.T) {
	p := newPair()
	files := len(must(p.follower.cfg.FS.List(".")))
	p.tamper = func(reply []byte) {
		if len(reply) > 10_000 {
			reply[9000]++
		}
	}
	var err error
	for f := p.follower; err == nil && f.now.Mono < time.Hour; f.now = f.now.Add(100 * time.Millisecond) {
		_, err = f.Maintain(f.now)
	}
	if !errors.Is(err, tier.ErrDamaged) || p.alike() || len(must(p.follower.cfg.FS.List("."))) != files {
		t.Fatalf("the copy ended with %v, and left %v", err, must(p.follower.cfg.FS.List(".")))
	}
	p.tamper = func([]byte) {}
	if p.follower.run(11 * time.Minute); !p.alike() {
		t.Error("it was not made again")
	}
}
