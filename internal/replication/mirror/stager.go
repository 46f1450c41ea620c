package mirror

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
)

// Stager puts the segment of a large write on both machines, before its entry is made. It is safe for concurrent use.
//
// A file is named by its epoch and a number, and not by its digest, since a write that is tried again has the same digest.
//
//	stageFile:  | epoch uvarint | number uvarint | the segment |    The reply is its digest.
//	giveUpFile: | epoch uvarint | number uvarint |
type Stager struct {
	errands    *Errands
	store      func() *store.Store
	background func(func())

	mu      sync.Mutex
	last    uint64
	givenUp []stagedName   // those that the other machine may not have heard of
	taken   []*takenStaged // the latest
}

type stagedName struct{ epoch, number uint64 }

func (n stagedName) bytes() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, n.epoch), n.number)
}

// takenStaged is a file from the other machine. The lock is held while it is stored.
type takenStaged struct {
	stagedName
	mu      sync.Mutex
	file    store.Staged
	givenUp bool
}

// remembered bounds a Stager's lists. A file that is forgotten stays until the next epoch.
const remembered = 256

// NewStager serves the other machine's requests too. Current returns this machine's store, or nil while that is closed.
// Background, unless it is nil, starts a function on another goroutine.
func NewStager(errands *Errands, current func() *store.Store, background func(func())) *Stager {
	s := &Stager{errands: errands, store: current, background: background}
	if background == nil {
		s.background = func(do func()) { do() }
	}
	errands.Handle(stageFile, s.take)
	errands.Handle(giveUpFile, s.drop)
	return s
}

// Staging is one segment on its way to the other machine.
type Staging struct {
	stager *Stager
	name   stagedName

	mu   sync.Mutex
	done bool
	err  error
}

// Stage sends the segment of a batch that has one. It waits for the disk. Wake is called once there is an Outcome, and must not block.
func (s *Stager) Stage(b *store.Batch, epoch uint64, wake func()) *Staging {
	s.mu.Lock()
	s.last++
	t := &Staging{stager: s, name: stagedName{epoch, s.last}}
	s.mu.Unlock()
	want, _ := b.Staged()
	finish := func(digest []byte, err error) {
		if err == nil && !slices.Equal(digest, want.Digest[:]) {
			err = errors.New("the other machine's copy differs")
		}
		t.mu.Lock()
		t.done, t.err = true, err
		t.mu.Unlock()
		wake()
	}
	s.sendGivenUp()
	if content, err := b.Stage(epoch); err != nil {
		finish(nil, err)
	} else {
		s.errands.Call(stageFile, finish, t.name.bytes(), content)
	}
	return t
}

// Outcome reports whether the wait is over. With no error, both machines have synced and checked the file.
func (t *Staging) Outcome() (done bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.done, t.err
}

// GiveUp has the other machine remove the file. The batch must never have become an entry.
func (t *Staging) GiveUp() {
	if _, err := t.Outcome(); !errors.Is(err, ErrUnlinked) {
		t.stager.noteGivenUp(t.name)
		t.stager.sendGivenUp()
	}
}

func (s *Stager) noteGivenUp(name stagedName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.givenUp = append(s.givenUp[max(len(s.givenUp)-remembered, 0):], name)
}

func (s *Stager) sendGivenUp() {
	s.mu.Lock()
	names := s.givenUp
	s.givenUp = nil
	s.mu.Unlock()
	for _, name := range names {
		s.errands.Call(giveUpFile, func(_ []byte, err error) {
			if err != nil {
				s.noteGivenUp(name)
			}
		}, name.bytes())
	}
}

func (s *Stager) take(body []byte, reply func([]byte, error)) {
	r := wire.NewReader(body)
	t, to := &takenStaged{stagedName: stagedName{r.Uvarint(), r.Uvarint()}}, s.store()
	if to == nil {
		reply(nil, errors.New("the archive's other machine is being refilled"))
		return
	}
	s.mu.Lock()
	s.taken = append(s.taken[max(len(s.taken)-remembered, 0):], t)
	s.mu.Unlock()
	s.background(func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		err := errors.New("it was given up")
		if !t.givenUp {
			t.file, err = to.TakeStaged(t.epoch, r.Take(r.Len()))
		}
		if err != nil {
			err = fmt.Errorf("the archive's other machine did not store the records: %w", err)
		}
		reply(t.file.Digest[:], err)
	})
}

func (s *Stager) drop(body []byte, reply func([]byte, error)) {
	defer reply(nil, nil)
	r := wire.NewReader(body)
	name, from := stagedName{r.Uvarint(), r.Uvarint()}, s.store()
	s.mu.Lock()
	at := slices.IndexFunc(s.taken, func(t *takenStaged) bool { return t.stagedName == name })
	taken := s.taken
	s.mu.Unlock()
	if at < 0 || from == nil {
		return
	}
	s.background(func() {
		t := taken[at]
		t.mu.Lock()
		defer t.mu.Unlock()
		if !t.givenUp {
			from.GiveUpStaged(t.epoch, t.file)
		}
		t.givenUp = true
	})
}
