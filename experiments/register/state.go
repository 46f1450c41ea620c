package main

import (
	"hash/maphash"
	"slices"
	"unsafe"
)

// Folders 0 to 2 have a process each: those of the two machines, and a clone of either. The witnesses follow.
const (
	machineA = iota
	machineB
	clone
	firstWitness

	maxWitnesses = 7 // six, and one to replace another
	maxEpoch     = 5
)

// folder is one disk, with all that the processes know of it, so that witnesses can be sorted.
type folder struct {
	namedBy set // the setups that name this witness
	conduct conduct

	promised uint8
	tail     tail
	floor    uint8 // a witness has no bodies up to here
	abstains bool  // a witness that has started, and has not caught up
	old      bool  // it has gone back, and has not healed

	// These are sets of processes.
	replied set // have its reply to their claim or append
	voted   set // of those, have one that it gave while it did not abstain
	earlier set // of those, have one that it gave before its start
	echoed  set // have its reply to their poll
	sure    set // of those, have one that it gave while it did not abstain
	polled  set // began their poll after they knew of its start

	lease
}

// conduct is how a folder departs from the rules for all of a run.
type conduct uint8

const (
	honest  conduct = iota
	lying           // it agrees to everything, stores nothing and lists no lease
	twinned         // a copy of it runs, which abstains, and answers as if it knew nothing
	off             // it takes no step
	unsure          // it cannot show that no copy of it runs, and so never stops abstaining
)

// lease is what a witness and the reader know of one lease, and who waits for it.
type lease struct {
	grant    grant     // at the reader
	listed   leaseKind // at the witness
	ledIn    uint8     // the epoch that the reader led when it asked, if it parks reads
	searched leaseKind // the search on its way began under it

	// These are sets of leaders. The first two are of the current append, and the others last for an epoch.
	waits, drains       set // its receipt listed a lease that has not run out; one under which a search may be on its way
	fences, fenceDrains set // the same for its promise
	// young says that the first part of a leader's lease lasts. A leader that adopts its log waits only for that, in waitsYoung
	// for a receipt and in spared for a promise.
	young              bool
	waitsYoung, spared set
}

type leaseKind uint8

const (
	noLease leaseKind = iota
	plainLease
	holderLease // asked for by a first machine that led, while the witness had promised nothing higher
	anyLease    // stands for all that the witness cannot know of
)

// grant is a witness's reply to the reader.
type grant struct {
	kind    leaseKind
	voted   bool
	counted bool
	owed    tail // the reader counts it once it holds this
}

type role uint8

const (
	following role = iota
	claiming
	leading
)

// process is what a restart loses.
type process struct {
	role      role
	epoch     uint8
	shown     uint8 // how much of its log it knows to be shown
	settled   bool  // a leader that has shown the log that it adopted
	best      tail  // of the replies to its claim
	bestFloor uint8
	late      bool  // its claim began after that epoch or a higher one was won
	source    uint8 // the epoch of the log that it adopted, until it adds to that
	reached   bool  // the reader's process has given a receipt for its whole log
	poll      uint8 // 1 + how much had been shown anywhere when its poll began
	pollReads bool  // that poll may answer a read
}

// reign stands for every message that an epoch's leader has sent. Each can arrive at any later time, or never, or twice.
type reign struct {
	won   bool
	log   log
	base  uint8 // the length adopted
	shown uint8
	floor uint8
}

// search is the one that may be on its way to a client.
type search struct {
	on, orphaned bool // orphaned: its process has ended
	saw          uint8
}

// state has only fields of one byte, so that it has no padding and can be hashed as it lies.
type state struct {
	folders  [firstWitness + maxWitnesses]folder
	procs    [firstWitness]process
	reigns   [maxEpoch + 1]reign
	entries  [maxEntries + 1]entry // by id
	made     uint8                 // entries so far
	original uint8                 // the machine of which there is a clone, or clone for none
	reader   uint8                 // the process that takes leases. One is enough, since the others' leases only disable steps
	claimed  set                   // the epochs tried
	seen     log                   // the most that a client has been shown or had acknowledged
	search   search
}

