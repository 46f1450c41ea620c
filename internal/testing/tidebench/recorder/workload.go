package recorder

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"tidewater/internal/testing/tidebench/history"
)

const (
	day    = 24 * 60 * 60
	midway = 15_000*day + 1 // among the records' times
)

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

// skewed draws below n, small numbers far more often.
func skewed(dice *rand.Rand, n int) int { return int(float64(n) * math.Pow(dice.Float64(), 2.5)) }

func commonWord(dice *rand.Rand) string { return fmt.Sprint("c", skewed(dice, 60)) }

// newWord returns a word that no summary can hold yet.
func newWord(dice *rand.Rand) string { return fmt.Sprintf("w%016x", dice.Uint64()) }

// newRecords makes the records of one write. Their titles are the write's word, their own, and two common ones.
// Three archives share a home. One write in 25 is far from home, and so outside the archive's pledge.
func (r *recorder) newRecords(dice *rand.Rand, archive, n int) []history.Record {
	place := rand.New(rand.NewPCG(r.Seed, uint64(archive/3)))
	if dice.IntN(25) == 0 {
		place = dice
	}
	lon, lat, batch := place.IntN(340_000)-170_000, place.IntN(150_000)-75_000, newWord(dice)
	records := make([]history.Record, n)
	for i := range records {
		start := int64(10_000+dice.IntN(10_000)) * day // whole days, so that the order has ties
		records[i] = history.Record{
			ID:         fmt.Sprintf("%s-%x", r.mark, dice.Uint64()>>16),
			Start:      start,
			End:        start + pick[int64](dice, 0, 0, 0, 40*day),
			Title:      strings.Join([]string{batch, newWord(dice), commonWord(dice), commonWord(dice)}, " "),
			Instrument: fmt.Sprint("tool", skewed(dice, 400)),
		}
		if r.Hidden > 0 && dice.Float64() < r.Hidden {
			if records[i].Visibility = pick(dice, history.Members, history.Own, ""); records[i].Visibility == "" || dice.IntN(3) == 0 {
				records[i].Embargo = time.Now().Unix() + pick[int64](dice, -day, 1, 5, 20, day)
			}
		}
		if dice.IntN(30) > 0 {
			records[i].Point = []float64{float64(lon+dice.IntN(1000)) / 1000, float64(lat+dice.IntN(1000)) / 1000}
		}
	}
	return records
}

func (r *recorder) mayQueue(dice *rand.Rand) bool { return r.Queued > 0 && dice.Float64() < r.Queued }

func (r *recorder) anonymous(dice *rand.Rand) bool { return r.Hidden > 0 && dice.IntN(2) == 0 }

// newWrite returns an insert, a bulk, a replacement or a delete. Archives range from busy to nearly idle.
func (r *recorder) newWrite(dice *rand.Rand) *history.Write {
	w := &history.Write{Kind: pick(dice, history.Bulk, history.Bulk, history.Insert, history.Replace, history.Delete)}
	if w.Kind == history.Insert || w.Kind == history.Bulk && dice.IntN(4) > 0 {
		w.Node = skewed(dice, len(r.nodes))
		w.Records = r.newRecords(dice, w.Node, 1)
		if w.Kind == history.Bulk {
			w.Records = r.newRecords(dice, w.Node, 1+dice.IntN(6))
		}
		return w
	}
	earlier := r.recall(dice)
	w.Node, w.Records = earlier.Node, r.newRecords(dice, earlier.Node, 1)
	w.Records[0].ID = pick(dice, earlier.Records...).ID
	if w.Kind == history.Delete {
		w.Records = []history.Record{{ID: w.Records[0].ID}}
	}
	return w
}

// newOddWrite returns an insert of an id that may be taken, a spoilt bulk, or a bulk with ballast. Only every third
// archive gets much of that, since a node is seldom ruled out during a bulk load.
func (r *recorder) newOddWrite(dice *rand.Rand) *history.Write {
	earlier := r.recall(dice)
	w := &history.Write{Call: history.Call{Node: earlier.Node}, Kind: history.Bulk, Records: r.newRecords(dice, earlier.Node, 2)}
	w.Records[0].ID = pick(dice, earlier.Records...).ID
	switch kind := dice.IntN(8); {
	case kind == 0:
		w.Kind, w.Records = history.Insert, w.Records[:1]
	case kind == 1:
		w.Spoilt = true
	case kind == 2 && w.Node%3 == 0:
		w.Ballast = dice.IntN(r.Ballast + 1)
	default:
		w.Ballast = min(r.Ballast, 60)
	}
	return w
}

// ballast returns records like a write's, with ids and words of their own. They cause flushes, merges and new
// filters at no cost to the judge.
func ballast(w *history.Write) []history.Record {
	records := make([]history.Record, w.Ballast)
	dice := rand.New(rand.NewPCG(w.Records[0].Digest(), 0))
	for i := range records {
		records[i] = w.Records[i%len(w.Records)]
		records[i].ID, records[i].Title = newWord(dice), newWord(dice)+" "+commonWord(dice)
	}
	return records
}

// newQuery returns conditions that a record of an archive meets.
func newQuery(dice *rand.Rand, archive int, record history.Record) (q history.Query) {
	words := strings.Fields(record.Title)
	around := func(reach float64) []float64 {
		if p := record.Point; p != nil {
			return []float64{p[0] - reach, p[1] - reach, p[0] + reach, p[1]} // the record lies on the edge
		}
		return nil
	}
	switch dice.IntN(16) {
	case 0, 1:
		q.Phrases = words[:1]
	case 2:
		q.Phrases = []string{words[1] + " " + words[2], newWord(dice)}
	case 3:
		q.Prefix = words[1][:4+dice.IntN(8)]
	case 4, 5, 6:
		q.Phrases, q.Box, q.From = words[2:3], around(1), record.End
	case 7, 8:
		q.Box, q.Within = around(0.01), record.Point != nil && dice.IntN(2) == 0
	case 9:
		q.Box, q.From, q.To = around(2), record.Start-100*day, record.Start
	case 10:
		q.From, q.To = record.End, record.End
	case 11:
		q.Tag, q.Not = record.Instrument, commonWord(dice)
	case 12:
		q.IDs = []string{record.ID}
	case 13:
		q.Archives = []int{archive}
	case 14:
		q.Phrases = words[2:]
	}
	return q
}

func newOptions(dice *rand.Rand, q history.Query) history.Options {
	o := history.Options{
		Limit:       pick(dice, 3, 10, 10, 25),
		Order:       pick(dice, history.Newest, history.Newest, history.Oldest),
		Count:       dice.IntN(3) == 0,
		DeadlineMS:  pick(dice, 30, 100, 250, 750, 750, 750, 2000),
		MaxFanout:   pick(dice, 0, 0, 0, 0, 0, 0, 1, 5),
		MinCoverage: pick(dice, 0, 0, 0, 0.7, 1, 1),
		Explain:     dice.IntN(2) == 0,
	}
	if q.Phrases != nil && dice.IntN(8) == 0 {
		o.Order = history.Relevance
	}
	return o
}
