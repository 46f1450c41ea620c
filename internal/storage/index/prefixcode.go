package index

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"tidewater/internal/base/cpu"
)

// A packed body is a run of symbols. Each is a prefix code for its class, and then the bits of its operand. The code
// depends on the class before, so a member name that always follows another takes one bit. The book has the lengths of
// the codes, which are canonical, and are stored from the least significant bit.
//
//	codes:  | tables u8 | table ... |          the first serves every class that has none of its own
//	table:  | the class before u8 | length of its escape u8 | count uvarint | (class u8, length u8) ... |
//
// A class that a table does not list is its escape, and then 8 bits.
const (
	classes     = 256
	escape      = classes
	maxCodeBits = 10
	maxTables   = 1 << (16 - maxCodeBits)
)

// lengths is the length of each class's code in one table, and then that of the escape. It is 0 for a class with none.
type lengths [classes + 1]uint8

// frequencies counts each class, by the class before it.
type frequencies [classes][classes]uint32

// huffman returns the lengths for some counts. It flattens the counts until no code is too long.
func huffman(counts *[classes]uint32) (l lengths) {
	type node struct{ weight, class, parent int }
	for flatten := 0; ; flatten++ {
		nodes := []node{{1, escape, 0}}
		for class, n := range counts {
			if n > 0 {
				nodes = append(nodes, node{max(int(n), 1<<flatten), class, 0})
			}
		}
		slices.SortStableFunc(nodes, func(a, b node) int { return cmp.Compare(a.weight, b.weight) })
		leaves := len(nodes)
		for leaf, inner := 0, leaves; len(nodes) < 2*leaves-1; {
			joined := 0
			for range 2 {
				least := &inner
				if leaf < leaves && (inner == len(nodes) || nodes[leaf].weight <= nodes[inner].weight) {
					least = &leaf
				}
				nodes[*least].parent, joined = len(nodes), joined+nodes[*least].weight
				*least++
			}
			nodes = append(nodes, node{weight: joined})
		}
		depths := make([]uint8, len(nodes))
		for i := len(nodes) - 2; i >= 0; i-- {
			depths[i] = depths[nodes[i].parent] + 1
		}
		if slices.Max(depths) <= maxCodeBits {
			for i, n := range nodes[:leaves] {
				l[n.class] = max(depths[i], 1)
			}
			return l
		}
	}
}

// cost is the bits that a table takes for some counts.
func (l *lengths) cost(counts *[classes]uint32) (total int) {
	for class, n := range counts {
		total += int(n) * int(cmp.Or(l[class], l[escape]+8))
	}
	return total
}

// appendCodes gives a table of their own to the classes for which that saves most, if it saves twice its bytes.
func (f *frequencies) appendCodes(dst []byte) []byte {
	sum := func(skip func(before int) bool) (all [classes]uint32) {
		for before := range f {
			for class := 0; class < classes && !skip(before); class++ {
				all[class] += f[before][class]
			}
		}
		return all
	}
	table := func(before int, l lengths) []byte {
		var pairs []byte
		for class, n := range l[:classes] {
			if n > 0 {
				pairs = append(pairs, byte(class), n)
			}
		}
		return append(appendUvarint([]byte{byte(before), l[escape]}, len(pairs)/2), pairs...)
	}
	var own []int
	var saved [classes]int
	for range 2 { // the common table changes once the others have been taken out of it
		common := huffman(new(sum(func(before int) bool { return slices.Contains(own, before) })))
		own = own[:0]
		for before := range f {
			alone := huffman(&f[before])
			cost := common.cost(&f[before])
			if saved[before] = cost - alone.cost(&f[before]) - 16*len(table(before, alone)); saved[before] > cost/16 {
				own = append(own, before)
			}
		}
		slices.SortStableFunc(own, func(a, b int) int { return saved[b] - saved[a] })
		own = own[:min(len(own), maxTables-1)]
	}
	dst = append(dst, byte(1+len(own)))
	dst = append(dst, table(0, huffman(new(sum(func(before int) bool { return slices.Contains(own, before) }))))...)
	for _, before := range own {
		dst = append(dst, table(before, huffman(&f[before]))...)
	}
	return dst
}

