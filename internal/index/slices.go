package index

import (
	"slices"

	"tidewater/internal/record"
)

// Slices cuts all time into at most n spans, oldest first, that hold about equal
// shares of the live docs of parts, for one Merge each. Docs with equal sort
// times stay together, so a span may hold far more than its share.
func Slices(parts []Part, n int) (spans []record.Span, err error) {
	defer guard(&err, trapFaults())
	docs := 0
	for _, p := range parts {
		docs += p.Source.Len()
	}
	var sample []record.Time
	for _, p := range parts {
		s, err := segmentOf(p)
		if err != nil {
			return nil, err
		}
		for doc := uint32(0); doc < s.layout.Docs; doc += uint32(sampleStride(docs)) {
			if !p.Deleted.Has(doc) {
				sample = append(sample, s.sort(doc))
			}
		}
	}
	slices.Sort(sample)
	rest := record.AllTime
	for i := 1; i < n && len(sample) > 0; i++ {
		if cut := sample[i*len(sample)/n]; cut > max(rest.Start, sample[0]) {
			spans = append(spans, record.Span{Start: rest.Start, End: cut - 1})
			rest.Start = cut
		}
	}
	return append(spans, rest), nil
}
