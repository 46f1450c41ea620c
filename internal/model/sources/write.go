package sources

import (
	"cmp"
	"fmt"

	"github.com/tidwall/gjson"
)

// Write is a record on its way into the archive. Each of its methods is one way to get there, and returns a JSON merge patch
// that gives Row its visibility and its embargo, or nil if it has those.
type Write struct {
	Row    []byte
	Stored []byte // the record that has its id, or nil
	Source Setting
}

// Setting is what the archive knows of the source that a row names.
type Setting interface {
	// Remembered returns the strictest settings that its records have.
	Remembered() Access
	// IsNew reports whether it has no records.
	IsNew() bool
}

// Imported is for a row of an import, which may give its source a setting. A row with no value of its own keeps its record's.
func (w Write) Imported(given Access) []byte {
	return w.settle(given, func(_ rule, is, was pair) string { return cmp.Or(is.own, was.own) })
}

// Replaced is for a whole record, whose own values are those that it has.
func (w Write) Replaced() []byte {
	return w.settle(Access{}, func(_ rule, is, _ pair) string { return is.own })
}

// Patched is for a stored record to whose properties some changes have been applied. It refuses to change the source's setting.
func (w Write) Patched(changes gjson.Result) ([]byte, error) {
	named, stored, touched := changes.Map(), accessIn(w.Stored), Of(w.Row) != Of(w.Stored)
	for name, change := range named {
		if (name == VisibilityMark || name == EmbargoMark) && change.String() != stored[name] {
			return nil, fmt.Errorf("%s is the setting of the record's source, which only an import of that source changes", name)
		}
		touched = touched || IsAccess(name)
	}
	if !touched {
		return patchOf(stored), nil
	}
	return w.settle(Access{}, func(r rule, is, was pair) string {
		value, own := named[r.name], named[r.ownMark]
		switch {
		case value.Exists() && named[r.mark].Exists() && stored[r.mark] != "": // the record as it was read, perhaps edited
			return is.own
		case value.Exists():
			return value.Str
		case own.Exists():
			return own.String()
		}
		return was.own
	}), nil
}

// Forwarded is for another node's record. What holds there is its source's value here, and its own is what this archive gave it.
func (w Write) Forwarded() []byte {
	stated, before := Stated(w.Row), w.before()
	return settle(w.Row, func(r rule, _ pair) pair {
		if value := r.of(stated); value != r.lifted {
			return pair{before(r).own, value}
		}
		return pair{own: cmp.Or(before(r).own, r.lifted)}
	})
}

// Restricted is for a stored record whose source is given a setting. It takes that only where it is stricter.
func (w Write) Restricted(given Access) []byte {
	before := w.before()
	return settle(w.Row, func(r rule, _ pair) pair {
		return pair{before(r).own, r.stricter(before(r).source, r.of(given))}
	})
}

// moves reports whether the row gives a stored record another source.
func (w Write) moves() bool { return w.Stored != nil && Of(w.Stored) != Of(w.Row) }

// before returns the stored record's pairs, as they count under the row's source.
func (w Write) before() func(rule) pair {
	stored, moves := accessIn(w.Stored), w.moves()
	return func(r rule) pair {
		if moves {
			return r.carried(r.read(stored))
		}
		return r.read(stored)
	}
}

// settle gives the row its source's setting, and the own value that a function chooses from the row's pair and the stored one.
func (w Write) settle(given Access, own func(r rule, is, was pair) string) []byte {
	before, moves := w.before(), w.moves()
	return settle(w.Row, func(r rule, is pair) pair {
		was := before(r)
		if moves {
			is = r.carried(is)
		}
		if moves || w.Stored == nil {
			was.source = r.of(w.Source.Remembered())
		}
		p := pair{own(r, is, was), cmp.Or(r.of(given), was.source)}
		// The row may bring a setting that its source does not have here. That hides no other record, unless it restores the source.
		switch {
		case r.strictness(is.source) <= max(r.strictness(p.source), r.strictness(was.source)):
		case p.source == "" && w.Source.IsNew():
			p.source = is.source
		default:
			p.own = r.stricter(p.own, is.source)
		}
		return p
	})
}
