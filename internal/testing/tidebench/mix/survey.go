package mix

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"tidewater/internal/local/corpus"
)

// surveyRecipe is what analysts and portals send to the Field corpus.
const surveyRecipe = "period:20,synonyms:12,without:7,event:14,window:10,browse:12,citation:5,topic:5,facets:6,sensor:6,first:2,ranked:1"

var surveyKinds = map[string]func(*drawing){
	"period":   oftenSaved((*drawing).period),
	"synonyms": oftenSaved((*drawing).synonyms),
	"without":  oftenSaved((*drawing).without),
	"event":    (*drawing).event,
	"window":   (*drawing).window,
	"browse":   oftenSaved((*drawing).browse),
	"citation": (*drawing).citation,
	"topic":    oftenSaved((*drawing).topic),
	"facets":   oftenSaved((*drawing).facets),
	"sensor":   oftenSaved((*drawing).sensor),
	"first":    (*drawing).first,
	"ranked":   (*drawing).ranked,
}

// oftenSaved makes a quarter of a kind's searches repeat one of 1,000 saved ones, drawn by Zipf's law.
func oftenSaved(kind func(*drawing)) func(*drawing) {
	return func(d *drawing) {
		if d.Chance(0.25) {
			d.Dice = corpus.NewDice(d.seed, uint64(math.Pow(1000, d.Float())), 5)
		}
		kind(d)
	}
}

// inBay sets the area to some bay, and returns its centre.
func (d *drawing) inBay() corpus.Point {
	bay := &d.corpus.Bays[d.someBay(anyRecord)]
	d.q.Area = bay.Outline
	return bay.Centre
}

// years sets the time to one or more calendar years, the last of which is one of the past twelve.
func (d *drawing) years(most int) {
	end := time.Unix(corpus.Present, 0).UTC().AddDate(-d.Below(1+d.Below(12)), 0, 0)
	d.q.From, d.q.To = end.AddDate(-1-d.Below(most), 0, 0).Unix(), end.Unix()-1
}

// around sets the time to so many days that include the start of d.record.
func (d *drawing) around(days int) {
	d.q.From = d.record.Start - int64(d.Below(days*corpus.Day))
	d.q.To = d.q.From + int64(days*corpus.Day)
}

// subjectWords draws n different words of one subject, which is mostly that of d.record.
func (d *drawing) subjectWords(n int) (words []corpus.Word) {
	for subject := d.someSubject(); len(words) < n; {
		if word := corpus.SubjectWord(subject, &d.Dice); !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	return words
}

// period is a subject word in a bay, in one to five past years.
func (d *drawing) period() {
	d.inBay()
	d.years(5)
	d.q.Words = d.subjectWords(1)
}

// synonyms is any of two to four subject words in a bay. Half have a first year.
func (d *drawing) synonyms() {
	d.inBay()
	if d.q.AnyOf = d.subjectWords(2 + d.Below(3)); d.Chance(0.5) {
		d.q.From = d.since()
	}
}

// without is a subject word, but not one or two others, in a bay.
func (d *drawing) without() {
	d.inBay()
	words := d.subjectWords(2 + d.Below(2))
	d.q.Words, d.q.NoneOf = words[:1], words[1:]
}

// hotBay returns the bay that is in the news, which is another after each stay, and leaves one of its records in d.record.
func (d *drawing) hotBay(stay time.Duration) int {
	own := d.Dice
	d.Dice = corpus.NewDice(d.seed, uint64(d.at/stay), uint64(stay))
	d.find(&d.all, anyRecord)
	d.Dice = own
	return d.record.Bay
}

// event looks at the bay in the news: through a map's window, for the past year, or for a subject word.
func (d *drawing) event() {
	bay := &d.corpus.Bays[d.hotBay(4*time.Second)]
	switch d.q.Area = bay.Outline; d.Below(3) {
	case 0:
		d.box(bay.Centre, 0.05+0.3*d.Float())
	case 1:
		d.q.From = corpus.Present - 365*corpus.Day
	default:
		d.q.Words = d.subjectWords(1)
	}
}

// window is a map's window with its time slider set to one to sixteen months.
func (d *drawing) window() {
	d.pan()
	d.around(30 << d.Below(5))
}

// browse reads two to six pages of a bay's records, half the time with a subject word.
func (d *drawing) browse() {
	if d.inBay(); d.Chance(0.5) {
		d.q.Words = d.subjectWords(1)
	}
	d.q.MorePages = 1 + d.Below(5)
}

// citation is four to eight words in a row of some description.
func (d *drawing) citation() {
	r := d.find(&d.all, anyRecord)
	words := r.Words[r.Description:r.Keywords]
	n := min(len(words), 4+d.Below(5))
	d.q.Words, d.q.Phrase = words[d.Below(len(words)-n+1):][:n], true
}

// topic is two words of a subject in one to three past years, anywhere.
func (d *drawing) topic() {
	d.find(&d.all, anyRecord)
	d.q.Words = d.subjectWords(2)
	d.years(3)
}

// facets counts a bay's records by year, archive or instrument, mostly those with a subject word.
func (d *drawing) facets() {
	if d.inBay(); d.Chance(0.7) {
		d.q.Words = d.subjectWords(1)
	}
	d.q.Count, d.q.GroupBy = true, []Grouping{ByYear, ByYear, ByArchive, ByInstrument}[d.Below(4)]
}

// instrument draws a filter for an instrument, which is one of d.record's if that has any.
func (d *drawing) instrument() *Filter {
	number := bits.Len32(d.record.Instruments) - 1
	if number < 0 {
		number = d.Below(len(corpus.Instruments))
	}
	return &Filter{Op: HasInstrument, Values: []int64{int64(number)}}
}

func joined(op string, kids ...*Filter) *Filter { return &Filter{Op: op, Kids: kids} }

// sensor is a filter for an instrument in some past years. As from a desktop GIS, a third have their area in the filter too.
func (d *drawing) sensor() {
	centre := d.inBay()
	d.years(8)
	d.q.Filter = joined("AND", d.instrument(), &Filter{Op: "BETWEEN", Name: "datetime", Values: []int64{d.q.From, d.q.To}})
	if d.q.From, d.q.To = Dawn, Dusk; d.Below(3) == 0 {
		d.q.Area, d.q.Filter = nil, joined("AND", &Filter{Op: "S_INTERSECTS", Box: d.boxNear(centre, 0.3)}, d.q.Filter)
	}
}

// first is the oldest records with a subject word in a bay.
func (d *drawing) first() {
	d.inBay()
	d.q.Words, d.q.Order = d.subjectWords(1), Oldest
}

// ranked is the best records for any of two or three subject words in a bay.
func (d *drawing) ranked() {
	d.inBay()
	d.q.AnyOf, d.q.Order = d.subjectWords(2+d.Below(2)), Relevance
}
