package mix

import (
	"time"

	"tidewater/internal/local/corpus"
)

// holdoutRecipe is kept for final figures. Whoever tunes the node should neither read this file nor profile its mix.
const holdoutRecipe = "h1:17,h2:13,h3:9,h4:18,h5:8,h6:9,h7:4,h8:7,h9:6,h10:4,h11:3,h12:2"

var holdoutKinds = map[string]func(*drawing){
	"h1": oftenSaved(func(d *drawing) { // a word and one of two others, along a stretch of coast
		d.box(d.inBay(), 0.2+0.8*d.Float())
		words := d.subjectWords(3)
		d.q.Words, d.q.AnyOf, d.q.From = words[:1], words[1:], d.since()
	}),
	"h2": func(d *drawing) { // what was known of a bay before some year
		d.period()
		d.q.From = Dawn
	},
	"h3": oftenSaved(func(d *drawing) { // a place by its name, and either of two words but not a third
		name := corpus.PlaceName(d.someBay(anyRecord))
		words := d.subjectWords(3)
		d.q.Words, d.q.AnyOf, d.q.NoneOf = []corpus.Word{name}, words[:2], words[2:]
	}),
	"h4": func(d *drawing) { // the bay in the news, by its name or in a box with some words
		if bay := d.hotBay(2500 * time.Millisecond); d.Chance(0.3) {
			d.q.Words = []corpus.Word{corpus.PlaceName(bay)}
		} else {
			d.box(d.corpus.Bays[bay].Centre, 0.1+0.5*d.Float())
			d.q.AnyOf = d.subjectWords(2 + d.Below(5))
		}
	},
	"h5": func(d *drawing) { // one season's work with an instrument, wholly inside a bay
		d.inBay()
		d.around(120)
		d.q.Within, d.q.Instruments = true, d.record.Instruments
	},
	"h6": func(d *drawing) { // a script that reads some years of a window in larger pages, forwards or backwards
		d.pan()
		d.years(4)
		d.q.Limit, d.q.MorePages, d.q.Order = 50, 2+d.Below(8), []Order{Newest, Newest, Oldest}[d.Below(3)]
	},
	"h7": func(d *drawing) { // a whole title
		r := d.find(&d.all, anyRecord)
		d.q.Words, d.q.Phrase = r.Words[:r.Description], true
	},
	"h8": oftenSaved(func(d *drawing) { // a dashboard's chart of a window
		d.pan()
		d.years(3)
		d.q.Count, d.q.GroupBy = true, []Grouping{ByMonth, ByMonth, ByInstrument}[d.Below(3)]
	}),
	"h9": func(d *drawing) { // a word in a bay, by one instrument or else recent
		d.inBay()
		d.q.Words = d.subjectWords(1)
		d.q.Filter = joined("OR", d.instrument(), joined("NOT", &Filter{Op: "<", Name: "datetime", Values: []int64{d.since()}}))
	},
	"h10": func(d *drawing) { // a list of rare names
		for range 2 + d.Below(4) {
			d.rare()
			d.q.AnyOf, d.q.Words = append(d.q.AnyOf, d.q.Words...), nil
		}
	},
	"h11": func(d *drawing) { // a word that is still being typed, in a bay
		d.inBay()
		word := d.subjectWord().String()
		d.q.Prefix = word[:min(len(word), 4)]
	},
	"h12": oftenSaved(func(d *drawing) { // the best records about a place and a subject
		d.place()
		d.q.Order = Relevance
	}),
}
