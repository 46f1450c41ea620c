package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/schema"
	"tidewater/internal/node"
	"tidewater/internal/node/port"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// thumbnail is the read of one record, so a picture is hidden and deleted exactly as that is.
func (s *server) thumbnail(w *port.Timed, r *http.Request) error {
	return s.sendOne(w, r, record.ThumbnailType, func(hit planner.Hit) ([]byte, error) {
		jpeg := record.Thumbnail(hit.Body)
		if jpeg == nil {
			return nil, problemf(http.StatusNotFound, "the record %.200q of %s holds no thumbnail", hit.ID, hit.Archive)
		}
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff") // the bytes are any writer's
		return jpeg, nil
	})
}

// itemFor returns a stored body as the Item that a request prefers.
func itemFor(r *http.Request, body []byte, archive, id string) []byte {
	if !prefers(r, schema.InlineThumbnails) {
		body = record.WithThumbnailAddress(body, archive, id, baseURL(r))
	}
	return record.AppendItem(nil, body, archive, id, baseURL(r))
}

// keepsPictures reports whether an archive is known to give its picture back to a record that is written with the address of that.
// One of 0.5.0 would store the address, so its records are served with their pictures.
func keepsPictures(members []node.Member, archive string) bool {
	return slices.ContainsFunc(members, func(m node.Member) bool { return m.Archive == archive && m.KnowsPartTime }) // which came in the same release
}

// givesAddress reports whether a page has the address of a record's picture in place of that.
func (s *search) givesAddress(hit planner.Hit) bool {
	if s.thumbnails || !record.HoldsPicture(hit.Body) {
		return !s.thumbnails
	}
	if s.members == nil {
		s.members = s.node.Members()
	}
	return keepsPictures(s.members, hit.Archive)
}

// mayBeOldCopier holds for a search by a command that does not name itself. The export and forward of 0.5.0 cannot ask for pictures.
func mayBeOldCopier(r *http.Request, body gjson.Result) bool {
	return strings.HasPrefix(r.UserAgent(), "Go-http-client/") && body.Get("min_coverage").Exists()
}

func (s *server) namesOwnThumbnail(op store.Op) bool {
	return op.Record != nil && op.Record.NamesOwnThumbnail(s.cfg.Archive)
}

// keepThumbnails gives back its picture to each record that was read with the address of that, and is now written again.
func (s *server) keepThumbnails(snap *store.Snapshot, ops []store.Op) error {
	if !slices.ContainsFunc(ops, s.namesOwnThumbnail) {
		return nil
	}
	var refusal error
	err := snap.GetAll(ops, func(i int, stored []byte) { refusal = cmp.Or(refusal, s.keepThumbnail(&ops[i], stored)) })
	return cmp.Or(err, refusal)
}

func (s *server) keepThumbnail(op *store.Op, stored []byte) error {
	if !s.namesOwnThumbnail(*op) {
		return nil
	}
	whole, err := op.Record.WithThumbnailOf(stored)
	if err != nil {
		return badRequest("%.200q, with its thumbnail: %v; nothing was written", op.ID, err)
	}
	op.Record = whole
	return nil
}
