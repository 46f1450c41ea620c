package sources

import (
	"cmp"
	"fmt"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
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
	// Remembered returns the strictest settings that its records have, or with none the last that they had.
	Remembered() Access
	// IsNew reports whether it has no records.
	IsNew() bool
}

// Imported is for a row of an import, which may give its source a setting. A row with no value of its own keeps its record's.
func (w Write) Imported(given Access) []byte {
	return w.settle(given, func(_ rule, is, was wishes) wishes {
		if is.own == "" {
			return was
		}
		return is
	})
}

// Replaced is for a whole record, whose own values are those that it has.
func (w Write) Replaced() []byte {
	return w.settle(Access{}, w.ownOfCopy)
}

// ownOfCopy returns the own value of a whole record, which may have been read here and edited. A value that was edited is
// its own, even if that equals its source's.
func (w Write) ownOfCopy(r rule, is, was wishes) wishes {
	if stated := r.holds(is); w.Stored != nil && r.cover(is) == r.cover(was) && r.strictness(stated) != r.strictness(r.holds(was)) {
		is.own = r.stricter(is.own, r.of(Stated(w.Row)))
	}
	return is
}

// Uncovers reports whether a whole record would leave a source that hides it, and does not say who may see it then.
// It cannot take that value along as its own, since the same write would lift it if it were sent again.
func Uncovers(row, stored []byte, clock record.Time) bool {
	if Of(row) == Of(stored) {
		return false
	}
	stated, held := accessIn(row), accessIn(stored)
	drops := func(r rule, harmless int64) bool {
		is := r.read(stated)
		return is.own == "" && r.strictness(r.cover(r.read(held))) > max(r.strictness(r.holds(is)), harmless)
	}
	return drops(visibilityRule, 0) || drops(embargoRule, int64(clock))
}

// Patched is for a stored record to whose properties some changes have been applied. It refuses to change the source's setting.
func (w Write) Patched(changes gjson.Result) ([]byte, error) {
	named, stored, touched := changes.Map(), accessIn(w.Stored), Of(w.Row) != Of(w.Stored)
	for name, change := range named {
		if (name == VisibilityMark || name == EmbargoMark) && change.String() != stored[name] {
			return nil, fmt.Errorf("%s is the setting of the record's source, which only an import of that source changes", name)
		}
		if (name == senderVisibilityMark || name == senderEmbargoMark) && change.String() != stored[name] {
			return nil, fmt.Errorf("%s is what holds at the node that forwarded the record, which only that node changes", name)
		}
		touched = touched || IsAccess(name)
	}
	if !touched {
		kept := map[string]any{}
		for name, value := range stored {
			kept[name] = value
		}
		if uneditedIn(w.Row).Exists() {
			kept[uneditedMark] = nil
		}
		return patchOf(kept), nil
	}
	repeats := func(mark string) bool { return named[mark].Exists() && stored[mark] != "" }
	return w.settle(Access{}, func(r rule, is, was wishes) wishes {
		value, own := named[r.name], named[r.ownMark]
		switch {
		case value.Exists() && (repeats(r.mark) || repeats(r.senderMark)):
			return w.ownOfCopy(r, is, was)
		case value.Exists():
			return wishes{own: value.Str}
		case own.Exists():
			return wishes{own: own.String()}
		}
		return wishes{own: was.own, held: is.held}
	}), nil
}

// Forwarded is for another node's record. What holds there is its sender's value here. Its own and its source's are this archive's.
func (w Write) Forwarded() []byte {
	stated, before := Stated(w.Row), w.before()
	return settle(w.Row, func(r rule, _ wishes) wishes {
		p := before(r)
		if w.Stored == nil {
			p.source = r.of(w.Source.Remembered())
		}
		if p.sender = r.of(stated); p.sender == r.lifted {
			p.own, p.sender = cmp.Or(p.own, r.lifted), ""
		}
		return p
	})
}

// Restricted is for a stored record whose source is given a setting. It takes that only where it is stricter.
func (w Write) Restricted(given Access) []byte {
	before := w.before()
	return settle(w.Row, func(r rule, _ wishes) wishes {
		return wishes{before(r).own, r.stricter(before(r).source, r.of(given)), before(r).sender, before(r).held}
	})
}

// Hidden is for a stored record whose row is not written. It takes that row's own values where they are stricter.
func (w Write) Hidden(own Access) []byte {
	before := w.before()
	return settle(w.Row, func(r rule, _ wishes) wishes {
		p := before(r)
		if r.of(own) != "" {
			p.own, p.held = r.stricter(p.own, r.of(own)), ""
		}
		return p
	})
}

// HiddenBySender is Hidden for a forwarded row.
func (w Write) HiddenBySender(stated Access) []byte {
	before := w.before()
	return settle(w.Row, func(r rule, _ wishes) wishes {
		return wishes{before(r).own, before(r).source, r.stricter(before(r).sender, r.of(stated)), before(r).held}
	})
}

// moves reports whether the row gives a stored record another source.
func (w Write) moves() bool { return w.Stored != nil && Of(w.Stored) != Of(w.Row) }

// before returns the stored record's wishes, as they count under the row's source.
func (w Write) before() func(rule) wishes {
	stored, moves := accessIn(w.Stored), w.moves()
	return func(r rule) wishes {
		if moves {
			return r.carried(r.read(stored))
		}
		return r.read(stored)
	}
}

// settle gives the row its source's setting, and the own value that a function chooses from the row's wishes and the stored ones.
// An old copy of a record that was held back does not make a later hiding pass for that.
func (w Write) settle(given Access, choose func(r rule, is, was wishes) wishes) []byte {
	before, moves := w.before(), w.moves()
	return settle(w.Row, func(r rule, is wishes) wishes {
		was := before(r)
		if moves {
			is = r.carried(is)
		}
		if moves || w.Stored == nil {
			was.source = r.of(w.Source.Remembered())
		}
		chosen := choose(r, is, was)
		p := wishes{chosen.own, cmp.Or(r.of(given), was.source), was.sender, chosen.held}
		if w.Stored != nil && was.held == "" {
			p.held = ""
		}
		if r.strictness(is.sender) > r.strictness(was.sender) {
			p.own = r.stricter(p.own, is.sender)
		}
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