// codes is the stored tables, and which of them follows each class.
type codes struct {
	tables []lengths
	after  [classes]uint8
}

func readCodes(b []byte) (c codes) {
	c.tables, b = make([]lengths, b[0]), b[1:]
	for i := range c.tables {
		c.after[b[0]], c.tables[i][escape] = uint8(i), b[1]
		var count uint64
		for count, b = uvarint(b[2:]); count > 0; count, b = count-1, b[2:] {
			c.tables[i][b[0]] = b[1]
		}
		if i >= maxTables || slices.Max(c.tables[i][:]) > maxCodeBits {
			panic(malformed("a phrase book has too many tables, or too long a code"))
		}
	}
	return c
}

// each yields every class that has a code, and the escape, with that code as it is stored.
func (l *lengths) each(yield func(class int, code uint16) bool) {
	var next [maxCodeBits + 2]uint16
	for _, n := range l {
		next[n+1]++
	}
	next[1] = 0
	for n := 2; n <= maxCodeBits; n++ {
		next[n] = (next[n-1] + next[n]) << 1
	}
	for class, n := range l {
		if n > 0 {
			yield(class, bits.Reverse16(next[n])>>(16-n))
			next[n]++
		}
	}
}

// encodings has, for each table and class, the bits to write above the lowest 8, and in those their number.
func (c *codes) encodings() [][classes]uint32 {
	all := make([][classes]uint32, len(c.tables))
	for i := range c.tables {
		l, byClass := &c.tables[i], [classes + 1]uint32{}
		for class, code := range l.each {
			byClass[class] = uint32(code)<<8 | uint32(l[class])
		}
		for class := range classes {
			all[i][class] = cmp.Or(byClass[class], byClass[escape]+uint32(class)<<(8+l[escape])+8)
		}
	}
	return all
}

// step is all that decoding needs to know of a symbol.
//
//	| class u8 | bits of its code u4 | bits of its phrase's number u4 | the next table u16 |
//
// A table of 2n steps starts at a multiple of 2n, and is named by that start plus n.
type step uint32

const escapedStep = math.MaxUint8 >> 4 // in place of the bits of a phrase's number

// decoder has a step for every run of bits in every table.
type decoder struct {
	steps   []step
	escaped [classes]step
}

func (c *codes) decoder() *decoder {
	size := func(table int) int { return 1 << slices.Max(c.tables[table][:]) }
	bySize, names, total := make([]int, len(c.tables)), make([]int, len(c.tables)), 0
	for i := range bySize {
		bySize[i] = i
	}
	slices.SortFunc(bySize, func(a, b int) int { return size(b) - size(a) })
	for _, i := range bySize {
		names[i], total = total+size(i)/2, total+size(i)
	}
	d := &decoder{steps: make([]step, total)}
	stepOf := func(class int, bits uint8) step {
		if class == escape {
			return step(bits)<<8 | escapedStep<<12
		}
		return step(class) | step(bits)<<8 | step(phraseBits[class])<<12 | step(names[c.after[class]])<<16
	}
	for class := range classes {
		d.escaped[class] = stepOf(class, 8)
	}
	for i := range c.tables {
		l, steps := &c.tables[i], d.steps[names[i]-size(i)/2:][:size(i)]
		for at := range steps { // a run of bits that is no code must not leave the decoder where it is
			steps[at] = stepOf(classEnd, 1)
		}
		for class, code := range l.each {
			for at := int(code); at < len(steps); at += 1 << l[class] {
				steps[at] = stepOf(class, l[class])
			}
		}
	}
	return d
}

func (d *decoder) warm() {
	cpu.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(&d.steps[0])), min(4*len(d.steps), warmSteps)))
}

// warmSteps is the most bytes of a decoder that are prefetched. The largest tables come first.
const warmSteps = 48 << 10
