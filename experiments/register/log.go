package main

import "math/bits"

// log is up to three entries, oldest lowest. Each is named by two bits, in the order in which any leader made them.
type log uint8

const maxEntries = 3

func (l log) len() uint8        { return uint8(bits.Len8(uint8(l))+1) / 2 }
func (l log) upTo(n uint8) log  { return l & (1<<(2*n) - 1) }
func (l log) holds(o log) bool  { return l.upTo(o.len()) == o }
func (l log) with(id uint8) log { return l | log(id)<<(2*l.len()) }
func (l log) at(i uint8) uint8  { return uint8(l>>(2*i)) & 3 }

// entry says what an entry does: it is a write, a change to the setup with that index, or the end of a change.
type entry uint8

const (
	write     entry = 0
	endChange entry = 0xff
)

// tail is a log, and the epoch in which it was stored.
type tail struct {
	epoch uint8
	log   log
}

func (t tail) before(o tail) bool {
	return t.epoch < o.epoch || t.epoch == o.epoch && t.log.len() < o.log.len()
}

// set holds small numbers: processes, setups or epochs.
type set uint8

func (s set) has(i int) bool { return s>>i&1 != 0 }
func (s *set) add(i int)     { *s |= 1 << i }
func (s *set) remove(i int)  { *s &^= 1 << i }

// folderSet holds the numbers of folders.
type folderSet uint16

func (s folderSet) has(v int) bool { return s>>v&1 != 0 }
