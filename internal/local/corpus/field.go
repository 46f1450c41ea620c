package corpus

import (
	"math"
	"math/bits"
)

// This file holds what the Field corpus adds to the Standard one: subjects, place names, stations far from
// home, and mistakes at the rates of real collections. journal/field.md says how they were chosen.

// Subjects are interleaved lists of ranks in the shared vocabulary. A subject's words are therefore common in
// the archives that work on it, and turn up in every other about once in 200 to 3,000 records.
const (
	subjects         = 48
	wordsPerSubject  = 100
	firstSubjectRank = 400
)

// Shares of the words of a record, of the records of an archive, and of the archives.
const (
	subjectWordShare = 0.2

	offSubjectShare = 0.03 // are about any subject
	namedShare      = 0.3  // name their own bay
	citingShare     = 0.02 // name a famous bay
	backfillShare   = 0.06 // of those inserted later are dated in the past
	stationShare    = 0.2  // are from stations, if the archive has any

	misplacingShare = 0.8 // misplace between 1 record in 10,000 and 1 in 100
	misdatingShare  = 0.3 // misdate between 1 record in 100,000 and 1 in 1,000
)

// fieldReaches are the weights of the reaches.
var fieldReaches = []float64{Local: 52, Regional: 24, Worldwide: 8, Roaming: 16}

var subjectPopularity, subjectWords = zipf(subjects, 0.7), zipf(wordsPerSubject, 1)

func zipf(n int, exponent float64) Lottery {
	weights := make([]float64, n)
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -exponent)
	}
	return NewLottery(weights)
}

// AnySubject draws a subject, the popular ones more often.
func AnySubject(d *Dice) int { return subjectPopularity.Draw(d) }

// SubjectWord draws a word of a subject by Zipf's law.
func SubjectWord(subject int, d *Dice) Word {
	return Word(firstSubjectRank + subjectWords.Draw(d)*subjects + subject)
}

// FamousBay draws a bay by Zipf's law: the ten busiest get over a quarter of the draws, and the first hundred over half.
func (c *Corpus) FamousBay(d *Dice) int {
	return c.busiest[int(math.Pow(float64(len(c.Bays)), d.Float()))-1]
}

// addHabits gives an archive its subjects and its rates of mistakes.
func (a *Archive) addHabits(d *Dice) {
	for range 2 + d.Below(3) {
		a.subjects = append(a.subjects, AnySubject(d))
	}
	if d.Chance(misplacingShare) {
		a.misplaceRate = 1e-4 * math.Pow(100, d.Float())
	}
	if d.Chance(misdatingShare) {
		a.misdateRate = 1e-5 * math.Pow(100, d.Float())
	}
}

// addStations gives an archive of twice the mean size four stations, and four more for each doubling.
// A station is a bay anywhere that reports from some year until the archive closes.
func (c *Corpus) addStations(a *Archive, d *Dice) {
	for range 4 * bits.Len64(uint64(a.Size*int64(c.Archives)/c.Records/2)) {
		a.stations = append(a.stations, holding{c.busyBay(d), a.from + int64(d.Below(int(a.to-a.from))), a.to})
	}
}

// fillFieldOccasion chooses the bay and the time of a Field record.
func (c *Corpus) fillFieldOccasion(r *Record, a *Archive, d *Dice) {
	h, atStation := a.holdings[a.lottery.Draw(d)], len(a.stations) > 0 && d.Chance(stationShare)
	if atStation {
		h = a.stations[d.Below(len(a.stations))]
	}
	switch {
	case r.Index < uint64(a.Size):
		r.Start = a.loadedTime(r.Index, h, d)
	case a.isBackfill(r.Index):
		r.Start = h.from + int64(d.Below(int(h.to-h.from)))
	default:
		r.Start, h = int64(r.Index/1e6), a.current(h, d)
	}
	if r.Bay = h.bay; a.Reach == Roaming && !atStation {
		r.Bay = c.portOfCall(a, r.Start)
	}
	if a.datesOnly {
		r.Start -= r.Start % Day
	}
	if d.Chance(a.misdateRate) { // a cleared clock, a spreadsheet's day zero, or a mistyped year, decade or century
		r.Start = [...]int64{0, -2208988800, r.Start + year, r.Start + 10*year, r.Start - 100*year, r.Start + 100*year}[d.Below(6)]
	}
	r.fillInterval(d)
}

// isBackfill is the same for every version of a record.
func (a *Archive) isBackfill(index uint64) bool {
	d := NewDice(a.idKey, index)
	return d.Chance(backfillShare)
}

// misplaced returns where a mistake puts a point.
func (c *Corpus) misplaced(p Point, d *Dice) Point {
	const latitudes = 85 * Degree
	switch mistake := d.Below(6); {
	case mistake < 2: // a geocoder takes the best-known namesake
		return c.Bays[c.FamousBay(d)].spot(d)
	case mistake == 2:
		return Point{-p.X, p.Y}
	case mistake == 3:
		return Point{p.X, -p.Y}
	case mistake == 4 && -latitudes < p.X && p.X < latitudes:
		return Point{p.Y, p.X}
	}
	return Point{} // a lost fix
}

// addFieldWords chooses the record's subject, and puts that subject's words and any place names among its own.
func (c *Corpus) addFieldWords(r *Record, a *Archive, d *Dice) {
	if r.Subject = a.subjects[d.Below(1+d.Below(len(a.subjects)))]; d.Chance(offSubjectShare) {
		r.Subject = AnySubject(d)
	}
	text := r.Words[:r.Keywords]
	for i, word := range text {
		if d.Chance(subjectWordShare) && !word.IsLabel() {
			text[i] = SubjectWord(r.Subject, d)
		}
	}
	if d.Chance(namedShare) {
		text[d.Below(r.Description)] = PlaceName(r.Bay)
	}
	if d.Chance(citingShare) {
		text[r.Description+d.Below(r.Keywords-r.Description)] = PlaceName(c.FamousBay(d))
	}
}
