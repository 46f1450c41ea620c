package judge

import (
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

// lapse is how long after its embargo a record may still be hidden.
const lapse = 60 * history.Second

// mayShow reports whether a reply may have a version, which is nil for none, and mustShow whether the version exists for its reader.
func mayShow(call *history.Call, v *version) bool {
	return v != nil && v.VisibleTo(call, v.key.archive, call.Done)
}

func mustShow(call *history.Call, v *version) bool {
	return v != nil && v.VisibleTo(call, v.key.archive, call.Sent-lapse)
}

// mayLack returns a test of whether a state of a key explains a 404.
func mayLack(call *history.Call) func(*version) bool {
	return func(v *version) bool { return !mustShow(call, v) }
}

// mayHide reports whether some version of a key may be hidden from a call. A 404 then does not show that it is absent.
func (k *key) mayHide(call *history.Call) bool {
	return slices.ContainsFunc(k.possible(0, call.Done, nil), func(v *version) bool { return v != nil && !mustShow(call, v) })
}

// removes reports whether a change is a delete, or hides its record from a call.
func (c *change) removes(call *history.Call) bool { return c.write != nil && !mayShow(call, c.to[0]) }
