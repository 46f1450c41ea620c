package api

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/model/sources"
)

// The ids that are written are noted for rewritesFor after a listing, up to maxRewrites of them, in about 40 MiB.
const rewritesFor, maxRewrites = time.Hour, 1 << 20

// rewrites tells whether a record has been written since it was listed. Its ETag cannot, if it was written with the same content.
// It sees only the writes that this process leads, so it cannot tell once the archive's epoch has changed.
type rewrites struct {
	mu      sync.Mutex
	process uint64            // tells this process's counts from those of others; 0 before the first listing
	count   uint64            // of the writes that have ended
	known   uint64            // every write with a higher count is in written
	written map[uint64]uint64 // by the hash of an id, the count of its last write
	listed  time.Time         // when the last listing began
}

// listMark is the moment of a listing.
type listMark struct {
	writer uint64 // the sum of rewrites.process and the epoch
	count  uint64
	seq    uint64 // the store's write sequence
}

const listMarkFormat = "%x.%x.%x"

func (m listMark) String() string { return fmt.Sprintf(listMarkFormat, m.writer, m.count, m.seq) }

func parseListMark(text string) (m listMark, ok bool) {
	_, err := fmt.Sscanf(text, listMarkFormat, &m.writer, &m.count, &m.seq)
	return m, err == nil
}

// unsaved returns the sources.Intent.Unsaved of an import. A mark that cannot be read is one from before every write.
func (s *server) unsaved(r *http.Request) func(id string) bool {
	text := r.Header.Get(sources.SavedHeader)
	if text == "" {
		return nil
	}
	mark, ok := parseListMark(text)
	epoch := s.epoch()
	return func(id string) bool { return !ok || s.rewrites.since(mark, id, epoch) }
}

// epoch changes whenever either of the archive's machines takes the lead. It is zero unless they are paired.
func (s *server) epoch() uint64 {
	if pair := s.node.Pairing(); pair != nil {
		return pair.Epoch
	}
	return 0
}

// mark is called before a listing takes its snapshot, whose sequence the caller adds.
func (r *rewrites) mark(epoch uint64) listMark {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.listed = time.Now(); r.process == 0 {
		r.process = rand.Uint64() | 1 //nolint:gosec // not a secret
	}
	return listMark{writer: r.process + epoch, count: r.count}
}

// note is called at the end of a write that may have stored records, before its turn is over.
func (r *rewrites) note(ids idset.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count++; time.Since(r.listed) > rewritesFor || len(r.written)+len(ids) > maxRewrites {
		r.written, r.known = nil, r.count
		return
	}
	if r.written == nil {
		r.written = map[uint64]uint64{}
	}
	for _, id := range ids {
		r.written[id] = r.count
	}
}

// since reports whether a record may have been written after a listing.
// The store's sequence cannot stand in for the notes, since an import that changes nothing leaves it as it was.
func (r *rewrites) since(m listMark, id string, epoch uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return m.writer != r.process+epoch || m.count < r.known || r.written[idset.Hash(id)] > m.count
}
