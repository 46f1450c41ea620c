package register

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
)

// Origin is where a register began, and is the same in all of its setups.
type Origin struct {
	Second Key
	// Epoch is the register's first. Seq is the last write before it, and Era names the process that made that.
	Epoch, Seq, Era uint64
}

// Setup says who serves an archive. The first machine makes one, and the second can only replace its witnesses. It is immutable once it is signed.
type Setup struct {
	Origin
	// Number is that of the member's pledge which has these witnesses.
	Number    uint64
	Witnesses []Key
	// DeletesOnly says that the archive is sealed.
	DeletesOnly bool
	// Final closes the register. The second machine may neither lead nor read under it.
	Final bool
	// yields says that the first machine reads a setup with substitutes, which release 0.4.0 does not.
	yields bool
	// base is nil, unless the second machine has put substitutes in the place of some of its witnesses.
	base *Setup
	// pledged is nil, or the witnesses of the pledge if some of these are substitutes. It is not encoded.
	pledged []Key
	signed  []byte
}

const (
	setupNumber      = 1*wire.Field | wire.Number | wire.Required
	setupSecond      = 2*wire.Field | wire.Blob | wire.Required
	setupWitness     = 3*wire.Field | wire.Blob | wire.Required // one for each
	setupEpoch       = 4*wire.Field | wire.Number | wire.Required
	setupSeq         = 5*wire.Field | wire.Number | wire.Required
	setupEra         = 6*wire.Field | wire.Number | wire.Required
	setupDeletesOnly = 7*wire.Field | wire.Number | wire.Required
	setupFinal       = 8*wire.Field | wire.Number | wire.Required
	setupYields      = 9*wire.Field | wire.Number
	setupBase        = 10*wire.Field | wire.Blob | wire.Required // comes first, and only witnesses follow
)

func (s *Setup) fields() []byte {
	if s.base != nil {
		return appendKeys(wire.AppendBlob(nil, setupBase, s.base.signed), setupWitness, s.Witnesses)
	}
	b := wire.AppendBlob(wire.AppendUint(nil, setupNumber, s.Number), setupSecond, s.Second[:])
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, setupEpoch, s.Epoch), setupSeq, s.Seq), setupEra, s.Era)
	b = wire.AppendFlag(wire.AppendFlag(b, setupDeletesOnly, s.DeletesOnly), setupFinal, s.Final)
	return appendKeys(wire.AppendFlag(b, setupYields, s.yields), setupWitness, s.Witnesses)
}

func appendKeys(b []byte, tag wire.Tag, keys []Key) []byte {
	for i := range keys {
		b = wire.AppendBlob(b, tag, keys[i][:])
	}
	return b
}

// readWitness adds a field's key to some witnesses. It refuses a repeat, which would count twice toward a quorum.
func readWitness(f *wire.Fields, keys []Key) []Key {
	var key Key
	if f.Fixed(key[:]); len(keys) == pledge.MaxWitnesses || slices.Contains(keys, key) {
		f.Fail()
	}
	return append(keys, key)
}

func parseSetup(signed []byte) (*Setup, error) {
	s := &Setup{signed: slices.Clone(signed)}
	f := fieldsOf(signed)
	for f.Next() {
		switch f.Tag {
		case setupNumber:
			s.Number = f.Uint()
		case setupSecond:
			f.Fixed(s.Second[:])
		case setupWitness:
			s.Witnesses = readWitness(&f, s.Witnesses)
		case setupEpoch:
			s.Epoch = f.Uint()
		case setupSeq:
			s.Seq = f.Uint()
		case setupEra:
			s.Era = f.Uint()
		case setupDeletesOnly:
			s.DeletesOnly = f.Flag()
		case setupFinal:
			s.Final = f.Flag()
		case setupYields:
			s.yields = f.Flag()
		default:
			f.Unknown()
		}
	}
	return s, f.Err()
}

// Terms is the setups that are in force at the end of a log. The zero value is that of a log with no register.
type Terms struct {
	// Setups has two, the older first, from a change until its end is known to be shown. Each quorum is needed in both (rule 15).
	Setups []*Setup
	// Changed is the sequence of the last change, and Ended that of its end, or zero if it has none yet.
	Changed, Ended uint64
	// Paired says that the second machine has confirmed the register's first entry, and so all writes before it (rule 17).
	Paired bool
}

// The fields of Terms, within a tail or a note.
const (
	termsSetup   = 1*wire.Field | wire.Blob | wire.Required // one for each
	termsChanged = 2*wire.Field | wire.Number | wire.Required
	termsEnded   = 3*wire.Field | wire.Number | wire.Required
	termsPaired  = 13*wire.Field | wire.Number
)

func (t *Terms) append(b []byte) []byte {
	for _, s := range t.Setups {
		b = wire.AppendBlob(b, termsSetup, s.signed)
	}
	return wire.AppendUint(wire.AppendUint(wire.AppendFlag(b, termsPaired, t.Paired), termsChanged, t.Changed), termsEnded, t.Ended)
}

// read takes one field, which may be unknown.
func (t *Terms) read(f *wire.Fields) {
	switch f.Tag {
	case termsSetup:
		s, err := parseSubstituted(f.Blob())
		if f.Check(err); len(t.Setups) == 2 {
			f.Fail()
		}
		t.Setups = append(t.Setups, s)
	case termsChanged:
		t.Changed = f.Uint()
	case termsPaired:
		t.Paired = f.Flag()
	case termsEnded:
		t.Ended = f.Uint()
	default:
		f.Unknown()
	}
}

var noSetup Setup

func (t *Terms) newest() *Setup {
	if len(t.Setups) == 0 {
		return &noSetup
	}
	return t.Setups[len(t.Setups)-1]
}

func (t *Terms) origin() Origin { return t.newest().Origin }

// named returns the setup that the manifest names: the older until the end of a change (rule 16).
func (t *Terms) named() *Setup {
	if t.Ended == 0 {
		return t.Setups[0]
	}
	return t.newest()
}

// ended reports whether no change is under way, if so much is shown.
func (t *Terms) ended(shown uint64) bool { return t.Ended != 0 && shown >= t.Ended }

// at returns the terms without a setup that has ended, if so much is shown.
func (t Terms) at(shown uint64) Terms {
	if t.ended(shown) {
		t.Setups = t.Setups[len(t.Setups)-1:]
	}
	return t
}

func (t *Terms) names(witness Key) bool {
	return slices.ContainsFunc(t.Setups, func(s *Setup) bool { return slices.Contains(s.Witnesses, witness) })
}