// machine returns whose key a process has, or clone if there is no such process.
func (s *state) machine(p int) int {
	if p == clone {
		return int(s.original)
	}
	return p
}

// held is what a process has in memory. A leader's own sync may lag.
func (s *state) held(p int) tail {
	if q := &s.procs[p]; q.role == leading {
		return tail{q.epoch, s.reigns[q.epoch].log}
	}
	return s.folders[p].tail
}

// done reports whether a leader has shown its whole log.
func (s *state) done(p int) bool {
	return s.procs[p].settled && s.procs[p].shown == s.held(p).log.len()
}

// isNewest reports whether a tail is the whole log of the highest epoch that was won.
func (s *state) isNewest(t tail) bool {
	return t.log == s.reigns[t.epoch].log && !slices.ContainsFunc(s.reigns[t.epoch+1:], func(later reign) bool { return later.won })
}

// see notes that a client has seen a log, and reports whether that agrees with all that was seen before.
func (s *state) see(l log) bool {
	if l.holds(s.seen) {
		s.seen = l
	}
	return s.seen.holds(l)
}

func bytesOf[T any](p *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

var hashSeed = maphash.MakeSeed()

// fingerprint is the same for states that differ only in the order of the witnesses. It is never 0.
func (c *config) fingerprint(s *state) uint64 {
	t := *s
	w := c.witnessesOf(&t)
	for i := 1; i < len(w); i++ {
		for j := i; j > 0 && string(bytesOf(&w[j])) < string(bytesOf(&w[j-1])); j-- {
			w[j], w[j-1] = w[j-1], w[j]
		}
	}
	return max(maphash.Bytes(hashSeed, bytesOf(&t)), 1)
}

func (c *config) foldersOf(s *state) []folder   { return s.folders[:firstWitness+c.witnesses] }
func (c *config) witnessesOf(s *state) []folder { return c.foldersOf(s)[firstWitness:] }

// starts has a state for each fault that lasts a whole run, and each process that may read. Machine A leads epoch 1. A clone is
// there from the start, and empty: it need not step until later, and late appends can give it any log that its original has had.
func (c *config) starts() (all []state) {
	s := c.start()
	kinds := []state{s}
	for _, original := range []int{machineA, machineB} {
		if t := s; c.clones.has(original) && c.uses(original) {
			t.original = uint8(original)
			kinds = append(kinds, t)
		}
	}
	if c.twin {
		t := s
		t.folders[firstWitness].conduct = twinned
		kinds = append(kinds, t)
	}
	for _, t := range kinds {
		for p := range t.procs {
			reads := p == machineA && !c.onlyReader[machineB] || c.leases && p == machineB && !c.onlyReader[machineA] || c.leases && c.onlyReader == [clone]bool{}
			if t.reader = uint8(p); reads && c.runs(&t, p) && c.faults(&t) <= c.budget {
				all = append(all, t)
			}
		}
	}
	return all
}

func (c *config) start() state {
	s := state{original: clone}
	s.claimed.add(1)
	s.reigns[1].won, s.procs[machineA] = true, process{role: leading, epoch: 1, settled: true}
	for v := range c.foldersOf(&s) {
		f := &s.folders[v]
		for i, setup := range c.setups {
			if v >= firstWitness && setup.witnesses.has(v-firstWitness) {
				f.namedBy.add(i)
			}
		}
		if f.namedBy.has(0) || v < clone && c.setups[0].rank(v) >= 0 {
			f.promised, f.tail = 1, tail{epoch: 1}
		}
	}
	if f := &s.folders[firstWitness]; c.liar {
		*f = folder{namedBy: f.namedBy, conduct: lying}
	}
	return s
}

// runs reports whether folder p is one of the archive's own, with a process.
func (c *config) runs(s *state, p int) bool {
	return p < firstWitness && c.uses(s.machine(p)) && s.folders[p].conduct != off
}

// takesPart reports whether a folder takes steps. A liar needs none: every quorum counts it.
func (c *config) takesPart(s *state, v int) bool {
	conduct := s.folders[v].conduct
	return c.runs(s, v) || v >= firstWitness && conduct != off && conduct != lying
}
