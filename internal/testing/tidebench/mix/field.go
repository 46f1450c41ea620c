package mix

import (
	"math"
	"slices"

	"tidewater/internal/local/corpus"
)

// This file holds the kinds of query that the field mix adds. They need the Field corpus to find much.

// fieldLimits are equally likely page sizes.
var fieldLimits = slices.Concat(slices.Repeat([]int{10}, 16), []int{20, 25, 50, 100})

// fieldBatchSizes are 2 to 60 once each, and 1 so often that, with the deletes, three requests in four have one record.
func fieldBatchSizes() []int {
	sizes := slices.Repeat([]int{1}, 157)
	for size := 2; size <= 60; size++ {
		sizes = append(sizes, size)
	}
	return sizes
}

// localShare of the subject words are of a subject that somebody works on in the place searched.
const localShare = 0.8

// famousShare of the places searched are chosen for their fame, and the rest for somebody's work there.
const famousShare = 0.75

// someBay draws a bay to search, and leaves in d.record a record of an archive that works there, if any does.
func (d *drawing) someBay(suitable func(*corpus.Record) bool) int {
	if !d.Chance(famousShare) {
		return d.find(&d.all, suitable).Bay
	}
	bay, in := d.corpus.FamousBay(&d.Dice), d.all
	if residents := d.residents[bay]; residents != nil {
		in.archives = residents
	}
	d.find(&in, anyRecord)
	return bay
}

// someSubject draws the subject of d.record, or now and then any subject.
func (d *drawing) someSubject() int {
	if d.Chance(localShare) {
		return d.record.Subject
	}
	return corpus.AnySubject(&d.Dice)
}

func (d *drawing) subjectWord() corpus.Word { return corpus.SubjectWord(d.someSubject(), &d.Dice) }

// subject is a subject word, a bay and a first year. One in five has a second word.
func (d *drawing) subject() {
	d.q.From = d.since()
	bay := d.someBay(func(r *corpus.Record) bool { return r.End >= d.q.From })
	d.q.Area, d.q.Words = d.corpus.Bays[bay].Outline, []corpus.Word{d.subjectWord()}
	if second := d.subjectWord(); d.Chance(0.2) && second != d.q.Words[0] {
		d.q.Words = append(d.q.Words, second)
	}
}

// fullEraEnd is the last second of the newest full era. A segment sorts its docs by eras of 2^45 µs, and the era of
// corpus.Present is only 50 days old.
const fullEraEnd = corpus.Present * 1_000_000 >> 45 << 45 / 1_000_000

// fullEra is a subject search that ends with the newest full era. A page costs as much as the first era that it meets
// holds, so subject shows the cost early in an era, and this the cost at its end.
func (d *drawing) fullEra() {
	d.subject()
	d.q.To = fullEraEnd
}

// place is a bay's name and a subject word, with no area.
func (d *drawing) place() {
	name := corpus.PlaceName(d.someBay(anyRecord))
	d.q.Words = []corpus.Word{name, d.subjectWord()}
}

// pan is a map's window, 10 to 200 km across, and nothing else.
func (d *drawing) pan() {
	d.box(d.corpus.Bays[d.someBay(anyRecord)].Centre, 0.05*math.Pow(20, d.Float()))
}

// known looks for some record by its instant and the rarest word of its title.
func (d *drawing) known() {
	r := d.find(&d.all, anyRecord)
	d.q.Words, d.q.From, d.q.To = []corpus.Word{r.Words[rarest(r.Words[:r.Description])]}, r.Start, r.Start
}

// pair is the two rarest words of some record, its label aside. Many archives have each, and few records both.
func (d *drawing) pair() {
	r := d.find(&d.all, anyRecord)
	words := slices.DeleteFunc(slices.Clone(r.Words[:r.Keywords]), func(w corpus.Word) bool { return w.IsLabel() || w.IsPlaceName() })
	slices.Sort(words)
	d.q.Words = words[len(words)-2:]
}

// quote is the rarest ranked word of some description, and the word after it, as a phrase.
func (d *drawing) quote() {
	r := d.find(&d.all, func(r *corpus.Record) bool { return !slices.Max(r.Words).IsLabel() })
	at := r.Description + rarest(r.Words[r.Description:r.Keywords-1])
	d.q.Words, d.q.Phrase = r.Words[at:at+2], true
}

// latest is the newest records anywhere. Half have no condition, and so begin with the misdated ones.
// The others are since last month, or until the end of this year.
func (d *drawing) latest() {
	switch d.Below(4) {
	case 0:
		d.q.From = corpus.Present - 31*corpus.Day
	case 1:
		d.q.To = corpus.Present + 365*corpus.Day - 1
	}
}

// rarest returns where the word of the highest rank stands, or a label. Place names have no rank.
func rarest(words []corpus.Word) (at int) {
	for i, word := range words {
		if !word.IsPlaceName() && (word > words[at] || words[at].IsPlaceName()) {
			at = i
		}
	}
	return at
}
