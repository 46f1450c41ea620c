package store

import (
	"cmp"
	"io"
	"math/bits"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

// leastRuns is how many runs a batch must fill before it is always split. The merge costs CPU, which a usual bulk of 64 MiB is spared.
const leastRuns = 8

// writeRecords makes one durable segment of records with distinct ids. Indexing takes about 25 bytes of memory for each
// word, and 200 more for each distinct one. So many words are indexed in runs, each to a file of its own, which are then merged.
func (st *stage) writeRecords(b basis, records []*record.Record) (*segment, error) {
	write := func(run []*record.Record, first *index.Segment) (*segment, error) {
		return st.folder.writeSegment(b, func(w io.Writer, like *index.Segment) error {
			_, err := index.Write(w, run, cmp.Or(first, like))
			return err
		})
	}
	if sampleFitsAtOnce(records, st.limits.run) {
		return write(records, nil)
	}
	runs := splitByWords(records, st.limits.run)
	if fitsAtOnce(len(runs), st.limits.run, jsonBytes(records)) {
		return write(records, nil)
	}
	var parts []index.Part
	var first *index.Segment // the others share its compression, so that the merge copies their bodies
	for _, run := range runs {
		seg, err := write(run, first)
		if err != nil {
			return nil, err
		}
		defer st.folder.discard(fileName(seg.file, segmentSuffix))
		defer seg.release()
		parts, first = append(parts, index.Part{Source: seg.Segment}), cmp.Or(first, seg.Segment)
	}
	return st.folder.writeSegment(b, func(w io.Writer, _ *index.Segment) error {
		_, err := index.Merge(w, parts, first, func() bool { return false })
		return err
	})
}

// fitsAtOnce reports whether a batch of some bytes, which fills so many runs of some words, is spared the merge.
// One that is dear for its size is not, since memory is granted to writes by their size.
func fitsAtOnce(runs, words, bytes int) bool {
	const leastWordBytes = 3
	return runs <= leastRuns && (runs-1)*words*leastWordBytes <= bytes
}

// sampleFitsAtOnce spares most large batches the count of all their words. It counts an even sample, in which more words
// are new than in the whole. A large record could hide between two of the sample's, so a batch with one is left in doubt.
func sampleFitsAtOnce(records []*record.Record, words int) bool {
	const share, leastRecords, largest = 16, 4096, 64 << 10
	if len(records) < leastRecords || words < share {
		return false
	}
	sample, seen, taken := make([]*record.Record, 0, len(records)/share+1), 0, 0
	for _, r := range records {
		if len(r.JSON) > largest {
			return false
		}
		if seen += len(r.JSON); taken*share <= seen {
			sample, taken = append(sample, r), taken+len(r.JSON)
		}
	}
	return fitsAtOnce(len(splitByWords(sample, words/share)), words, seen)
}

func jsonBytes(records []*record.Record) (size int) {
	for _, r := range records {
		size += len(r.JSON)
	}
	return size
}

// splitByWords cuts records into runs that take about the memory of so many words that repeat. With 0 it makes one run.
func splitByWords(records []*record.Record, most int) (runs [][]*record.Record) {
	// What a record costs besides its words, and a word more at its first use, in words. The latter is mostly its keys in the summary.
	const perRecord, perNewWord = 4, 8
	const atOnce = 256
	seen := make(seenWords, 1<<bits.Len(uint(jsonBytes(records)/8)))
	start, words := 0, 0
	var hashes []uint64
	for i, r := range records {
		if words >= most && most > 0 {
			runs, start, words = append(runs, records[start:i]), i, 0
		}
		hashes = hashes[:0]
		for word := range r.Words() {
			if hashes = append(hashes, xxh3.HashString(word)); len(hashes) == atOnce {
				words, hashes = words+atOnce+perNewWord*seen.add(hashes), hashes[:0]
			}
		}
		for _, tag := range r.Tags {
			hashes = append(hashes, xxh3.HashString(tag))
		}
		words += perRecord + len(hashes) + perNewWord*seen.add(hashes)
	}
	return append(runs, records[start:])
}

// seenWords has a bit for the hash of each word. It takes few new words for seen, since it has a bit for each byte of their records.
type seenWords []byte

// add takes the hashes of some words, and returns how many are new. It has no branch, so that its cache misses overlap.
func (s seenWords) add(hashes []uint64) (fresh int) {
	for _, hash := range hashes {
		at := &s[hash>>3&uint64(len(s)-1)]
		fresh += int(^*at >> (hash % 8) & 1)
		*at |= 1 << (hash % 8)
	}
	return fresh
}
