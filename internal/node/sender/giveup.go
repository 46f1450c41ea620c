package sender

import (
	"errors"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
)

// Noted is the changes that a folder's notes named at one time, by receiver.
type Noted map[string][]change

// ReadNoted passes over a note that cannot be read, which no sender uses.
func ReadNoted(dir vfs.FS) (Noted, error) {
	cursors, err := Cursors(dir)
	noted := Noted{}
	for name := range cursors {
		receiver := strings.TrimPrefix(name, statePrefix)
		if s, err := loadState(dir, receiver); err == nil {
			noted[receiver] = slices.Concat(s.Unsent, s.Refused, s.Leaving, s.Queued.Deletes)
		}
	}
	return noted, err
}

// IDs returns those of the changes, each once.
func (n Noted) IDs() (ids []string) {
	for _, changes := range n {
		for _, c := range changes {
			if c.ETag != void.ETag {
				ids = append(ids, c.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// void is a write of no record, which is never sent. It keeps a batch open that may not have begun at the receiver.
var void = change{ID: "-", ETag: "given up"}

// GiveUp removes from the notes those of the changes whose records are gone. No sender may be running.
func (n Noted) GiveUp(dir vfs.FS, gone map[string]bool) (err error) {
	for receiver, changes := range n {
		given := map[[2]string]bool{}
		for _, c := range changes {
			given[[2]string{c.ID, c.ETag}] = gone[c.ID]
		}
		s, errLoad := loadState(dir, receiver)
		isGiven := func(c change) bool { return given[[2]string{c.ID, c.ETag}] }
		if err = errors.Join(err, errLoad); !slices.ContainsFunc(slices.Concat(s.Unsent, s.Refused, s.Leaving, s.Queued.Deletes), isGiven) {
			continue
		}
		if slices.ContainsFunc(s.Unsent, isGiven) {
			s.Unsent = append(slices.DeleteFunc(s.Unsent, isGiven), void)
		}
		s.Refused, s.Leaving = slices.DeleteFunc(s.Refused, isGiven), slices.DeleteFunc(s.Leaving, isGiven)
		s.Queued.Deletes = slices.DeleteFunc(s.Queued.Deletes, isGiven)
		err = errors.Join(err, s.save(dir, receiver))
	}
	return err
}
