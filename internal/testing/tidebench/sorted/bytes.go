package sorted

import "tidewater/internal/local/corpus"

// RecordBytes is about what a record of an archive takes in a full piece, and in the entries beside that.
type RecordBytes struct{ Segment, Entries int64 }

// UsualBytes is the mean of the field corpus.
var UsualBytes = RecordBytes{152, 30}

// BytesOf goes by an archive's footprints, ids and reach. That fitted seven unlike archives, with segments of 141 to 172 bytes, within 2%.
func BytesOf(c *corpus.Corpus, archive int) RecordBytes {
	const sample = 1000
	a, points, b := &c.Members[archive], int64(0), RecordBytes{126, 23}
	var r corpus.Record
	for i := range int64(sample) {
		c.Locate(&r, corpus.Version{Key: corpus.Key{Archive: archive, Index: uint64(a.Size * i / sample)}})
		points += int64(len(r.Footprint.Points))
	}
	if b.Segment += points * 19 / 2 / sample; a.RandomIDs() {
		b.Segment, b.Entries = b.Segment+4, b.Entries+9
	}
	if a.Reach == corpus.Roaming {
		b.Entries += 22
	}
	return b
}
