package property

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// Packed is a Census as it is stored and sent. It is empty if there is no property. Numbers are uvarints.
//
//	census: | Version | More u8 | (name | entry) ... |            each name and entry follows its length
//	entry:  | types | kinds u8 | least and greatest bin of each kind that has bins | count of texts | hash u16 ... |
//
// A count of texts above maxTexts stands for any, and no hash follows it.
//
// Version takes two bytes. 0.4.0 reads that, and writes one byte, even for a union with one of ours. Its censuses lack
// the numbers that long strings spell, so in those a property with strings may have any number.
type Packed []byte

// MaxPacked bounds the bytes of a Packed. Most take about 30 for each property.
const MaxPacked = 8 + MaxListed*(maxListedName+2*maxTexts+24)

// twoBytes marks a byte of a uvarint that another follows.
const twoBytes = 0x80

// Pack encodes c.
func (c Census) Pack() Packed {
	if len(c.Listed) == 0 && !c.More {
		return nil
	}
	p := Packed{Version | twoBytes, 0, 0}
	if c.More {
		p[len(p)-1] = 1
	}
	var b []byte
	for i := range c.Listed {
		e := &c.Listed[i]
		b = append(binary.AppendUvarint(b[:0], uint64(e.Types)), e.kinds)
		for k, bins := range e.bins {
			if e.hasBins(Kind(k)) {
				b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(bins[0])), uint64(bins[1]))
			}
		}
		if b = append(b, byte(len(e.texts))); e.manyTexts {
			b[len(b)-1] = maxTexts + 1
		}
		for _, hash := range e.texts {
			b = binary.LittleEndian.AppendUint16(b, hash)
		}
		p = wire.AppendBytes(wire.AppendBytes(p, e.Name), b)
	}
	return p
}

func (e *Entry) hasBins(k Kind) bool { return e.kinds&(1<<k) != 0 && binBytes[k] > 0 }

// read decodes an entry of p. It appends the texts to those that e has.
func (e *Entry) read(p Packed, data []byte) error {
	r := wire.NewReader(data)
	e.Types, e.kinds = Type(r.Int(math.MaxUint16)), r.Byte()
	for k := range kinds {
		if e.hasBins(k) {
			e.bins[k] = [2]uint32{uint32(r.Int(math.MaxInt32)), uint32(r.Int(math.MaxInt32))}
		}
	}
	if p[0]&twoBytes == 0 && e.Types&String != 0 {
		e.widen(Number, leastNumber.bin(), greatestNumber.bin())
	}
	n := r.Int(maxTexts + 1)
	if e.manyTexts = n > maxTexts; !e.manyTexts {
		for range n {
			e.texts = append(e.texts, uint16(r.Byte())|uint16(r.Byte())<<8)
		}
	}
	return r.Done()
}

// open returns a reader at the first name, which has failed if p is of another version.
func (p Packed) open() (r wire.Reader, more bool) {
	if r = wire.NewReader(p); len(p) == 0 {
		return r, false
	}
	if r.Uvarint() != Version {
		r.Fail()
	}
	more = r.Byte() != 0
	return r, more
}

// Unpack decodes p. The result shares no memory with it.
func (p Packed) Unpack() (c Census, err error) {
	r, more := p.open()
	for r.Len() > 0 && r.Err() == nil {
		e := Entry{Name: r.Text()}
		if e.read(p, r.Bytes()) != nil || len(c.Listed) == MaxListed {
			r.Fail()
		}
		c.Listed = append(c.Listed, e)
	}
	if r.Err() != nil {
		return Census{}, r.Err()
	}
	c.More = more
	return c, nil
}

// Sought is a Test prepared for many censuses.
type Sought struct {
	test    *Test
	anyText bool     // it holds more strings than can be listed
	texts   []uint16 // or else their hashes, in order
}

// Seek prepares a test. It returns nil if no census can say anything of its property.
func Seek(t *Test) *Sought {
	if record.IsCore(t.Name) || len(t.Name) > maxListedName {
		return nil
	}
	s := &Sought{test: t}
	for from, to := range t.Ranges() {
		switch {
		case to <= Text.First() || from >= Text.End():
		case to != from.Next(), t.Fold && words.Recased(string(from)):
			s.anyText = true
		case t.Fold:
			s.texts = append(s.texts, hashText(string(from)))
		default:
			s.texts = append(s.texts, hashText(censusFold(string(from))))
		}
	}
	slices.Sort(s.texts)
	return s
}

// RulesOut reports whether p proves that no record passes a test. What it cannot read proves nothing.
func (p Packed) RulesOut(s *Sought) bool {
	var texts [maxTexts]uint16
	e := Entry{texts: texts[:0]}
	return p.find(s.test.Name, &e) && !s.mayPass(&e)
}

// MayHave reports whether some value of a property may be of one of the types.
func (p Packed) MayHave(name string, types Type) bool {
	var texts [maxTexts]uint16
	e := Entry{texts: texts[:0]}
	return len(name) > maxListedName || !p.find(name, &e) || e.Types&types != 0
}

// find reads a property's entry into e, which stays empty if no record has it. It reports false if p does not say.
func (p Packed) find(wanted string, e *Entry) bool {
	r, more := p.open()
	for r.Len() > 0 && r.Err() == nil {
		if name, entry := r.Bytes(), r.Bytes(); string(name) == wanted {
			return e.read(p, entry) == nil
		}
	}
	return r.Err() == nil && !more
}

func (s *Sought) mayPass(e *Entry) bool {
	for k := Other; k < kinds; k++ {
		switch {
		case e.kinds&(1<<k) == 0:
		case k != Text:
			if s.test.Touches(binStart(k, e.bins[k][0]), binEnd(k, e.bins[k][1])) {
				return true
			}
		case s.anyText, e.manyTexts && len(s.texts) > 0, slices.ContainsFunc(e.texts, s.hasText):
			return true
		}
	}
	return false
}

func (s *Sought) hasText(hash uint16) bool {
	_, found := slices.BinarySearch(s.texts, hash)
	return found
}
