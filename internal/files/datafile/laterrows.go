package datafile

import (
	"cmp"
	"context"
	"slices"
	"strings"
)

// laterValues is how many values show what a column holds.
const laterValues = 100

// readLaterRows finds the first values of each column that is blank or absent in the first rows. They only complete what those rows have chosen,
// with a hemisphere, minutes, a zone, or a position where there was none. If they could choose anew, one late cell would change every record and its id.
func (im *File) readLaterRows(ctx context.Context, s *sample) error {
	wanted, known := map[string]int{}, map[string]bool{}
	for _, name := range s.names {
		if known[name] = true; s.isUnseen(name) {
			wanted[name] = laterValues
		}
	}
	p, size, open := im.newPass(), 0, s.mayGainNames()
	var it item
	for r := range p.rows(im.format) {
		if len(wanted) == 0 && !open || len(s.later) == 10*sampleRows || size > sampleBytes || ctx.Err() != nil {
			break
		}
		if it.read(&r, im.format) != nil || im.takesAsItIs(&it) {
			continue
		}
		shows := false
		for _, f := range it.columns {
			if open && !known[f.name] && len(known) < MaxTraits {
				name := strings.Clone(f.name)
				if known[name] = true; completes(name) && len(s.laterNames) < sampleRows {
					s.laterNames, wanted[name] = append(s.laterNames, name), laterValues
				}
			}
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

// mayGainNames holds for JSON, which has no header, unless its objects have a geometry and a time that need no other property.
func (s *sample) mayGainNames() bool {
	return s.cut && !s.isTable && slices.ContainsFunc(s.items, func(it item) bool {
		times, _ := stacTimes(it.columns)
		return it.members.get("geometry").json == "" || times == [3]string{}
	})
}

// completes holds for the name of a zone, or of a part of a coordinate other than its degrees. A maximum shows that min is no minutes.
func completes(name string) bool {
	return namesZones(name) || slices.ContainsFunc([]axisKind{longitude, latitude}, func(k axisKind) bool {
		h := k.heading(name)
		return h.ofAxis && (h.isFraction() || strings.Contains(h.stem, "max")) || (h.ofAxis || h.stem == "") && h.has(hemisphereWords+" "+signWords)
	})
}

// withLater returns the sample with those rows.
func (s *sample) withLater() *sample {
	wider := *s
	wider.items, wider.later = slices.Concat(s.items, s.later), nil
	wider.names, wider.laterNames = slices.Concat(s.names, s.laterNames), nil
	return &wider
}
