package judge

import (
	"math"
	"slices"
	"strings"

	"tidewater/internal/testing/tidebench/history"
)

const never = history.Time(math.MaxInt64)

// version is one record of one write. A nil version stands for absence.
type version struct {
	*history.Record
	key   *key
	write *history.Write
}

// change is what a write, or an accepted loss, may have done to one key.
type change struct {
	to    []*version // one of these; only a loss has several
	write *history.Write
	sent  history.Time
	// ended is when the change could no longer overtake a later one. After a 503 or a broken connection it may show
	// at any time, but not over a write that was sent afterwards.
	ended history.Time
	acked history.Time // or never
}

// key is one id of one archive, as a register.
type key struct {
	archive int
	id      string
	changes []change
}

// possible returns the states that the key may have had at some moment between from and to. Writes in known
// count as acknowledged before from.
func (k *key) possible(from, to history.Time, known []*history.Write) (states []*version) {
	var floor history.Time // changes that ended before this are overwritten
	for _, c := range k.changes {
		if c.acked <= from || c.write != nil && slices.Contains(known, c.write) {
			floor = max(floor, c.sent)
		}
	}
	if floor == 0 {
		states = append(states, nil)
	}
	for _, c := range k.changes {
		if c.sent <= to && c.ended >= floor {
			states = append(states, c.to...)
		}
	}
	return states
}

// mayHaveFound reports whether a write can have found the key present, or absent, when its turn came.
func (k *key) mayHaveFound(w *history.Write, present bool) bool {
	return slices.ContainsFunc(k.without(w).possible(w.Sent, w.Done, nil), func(v *version) bool { return v != nil == present })
}

// without returns the key as it would be had a write never been sent.
func (k *key) without(w *history.Write) *key {
	return &key{changes: slices.DeleteFunc(slices.Clone(k.changes), func(c change) bool { return c.write == w })}
}

// deleted reports whether any delete of the key was acknowledged by then.
func (k *key) deleted(by history.Time) bool {
	return slices.ContainsFunc(k.changes, func(c change) bool { return c.acked <= by && c.isDelete() })
}

func (c *change) isDelete() bool { return c.write != nil && c.write.Kind == history.Delete }

type name struct {
	archive int
	id      string
}

// model is all that the archives may hold, at any time.
type model struct {
	keys     map[name]*key
	versions map[history.Item]*version
	all      []*version            // in the order of sending
	byWord   map[string][]*version // likewise
	byToken  map[string]*history.Write
}

func newModel(h *history.History, losses []loss) *model {
	m := &model{keys: map[name]*key{}, versions: map[history.Item]*version{}, byWord: map[string][]*version{}, byToken: map[string]*history.Write{}}
	for _, w := range h.Writes {
		m.add(w)
	}
	// An accepted loss writes every key back to what the old disk held.
	for _, l := range losses {
		for _, k := range m.keys {
			if k.archive == l.archive {
				k.changes = append(k.changes, change{to: k.possible(l.copied, l.copied, nil), sent: l.accepted, ended: l.accepted, acked: l.ready})
			}
		}
	}
	return m
}

func (m *model) key(archive int, id string) *key {
	k := m.keys[name{archive, id}]
	if k == nil {
		k = &key{archive: archive, id: id}
		m.keys[name{archive, id}] = k
	}
	return k
}

func (m *model) add(w *history.Write) {
	c := change{write: w, sent: w.Sent, ended: w.Done, acked: never}
	if w.OK() {
		c.acked, m.byToken[w.Token] = w.Done, w
	} else if ack := w.Acknowledgement(); ack != nil {
		c.acked = ack.Done
	} else if w.Failure == history.Pending {
		c.ended = never
	}
	for i := range w.Records {
		k := m.key(w.Node, w.Records[i].ID)
		var v *version
		if w.Kind != history.Delete {
			v = &version{&w.Records[i], k, w}
			m.versions[history.Item{Archive: w.Node, ID: v.ID, Digest: v.Digest()}], m.all = v, append(m.all, v)
			for word := range strings.FieldsSeq(v.Title) {
				m.byWord[word] = append(m.byWord[word], v)
			}
		}
		if c.to = []*version{v}; w.Failure != history.Unsent && w.Status/100 != 4 && !w.Spoilt {
			k.changes = append(k.changes, c)
		}
	}
}

// candidates returns the keys of which some version, sent by then, meets the query.
func (m *model) candidates(q *history.Query, by history.Time) (keys []*key) {
	lists := [][]*version{m.all}
	if q.Phrases != nil {
		lists = nil
		for _, phrase := range q.Phrases {
			first, _, _ := strings.Cut(phrase, " ")
			lists = append(lists, m.byWord[first])
		}
	}
	listed := map[*key]bool{}
	for _, list := range lists {
		for _, v := range list {
			if v.write.Sent > by {
				break
			}
			if q.Match(v.write.Node, v.Record) && !listed[v.key] {
				keys, listed[v.key] = append(keys, v.key), true
			}
		}
	}
	return keys
}
