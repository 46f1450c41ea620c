package mix

import (
	"maps"
	"math"
	"slices"
	"time"

	"tidewater/internal/local/corpus"
)

// kinds fill in the conditions of each kind of query.
var kinds = merged(surveyKinds, holdoutKinds, map[string]func(*drawing){
	"bay":           func(d *drawing) { d.bay(&d.all) },
	"coast":         func(d *drawing) { d.bay(&d.storm) },
	"area":          (*drawing).area,
	"rare":          (*drawing).rare,
	"absent":        func(d *drawing) { d.q.Words = []corpus.Word{corpus.NewLabel(&d.Dice)} },
	"phrase":        (*drawing).rarePhrase,
	"common-phrase": (*drawing).commonPhrase,
	"prefix":        (*drawing).prefix,
	"ids":           (*drawing).ids,
	"wide":          (*drawing).wide,
	"sea":           (*drawing).sea,
	"everywhere":    (*drawing).commonWord,
	"everything":    func(*drawing) {},
	"subject":       (*drawing).subject,
	"full-era":      (*drawing).fullEra,
	"place":         (*drawing).place,
	"pan":           (*drawing).pan,
	"known":         (*drawing).known,
	"pair":          (*drawing).pair,
	"quote":         (*drawing).quote,
	"latest":        (*drawing).latest,
	"where":         (*drawing).where,
	"where-here":    (*drawing).whereHere,
})

func merged(sets ...map[string]func(*drawing)) map[string]func(*drawing) {
	all := map[string]func(*drawing){}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return all
}

const (
	// The words of a bay query have ranks in this range, and common words lie below it.
	firstBayRank, lastBayRank = 100, 50_000
	// anchoredShare of bay queries take their words from a record in the bay, and so have a match.
	anchoredShare = 0.5
	// rareTimes is the most that the rare word of a phrase or prefix is expected in the whole corpus.
	rareTimes = 50
	// patience bounds the hunt for a suitable record, which a tiny corpus may not have.
	patience = 200
)

// A drawing is one query in the making.
type drawing struct {
	*Mix
	corpus.Dice
	q      *Query
	at     time.Duration // into the run
	record corpus.Record
}

// find leaves in d.record a loaded record of the region, a suitable one if it finds any. It draws archives
// evenly, so a bay is as busy with searches as it is with archives.
func (d *drawing) find(in *region, suitable func(*corpus.Record) bool) *corpus.Record {
	for range patience {
		archive := in.archives[d.Below(len(in.archives))]
		index := d.Below(int(d.corpus.Members[archive].Size))
		d.corpus.Fill(&d.record, corpus.Version{Key: corpus.Key{Archive: archive, Index: uint64(index)}})
		if in.holds(d.record.Bay) && suitable(&d.record) {
			break
		}
	}
	return &d.record
}

func anyRecord(*corpus.Record) bool { return true }

// since draws a New Year's Day of the last ten years.
func (d *drawing) since() int64 {
	return time.Unix(corpus.Present, 0).UTC().AddDate(-1-d.Below(10), 0, 0).Unix()
}

// bay is one or two words, a bay and a first year.
func (d *drawing) bay(in *region) {
	words := 1 + d.Below(3)/2
	d.q.From = d.since()
	if d.Chance(anchoredShare) {
		d.find(in, func(r *corpus.Record) bool {
			return r.End >= d.q.From && slices.ContainsFunc(r.Footprint.Points, d.corpus.Bays[r.Bay].Outline.Holds)
		})
		for _, word := range d.record.Words[:d.record.Keywords] {
			if len(d.q.Words) < words && word >= firstBayRank && word <= lastBayRank {
				d.q.Words = append(d.q.Words, word)
			}
		}
	} else {
		d.find(in, anyRecord)
	}
	for len(d.q.Words) < words {
		d.q.Words = append(d.q.Words, d.busyWord())
	}
	d.q.Area = d.corpus.Bays[d.record.Bay].Outline
}

