package store

import "tidewater/internal/storage/index"

// A segment is outdated if its format is an earlier one, or it lacks a section that this version derives from the records, or
// has one that another version derived. It answers rightly all the same, but slowly. Any merge
// brings its inputs up to date, so a rebuild is a merge of one segment: it survives a crash,
// and reaches mirrors and backups, as every merge does.

// rebuild rewrites the smallest outdated segment that there is room for, and reports whether it did.
func (r *rewriter) rebuild() (bool, error) {
	if r.current.Load().outdatedRecords() == 0 {
		return false, nil
	}
	// An attempt that cannot fit would fill the disk, and fail the writes beside it.
	free := r.folder.fs.Room()
	return r.mergeOne(func(snap *Snapshot, part int) bool {
		return outdated(snap.parts[part]) && snap.origins[part].segment.Size()/2*3 <= free
	})
}

// Outdated returns how many live records are in segments that wait for their rebuild.
func (s *Store) Outdated() int64 { return s.current.Load().outdatedRecords() }

func (snap *Snapshot) outdatedRecords() (records int64) {
	for _, part := range snap.parts {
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
