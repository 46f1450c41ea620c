package sources

import (
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// A record keeps its own visibility and embargo under its id, but a row's id can change, and nobody can tell an edited row
// from a new one. So once a source has had a record that was hidden by a value of its own, each of its new rows is held back:
// it takes that value too, unless it has one itself. A mark says that the value was not asked for, and publishing removes both.

// Guard is what an archive remembers, for good, of how the records of one source have been hidden.
type Guard struct {
	// Own has the strictest values that any has had as its own. Any also counts those of the source's setting and of a sender.
	Own, Any property.Access
	// Off says that the archive's operator wants new rows to be public all the same.
	Off bool
}

// GuardOf returns what one stored record adds to the guard of its source.
func GuardOf(body []byte) Guard {
	values := accessIn(body)
	visibility, embargo := visibilityRule.read(values), embargoRule.read(values)
	return Guard{
		Own: storable(Access{visibility.own, embargo.own}),
		Any: storable(Access{visibilityRule.holds(visibility), embargoRule.holds(embargo)}),
	}
}

// storable turns an embargo that means nothing into the visibility by which it is enforced.
func storable(a Access) property.Access {
	if parsed := a.Parsed(); parsed.Embargo <= record.MaxTime {
		return parsed
	}
	return property.Access{Visibility: property.Own}
}

// With returns a guard that also remembers what another does.
func (g Guard) With(other Guard) Guard {
	return Guard{stricter(g.Own, other.Own), stricter(g.Any, other.Any), g.Off}
}

func stricter(a, b property.Access) property.Access {
	return property.Access{Visibility: max(a.Visibility, b.Visibility), Embargo: max(a.Embargo, b.Embargo)}
}

func spelled(a property.Access, clock record.Time) Access {
	return Access{a.Visibility.String(), a.Embargo.String()}.Hiding(clock)
}

// OfNewRows returns the values that hold back the source's new rows, by the archive's clock.
func (g Guard) OfNewRows(clock record.Time) Access {
	if g.Off {
		return Access{}
	}
	return spelled(g.Own, clock)
}

// Hides reports whether any of the source's records has had a value that hides at the archive's clock.
func (g Guard) Hides(clock record.Time) bool { return spelled(g.Any, clock) != Access{} }

// OfReturning returns the values that hold back a new row with the id of a deleted record, which only some audience could see. It takes all
// that could have hidden that one, by the guards of its own source and of any others that may have had it, but for its own source's setting,
// which it gets anyway. If no guard accounts for the audience, it takes that.
func OfReturning(was property.Audience, own, others Guard, clock record.Time) Access {
	if all := stricter(own.Any, others.Any); all.At(0) < was {
		return spelled(property.Access{Visibility: was}, clock)
	}
	hides := stricter(own.Own, others.Any)
	if hides.Visibility = min(hides.Visibility, was); was < property.Own {
		hides.Embargo = 0
	}
	return spelled(hides, clock)
}

// IsNew reports whether a row is new to its source: no record has its id, or it changes one of another source or of none.
func (w Write) IsNew() bool {
	return w.Stored == nil || w.moves() && !sameJSON(served(w.Row), served(w.Stored), func(name string) bool {
		return IsAccess(name) || name == record.SourceProperty || name == record.TextProperty
	})
}

// HeldBack is for a new row that has had its other values settled. It takes those of a guard for which it has none of its own.
func (w Write) HeldBack(guard Access) []byte {
	return settle(w.Row, func(r rule, is wishes) wishes {
		if is.own == "" {
			is.own, is.held = r.of(guard), r.of(guard)
		}
		return is
	})
}

// HeldBackFromSender is HeldBack for a forwarded row. Its sender does not know what is hidden here, so no value that it gives counts.
func (w Write) HeldBackFromSender(guard Access) []byte {
	return settle(w.Row, func(r rule, is wishes) wishes {
		if r.strictness(r.of(guard)) > r.strictness(is.own) {
			is.own, is.held = r.of(guard), r.of(guard)
		}
		return is
	})
}

// Published is for a stored record. It loses the values that only hold it back.
func (w Write) Published() []byte {
	return settle(w.Row, func(_ rule, is wishes) wishes {
		if is.held != "" {
			is.own = ""
		}
		return is
	})
}

// IsHeld reports whether a stored record has a value that only holds it back.
func IsHeld(stored []byte) bool {
	values := accessIn(stored)
	return visibilityRule.read(values).held != "" || embargoRule.read(values).held != ""
}

// IsHeldBack is a filter in CQL2 for the records that Published changes.
const IsHeldBack = `"` + heldVisibilityMark + `" IS NOT NULL OR "` + heldEmbargoMark + `" IS NOT NULL`

// MayBeHidden is a filter in CQL2 for every record that adds to a guard.
const MayBeHidden = `"` + property.VisibilityName + `" <> 'public' OR "` + property.EmbargoName + `" IS NOT NULL`

// Publication asks an archive to publish some records of a source that it holds back. With only a Source, it only asks about the source.
type Publication struct {
	Source string   `json:"source"`
	IDs    []string `json:"ids,omitempty"`
	// ETags, unless it is empty, has for each of IDs the version that was listed. A record that has another stays as it is.
	ETags []string `json:"etags,omitempty"`
	// NewRows, unless it is empty, turns the source's guard off or on again.
	NewRows string `json:"new_rows,omitzero"`
	// Succeeds, unless it is empty, is a source whose rows this one has. It then holds back new rows as that one does.
	Succeeds string `json:"succeeds,omitzero"`
	// MaxBytes, unless it is zero, limits the size of the write.
	MaxBytes int `json:"max_bytes,omitzero"`
}

// The values of NewRows.
const (
	NewRowsPublic = "public"
	NewRowsHeld   = "held"
)

// Published is the reply.
type Published struct {
	Published int `json:"published"`
	// Changed counts those that are still held back, since they no longer have their ETags.
	Changed int `json:"changed,omitzero"`
	// More says that the request must be made again.
	More bool `json:"more"`
	// HoldsBack says whether the source's new rows are held back now.
	HoldsBack bool `json:"holds_back"`
	// HasHidden says that the source has or had records that are hidden, or still would be. OthersHave says so of any other source.
	HasHidden  bool `json:"has_hidden,omitzero"`
	OthersHave bool `json:"others_have_hidden,omitzero"`
}
