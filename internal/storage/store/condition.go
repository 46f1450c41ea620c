package store

import (
	"errors"
	"fmt"
	"slices"
)

// Condition reports whether an op may go ahead. It is given the stored body of the
// record with the op's id, or nil if there is none, and must not keep it. The
// verdict must depend on nothing else, since the store may ask again or reuse it.
// The check and the write are one atomic step.
type Condition func(stored []byte) bool

// ErrChanged refuses a whole batch in which the condition of an op was not met.
var ErrChanged = errors.New("the stored record is not the expected one")

// ErrUncovers refuses a whole batch by an op's Uncovers.
var ErrUncovers = errors.New("the record would leave the source that hides it")

// Refused reports whether Apply turned a batch down for what the store holds.
func Refused(err error) bool {
	return errors.Is(err, ErrExists) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrChanged) || errors.Is(err, ErrUncovers)
}

func (op Op) check(stored []byte) error {
	if op.If != nil && !op.If(stored) {
		return fmt.Errorf("%q: %w", op.id(), ErrChanged)
	}
	return nil
}

// check tries the condition of the i'th op, unless the record in its place has met it already.
// The snapshot that the sighting last moved to must still be held.
func (s *sighting) check(i int, op Op) (err error) {
	at := s.places[i]
	switch {
	case op.If == nil || s.met[i]:
		return nil
	case !at.live:
		return op.check(nil)
	}
	if s.body, err = s.seen.parts[at.part].Source.AppendBody(s.body[:0], at.doc); err == nil {
		err = op.check(s.body)
	}
	s.met[i] = err == nil
	return err
}

func (s *sighting) checkAll(ops []Op) error {
	for i, op := range ops {
		if err := s.check(i, op); err != nil {
			return err
		}
	}
	return nil
}

// makeASegment reports whether some ops only write records, and none can be refused for the work of an earlier one.
func makeASegment(ops []Op) bool {
	return !slices.ContainsFunc(ops, func(op Op) bool { return op.Kind == Delete }) &&
		(!slices.ContainsFunc(ops, func(op Op) bool { return op.If != nil || op.Kind != Upsert }) || len(lastOfEachID(ops)) == len(ops))
}
