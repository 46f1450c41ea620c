package corpus

import "math"

// Key names a record.
type Key struct {
	Archive int
	Index   uint64
}

// Version names one content of a record.
type Version struct {
	Key
	// Stamp is 0 for a loaded record. For one written later it is the moment of writing, in microseconds
	// since 1970. An inserted record has its first Stamp as its Index, so new ids need no bookkeeping.
	Stamp int64
}

// Record is a Version's content. Fill reuses its memory.
type Record struct {
	Version
	Start, End  int64 // equal for an instant
	Bay         int   // where the archive meant to put it
	Subject     int   // 0 in the Standard corpus
	Footprint   Footprint
	Words       []Word    // the title, then the description, then one for each keyword
	Description int       // where in Words it starts
	Keywords    int       // where in Words they start
	Instruments uint32    // a bit for each of Instruments
	Readings    *Readings // nil but in the Measured corpus
}

// Mistakes and oddities, per record. The first two are of the Standard corpus.
const (
	strayPlaceRate = 2e-6
	strayDateRate  = 1e-5
	oceanRate      = 2e-7 // a footprint thousands of kilometres wide
	intervalRate   = 0.1
)

// Fill makes r the record that v names.
func (c *Corpus) Fill(r *Record, v Version) {
	a, d := &c.Members[v.Archive], c.Locate(r, v)
	c.fillWords(r, &d)
	if c.field {
		c.addFieldWords(r, a, &d)
	}
	r.Instruments = 0
	for range (d.Below(5) + 2) / 3 {
		r.Instruments |= 1 << a.instruments[d.Below(1+d.Below(len(a.instruments)))]
	}
	if r.Readings = nil; c.Name == Measured {
		c.fillReadings(r)
	}
}

// Locate is the quick first part of Fill: only the time, the bay and the footprint. It returns the dice for the rest.
func (c *Corpus) Locate(r *Record, v Version) Dice {
	a := &c.Members[v.Archive]
	d := a.diceOf(v)
	r.Version = v
	if c.field {
		c.fillFieldOccasion(r, a, &d)
	} else {
		c.fillOccasion(r, a, &d)
	}
	c.fillFootprint(r, a, &d)
	return d
}

func (a *Archive) diceOf(v Version) Dice {
	d := a.dice.with(v.Index)
	return d.with(uint64(v.Stamp))
}

// Occasion is the quick first part of Locate, for the Field corpus: only the time and the bay.
// It reports whether a mistake puts the record somewhere else.
func (c *Corpus) Occasion(r *Record, v Version) (misplaced bool) {
	a := &c.Members[v.Archive]
	d := a.diceOf(v)
	r.Version = v
	c.fillFieldOccasion(r, a, &d)
	for range spotDraws {
		d.Uint64()
	}
	return d.Chance(a.misplaceRate)
}

// fillOccasion chooses the bay and the time of a Standard record.
func (c *Corpus) fillOccasion(r *Record, a *Archive, d *Dice) {
	h := a.holdings[a.lottery.Draw(d)]
	if r.Index >= uint64(a.Size) {
		r.Start = int64(r.Index/1e6) - int64(d.Below(3600))
		h = a.current(h, d)
	} else {
		r.Start = a.loadedTime(r.Index, h, d)
	}
	if r.Bay = h.bay; a.Reach == Roaming {
		r.Bay = c.portOfCall(a, r.Start)
	}
	if a.datesOnly {
		r.Start -= r.Start % Day
	}
	if d.Chance(strayDateRate) { // a cleared clock, a spreadsheet's day zero, or a mistyped century
		r.Start = [...]int64{0, -2208988800, r.Start - 400*year, r.Start + 100*year}[d.Below(4)]
	}
	r.fillInterval(d)
}

// loadedTime draws the time of a loaded record of a holding. Archives grow, so recent years hold more.
func (a *Archive) loadedTime(index uint64, h holding, d *Dice) int64 {
	age := (float64(index) + d.Float()) / float64(a.Size)
	if a.shuffled {
		age = d.Float()
	}
	t := a.from + int64(math.Sqrt(age)*float64(a.to-a.from)) - int64(d.Below(7*Day))
	if t < h.from || t > h.to { // campaigns are filed out of order
		t = h.from + int64(d.Below(int(h.to-h.from)))
	}
	return t
}

