package store

import "tidewater/internal/index"

// A segment is outdated if it lacks a section that this version derives from the records, or
// has one that another version derived. It answers rightly all the same, but slowly. Any merge
// brings its inputs up to date, so a rebuild is a merge of one segment: it survives a crash,
// and reaches mirrors and backups, as every merge does.

// rebuild rewrites the smallest outdated segment, and reports whether it did.
func (s *Store) rebuild() (bool, error) {
	if s.Outdated() == 0 {
		return false, nil
	}
	return s.merge(func(idle []candidate) []candidate {
		for i, c := range idle {
			if outdated(s.current.Load().parts[c.part]) && s.mayStartLocked(c) {
				return idle[i : i+1]
			}
		}
		return nil
	})
}

// Outdated returns how many live records are in segments that wait for their rebuild.
func (s *Store) Outdated() (records int64) {
	for _, part := range s.current.Load().parts {
		if outdated(part) {
			records += int64(live(part))
		}
	}
	return records
}

func outdated(part index.Part) bool {
	seg, ok := part.Source.(*index.Segment)
	return ok && seg.Outdated()
}
