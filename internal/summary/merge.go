package summary

import (
	"math"
	"math/bits"
	"slices"
)

// mergeRuns passes on each key of some runs once, in order.
func mergeRuns(runs []Run, take blockFunc) error {
	if len(runs) == 1 && runs[0].stored == nil {
		for block := range slices.Chunk(runs[0].entries, blockEntries) {
			if !take(block, runs[0].uses) {
				break
			}
		}
		return nil
	}
	m := newMerger(runs)
	for m.err == nil && m.first.key != lastKey {
		if m.fill(); m.err == nil && !take(m.out.entries, m.out.uses) {
			break
		}
	}
	return m.err
}

// cursor reads a run. Its next entry is block[0].
type cursor struct {
	block  []packed
	uses   []byte
	blocks *blockReader // nil for a run in memory
}

// head is the next key of a cursor, which it names by its index.
type head struct {
	key    Key
	cursor uint64
}

// lastKey is the head of a cursor that has ended. It is no key, since only a Placed one has a place.
const lastKey Key = math.MaxUint64

// lesser has no branch, which would go either way.
func lesser(a, b head) head {
	_, less := bits.Sub64(uint64(b.key), uint64(a.key), 0)
	return head{a.key ^ (a.key^b.key)&Key(-less), a.cursor ^ (a.cursor^b.cursor)&-less}
}

// merger joins runs. Their heads are the leaves of a tournament, in which node i is the lesser of nodes 2i and 2i+1.
type merger struct {
	cursors []cursor
	nodes   []head
	first   head // the least
	out     Run
	usage   Usage
	err     error
}

func newMerger(runs []Run) *merger {
	n := len(runs)
	m := &merger{cursors: make([]cursor, n), nodes: make([]head, 2*n), first: head{key: lastKey}}
	for i, r := range runs {
		if m.cursors[i] = (cursor{block: r.entries, uses: r.uses}); r.stored != nil {
			m.cursors[i].blocks = newBlockReader(r.stored)
		}
		m.nodes[n+i] = head{m.nextKey(&m.cursors[i]), uint64(i)}
	}
	for i := n - 1; i > 0; i-- {
		m.nodes[i] = lesser(m.nodes[2*i], m.nodes[2*i+1])
	}
	if n > 0 {
		m.first = m.nodes[1]
	}
	return m
}

// nextKey returns that of a cursor, and reads its next block if need be.
func (m *merger) nextKey(c *cursor) Key {
	if len(c.block) == 0 && c.blocks != nil && m.err == nil {
		c.block, c.uses, m.err = c.blocks.next()
	}
	if len(c.block) == 0 {
		return lastKey
	}
	return c.block[0].key
}

// pop takes the first entry. Its uses are valid until the next pop.
func (m *merger) pop() (_ packed, uses []byte) {
	h := m.first
	c := &m.cursors[h.cursor]
	p, uses := c.block[0], c.uses
	if c.block = c.block[1:]; len(c.block) > 0 {
		h.key = c.block[0].key
	} else {
		h.key = m.nextKey(c)
	}
	for node := len(m.cursors) + int(h.cursor); node > 1; node >>= 1 {
		m.nodes[node] = h
		h = lesser(h, m.nodes[node^1])
	}
	m.first = h
	return p, uses
}

// fill sets out to the next block.
func (m *merger) fill() {
	entries, out := m.out.entries[:0], m.out.uses[:0]
	for len(entries) < blockEntries && m.first.key != lastKey {
		p, uses := m.pop()
		if p.key.Kind() != Term {
			for m.first.key == p.key {
				next, _ := m.pop()
				p.value = max(p.value, next.value)
			}
			entries = append(entries, p)
			continue
		}
		from := len(out)
		if m.first.key != p.key {
			out = append(out, p.uses(uses)...)
		} else {
			for m.usage.Set(p.uses(uses)); m.first.key == p.key; {
				next, uses := m.pop()
				m.usage.merge(next.uses(uses))
			}
			out = m.usage.append(out)
		}
		entries = append(entries, packed{p.key, locate(from, len(out))})
	}
	m.out = Run{entries: entries, uses: out}
}