// busyWord draws from a list of topics whose first ten get an eighth of the draws. A topic's rank is
// spread evenly on a logarithmic scale, whatever its place in the list.
func (d *drawing) busyWord() corpus.Word {
	topic := corpus.NewDice(d.seed, uint64(lastBayRank*math.Pow(d.Float(), 4)), 0)
	return corpus.Word(firstBayRank * math.Pow(lastBayRank/firstBayRank, topic.Float()))
}

// area is a bay or a box, with a time or a tag, and no words.
func (d *drawing) area() {
	r := d.find(&d.all, anyRecord)
	bay := &d.corpus.Bays[r.Bay]
	d.q.Area, d.q.Within = bay.Outline, d.Chance(0.15)
	if d.Chance(0.5) {
		d.box(bay.Centre, 0.05+0.45*d.Float())
	}
	switch choice := d.Below(4); {
	case choice == 0 && r.Instruments != 0:
		d.q.Instruments = r.Instruments
	case choice == 1 && r.Keywords < len(r.Words):
		d.q.Keyword, d.q.From = r.Words[r.Keywords], d.since()
	case choice == 2:
		d.q.From = d.since()
	default: // a week to five years about the record
		span := 7 * corpus.Day << d.Below(9)
		d.q.From = r.Start - int64(d.Below(span))
		d.q.To = d.q.From + int64(span)
	}
}

func (d *drawing) box(centre corpus.Point, radius float64) {
	d.q.Area, d.q.IsBox = d.boxNear(centre, radius), true
}

func (d *drawing) boxNear(centre corpus.Point, radius float64) corpus.Ring {
	centre = centre.Moved((d.Float()-0.5)*radius, (d.Float()-0.5)*radius)
	return corpus.Box{Min: centre.Moved(-radius, -radius), Max: centre.Moved(radius, radius)}.Ring()
}

// rare is a label of some record, or a word that the whole corpus is expected to hold one to six times.
func (d *drawing) rare() {
	if d.Chance(0.5) {
		d.q.Words = []corpus.Word{d.corpus.RankSeen(1 + 5*d.Float())}
		return
	}
	r := d.find(&d.all, func(r *corpus.Record) bool { return slices.Max(r.Words).IsLabel() })
	d.q.Words = []corpus.Word{slices.Max(r.Words)}
}

// findRare returns where in d.record's description a rare word stands, with another word after it.
func (d *drawing) findRare() int {
	least, at := d.corpus.RankSeen(rareTimes), 0
	d.find(&d.all, func(r *corpus.Record) bool {
		words := r.Words[r.Description : r.Keywords-1]
		at = r.Description + rarest(words)
		return r.Words[at] >= least
	})
	return at
}

func (d *drawing) rarePhrase() {
	at := d.findRare()
	d.q.Words, d.q.Phrase = d.record.Words[at:at+2], true
}

// commonPhrase is the start of some title. Summaries of single words can do little for it.
func (d *drawing) commonPhrase() {
	d.q.Words, d.q.Phrase = d.find(&d.all, anyRecord).Words[:2+d.Below(2)], true
}

// prefix is a rare word less its last one to three letters, and at least five long.
func (d *drawing) prefix() {
	at := d.findRare()
	word := d.record.Words[at].String()
	d.q.Prefix = word[:min(len(word), max(5, len(word)-1-d.Below(3)))]
}

func (d *drawing) ids() {
	for range 1 + d.Below(3) {
		r := d.find(&d.all, anyRecord)
		d.q.IDs = append(d.q.IDs, d.corpus.Members[r.Archive].ID(r.Index))
	}
}

func (d *drawing) commonWord() {
	const firstNoun = 6 // nobody searches for "the"
	d.q.Words = []corpus.Word{corpus.Word(firstNoun * math.Pow(float64(firstBayRank)/firstNoun, d.Float()))}
}

func (d *drawing) sea() {
	d.commonWord()
	d.q.Area = corpus.Seas[d.Below(1+d.Below(len(corpus.Seas)))].Outline
}

// wide is a common word and a first year in a box some hundreds of kilometres across.
func (d *drawing) wide() {
	d.commonWord()
	d.q.From = d.since()
	d.box(d.corpus.Bays[d.find(&d.all, anyRecord).Bay].Centre, 1+4*d.Float())
}