// current returns the holding for a record made today. A finished campaign is seldom taken up again.
func (a *Archive) current(h holding, d *Dice) holding {
	if h.to < Present && !d.Chance(0.01) {
		return a.holdings[d.Below(standingHoldings)]
	}
	return h
}

// portOfCall returns the bay that a roaming archive is in at a time.
func (c *Corpus) portOfCall(a *Archive, t int64) int {
	const legs = 12
	leg := t / (10 * Day)
	cruise := NewDice(a.idKey, uint64(leg/legs))
	return (c.busyBay(&cruise) + int(leg%legs)) % len(c.Bays)
}

// fillInterval makes the record's time end at r.Start, and now and then begin earlier.
func (r *Record) fillInterval(d *Dice) {
	r.End = r.Start
	if d.Chance(intervalRate) {
		r.Start -= int64(60+d.Below(60)) << d.Below(19) // a minute to a year
	}
}

func (c *Corpus) fillFootprint(r *Record, a *Archive, d *Dice) {
	f := &r.Footprint
	f.Parts, f.Points = f.Parts[:0], f.Points[:0]
	p := c.Bays[r.Bay].spot(d)
	switch {
	case c.field && d.Chance(a.misplaceRate):
		p = c.misplaced(p, d)
	case !c.field && d.Chance(strayPlaceRate): // another bay, a lost fix, or a lost sign
		p = [...]Point{c.Bays[d.Below(len(c.Bays))].spot(d), {}, {-p.X, p.Y}}[d.Below(3)]
	}
	size := float64(int(1)<<d.Below(7)) * 0.0004 // 40 m to 3 km
	switch shape := d.Float(); {
	case d.Chance(oceanRate):
		f.addPatch(d, At(d.bell()*140, d.bell()*50), 10+20*d.Float(), false)
	case a.Reach == Roaming && d.Chance(0.3):
		f.addTrack(d, p, size*d.Float()*100) // up to 300 km
	case d.Chance(a.patchShare):
		f.addPatch(d, p, size, shape < 0.05)
	case shape < 0.9:
		f.addDot(p)
	case shape < 0.95:
		f.addTrack(d, p, 2*size)
	case shape < 0.97:
		for range 2 + d.Below(4) {
			f.addDot(p.Moved(d.bell()*size, d.bell()*size))
		}
	case shape < 0.977:
		f.addTrack(d, p, size)
		f.addTrack(d, p.Moved(size, size), size)
	case shape < 0.984:
		f.addPatch(d, p, size, false)
		f.addPatch(d, p.Moved(3*size, 0), size, shape < 0.978)
	case shape < 0.99:
		f.addDot(p)
		f.addTrack(d, p, size)
		f.addPatch(d, p.Moved(0, size), size, false)
	}
}

// spotDraws is how many numbers spot takes from its dice.
const spotDraws = 3

// offShore is the most degrees from the shore that spot goes.
const offShore = 0.04

// Spots returns the box in which the records of a bay are placed. Their footprints may reach beyond it.
func (b *Place) Spots() Box {
	shore := Bounds(b.shore)
	return Box{shore.Min.Moved(-offShore, -offShore), shore.Max.Moved(offShore, offShore)}
}

// spot draws a position within a few kilometres of the shore, most often near its middle.
func (b *Place) spot(d *Dice) Point {
	along := (d.bell() + 1) / 2 * float64(len(b.shore)-1)
	from, to, part := b.shore[int(along)], b.shore[int(along)+1], (along-float64(int(along)))/Degree
	return from.Moved(float64(to.X-from.X)*part+offShore*d.bell(), float64(to.Y-from.Y)*part+offShore*d.bell())
}

func (c *Corpus) fillWords(r *Record, d *Dice) {
	r.Description, r.Keywords = 3+d.Below(4), 14+d.Below(21)
	words := r.Words[:0]
	for range r.Keywords {
		word := Word(c.ranks.Draw(d))
		if word == 0 {
			word = tailWord(d)
		}
		words = append(words, word)
	}
	if d.Chance(labelRate) {
		words[d.Below(len(words))] = NewLabel(d)
	}
	for range d.Below(3) {
		words = append(words, keywords[d.Below(1+d.Below(len(keywords)))])
	}
	r.Words = words
}
