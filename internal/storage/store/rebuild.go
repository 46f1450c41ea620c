package store

import "tidewater/internal/storage/index"

// A segment is outdated if its format is an earlier one, or it lacks a section that this version derives from the records, or
// has one that another version derived. It answers rightly all the same, but slowly. Any merge
// brings its inputs up to date, so a rebuild is a merge of one segment: it survives a crash,
// and reaches mirrors and backups, as every merge does.

// rebuild rewrites the smallest outdated segment that there is room for, and reports whether it did.
func (s *Store) rebuild() (bool, error) {
	if s.Outdated() == 0 {
		return false, nil
	}
	// An attempt that cannot fit would fill the disk, and fail the writes beside it.
	free := s.cfg.FS.Room()
	return s.mergeOne(func(snap *Snapshot, part int) bool {
		return s.outdated(snap.parts[part]) && snap.origins[part].segment.Size()/2*3 <= free
	})
}

// Outdated returns how many live records are in segments that wait for their rebuild.
func (s *Store) Outdated() (records int64) {
	for _, part := range s.current.Load().parts {
		if s.outdated(part) {
			records += int64(live(part))
		}
	}
	return records
}

func (s *Store) outdated(part index.Part) bool {
	seg, ok := part.Source.(*index.Segment)
	return ok && seg.Outdated()
}
