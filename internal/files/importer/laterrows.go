package importer

import (
	"cmp"
	"context"
	"slices"
)

// laterValues is how many values show what a column holds.
const laterValues = 100

// readLaterRows finds the first values of each column that is blank in the first rows. They only complete what those rows have chosen,
// with a hemisphere, minutes, a zone, or a position where there was none. If they could choose anew, one late cell would change every record and its id.
func (im *Import) readLaterRows(ctx context.Context, s *sample) error {
	wanted := map[string]int{}
	for _, name := range s.filter(s.isUnseen) {
		wanted[name] = laterValues
	}
	p, size := im.newPass(), 0
	var it item
	for r := range p.rows(im.format) {
		if len(wanted) == 0 || len(s.later) == 10*sampleRows || size > sampleBytes || ctx.Err() != nil {
			break
		}
		if it.read(&r, im.format) != nil {
			continue
		}
		shows := false
		for _, f := range it.columns {
			if f.text != "" && wanted[f.name] > 0 {
				if shows, wanted[f.name] = true, wanted[f.name]-1; wanted[f.name] == 0 {
					delete(wanted, f.name)
				}
			}
		}
		if shows {
			s.later, size, it = append(s.later, it), size+r.size, item{}
		}
	}
	return cmp.Or(p.err, ctx.Err())
}

// withLater returns the sample with those rows.
func (s *sample) withLater() *sample {
	wider := *s
	wider.items, wider.later = slices.Concat(s.items, s.later), nil
	return &wider
}
