package mix

import "tidewater/internal/local/corpus"

// Write is one request to one archive: a batch of inserts and replacements, or the delete of one record.
type Write struct {
	Versions []corpus.Version
	Delete   bool
}

// remembered is how many of an archive's latest inserts may be replaced or deleted.
const remembered = 64

// RecordsPerWrite returns the mean size of a Write.
func (m *Mix) RecordsPerWrite() float64 {
	var sum int
	for _, size := range m.batchSizes {
		sum += size
	}
	return 1 / (m.deleteShare + (1-m.deleteShare)*float64(len(m.batchSizes))/float64(sum))
}

// Writer draws writes to live archives, in proportion to their size. It is for one goroutine.
type Writer struct {
	mix           *Mix
	dice          corpus.Dice
	share, shares int64
	stamp         int64
	recent        map[int][]uint64
}

// Writer returns the writer of one of several drivers. No two of them use the same stamp.
func (m *Mix) Writer(share, shares int) *Writer {
	return &Writer{
		mix: m, dice: corpus.NewDice(m.seed, uint64(share), 1),
		share: int64(share), shares: int64(shares), recent: map[int][]uint64{},
	}
}

// Next returns a write to send now, in microseconds since 1970.
func (w *Writer) Next(now int64) Write {
	in := &w.mix.all
	if w.dice.Chance(w.mix.shares["coast"]) {
		in = &w.mix.storm
	}
	archive := in.archives[in.writers.Draw(&w.dice)]
	w.stamp = max(w.stamp, now-now%w.shares+w.share)
	if w.dice.Chance(w.mix.deleteShare * w.mix.RecordsPerWrite()) {
		return Write{Versions: []corpus.Version{w.version(archive, w.existing(archive))}, Delete: true}
	}
	var write Write
	replaced := map[uint64]bool{}
	recent := w.recent[archive]
	for range w.mix.batchSizes[w.dice.Below(len(w.mix.batchSizes))] {
		index := w.existing(archive)
		if replaced[index] || !w.dice.Chance(w.mix.replaceShare/(1-w.mix.deleteShare)) {
			index = uint64(w.stamp)
			recent = append(recent, index)
		}
		replaced[index] = true
		write.Versions = append(write.Versions, w.version(archive, index))
	}
	w.recent[archive] = recent[max(0, len(recent)-remembered):]
	return write
}

func (w *Writer) version(archive int, index uint64) corpus.Version {
	v := corpus.Version{Key: corpus.Key{Archive: archive, Index: index}, Stamp: w.stamp}
	w.stamp += w.shares
	return v
}

// existing draws a record that was written before. Half are recent inserts, which stand at the top of pages.
func (w *Writer) existing(archive int) uint64 {
	if recent := w.recent[archive]; len(recent) > 0 && w.dice.Chance(0.5) {
		return recent[w.dice.Below(len(recent))]
	}
	return uint64(w.dice.Below(int(w.mix.corpus.Members[archive].Size)))
}
