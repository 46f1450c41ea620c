package ask

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Search is the payload of OpSearch.
type Search struct {
	// Bodies is how many of the leading hits come with their records.
	Bodies int
	// Bytes cuts those records short: none is added once the reply's ids and records come
	// to so many. If it is zero, none is added that would take them past FirstBytes.
	Bytes int
	// Resumes, if not zero, is the ID of the request whose reply this one continues. The owner reads the same snapshot
	// again if it has kept that.
	Resumes uint64
	// Undeleted, if not zero, wants no hits at all unless the owner knows that none of their ids was deleted for so long before.
	Undeleted time.Duration
	// ETags wants each record's ETag in its place. The limits still count the records. An owner of an earlier release sends those.
	ETags bool
	// Since, if not nil, wants Changes after that place, up to the page's Limit. With no Limit it wants only the present place.
	Since *changes.Place
	Page  query.Page
	Query []byte // as encoded by query.Query.Append
}

const (
	// FirstBytes holds the largest page of ordinary records.
	FirstBytes = 512 << 10
	// changeBytes is more than a page's ids can take, so a page of changes always has room for a record.
	changeBytes = 1 << 20
	// MaxBytes is the most that a Search can ask for.
	MaxBytes = 4 << 20
	// MaxHits bounds an encoded Hits, which may go past its Bytes by one record and the tags.
	MaxHits = MaxBytes + record.MaxSize + 64*query.MaxLimit
)

// Room returns the bytes of ids and records from which no record is added.
func (s *Search) Room() int {
	if s.Since != nil {
		return changeBytes
	}
	return cmp.Or(s.Bytes, FirstBytes)
}

// Keeps reports whether a record that was added within Room stays in the reply, if it brings the ids and records to some bytes.
func (s *Search) Keeps(bytes int) bool { return s.Bytes > 0 || bytes <= FirstBytes }

// The fields of a Search.
const (
	tagBodies  = 1*wire.Field | wire.Number | wire.Required
	tagPage    = 2*wire.Field | wire.Blob | wire.Required
	tagQuery   = 3*wire.Field | wire.Blob | wire.Required
	tagBytes   = 4*wire.Field | wire.Number
	tagResumes = 5*wire.Field | wire.Number

	tagUndeleted  = 20*wire.Field | wire.Number | wire.Required // in milliseconds
	tagETags      = 21*wire.Field | wire.Number
	tagSince      = 22*wire.Field | wire.Blob | wire.Required
	tagSinceRests = 23*wire.Field | wire.Number // follows tagSince
)

// Append encodes s.
func (s *Search) Append(dst []byte) []byte {
	dst = wire.AppendNested(wire.AppendUint(dst, tagBodies, s.Bodies), tagPage, s.Page.Append)
	dst = wire.AppendUint(wire.AppendUint(dst, tagBytes, s.Bytes), tagResumes, s.Resumes)
	dst = wire.AppendFlag(wire.AppendUint(dst, tagUndeleted, s.Undeleted.Milliseconds()), tagETags, s.ETags)
	if s.Since != nil {
		dst = wire.AppendUint(wire.AppendNested(dst, tagSince, s.Since.Append), tagSinceRests, s.Since.Rests())
	}
	if len(s.Query) == 0 {
		return dst
	}
	return AppendQuery(dst, s.Query)
}

// AppendQuery completes a Search that was encoded with no Query.
func AppendQuery(dst, query []byte) []byte { return wire.AppendBlob(dst, tagQuery, query) }

// isPiece reports whether an encoded Search has its Bytes set.
func isPiece(payload []byte) bool {
	for f := wire.NewFields(payload); f.Next(); {
		if f.Tag == tagBytes {
			return true
		}
	}
	return false
}

// ParseSearch decodes a search. Its query aliases payload.
func ParseSearch(payload []byte) (s Search, err error) {
	f := wire.NewFields(payload)
	for f.Next() {
		switch f.Tag {
		case tagBodies:
			s.Bodies = f.Bounded(query.MaxLimit)
		case tagBytes:
			s.Bytes = int(min(f.Uint(), MaxBytes))
		case tagUndeleted:
			s.Undeleted = time.Duration(f.Bounded(math.MaxInt32)) * time.Millisecond
		case tagETags:
			s.ETags = f.Flag()
		case tagSince:
			s.Since = new(changes.Place)
			*s.Since, err = changes.ParsePlace(f.Blob())
			f.Check(err)
		case tagSinceRests:
			if rests := f.Uint(); s.Since != nil {
				s.Since.SetRests(rests)
			}
		case tagResumes:
			s.Resumes = f.Uint()
		case tagPage:
			s.Page, err = query.ParsePage(f.Blob())
			f.Check(err)
		case tagQuery:
			s.Query = payloadOf(&f)
		default:
			f.Unknown()
		}
	}
	return s, f.Err()
}

// Hit is one match. Body is empty if only the sort key was sent.
type Hit struct {
	Rank     int64
	ID, Body []byte
	Rest     int32 // as in a query.Position
}

// Position returns the hit's place in the order of the whole alliance.
func (h *Hit) Position(archive string) query.Position {
	return query.Position{Rank: h.Rank, Rest: h.Rest, Archive: archive, ID: string(h.ID)}
}

// Hits is one archive's best matches, in page order.
type Hits struct {
	List  []Hit
	More  bool  // the archive has matches after these, and not below the page's floor
	Count int64 // all of its matches, if they were counted
	// Seq is the write sequence of the snapshot that was read, or zero if the owner does not say.
	Seq uint64
}

// The fields of Hits. A rank begins a hit, and the fields up to the next rank belong to that hit.
const (
	tagMore  = 1*wire.Field | wire.Number | wire.Required
	tagCount = 2*wire.Field | wire.Number | wire.Required
	tagRank  = 3*wire.Field | wire.Number | wire.Required
	tagHitID = 4*wire.Field | wire.Blob | wire.Required
	tagBody  = 5*wire.Field | wire.Blob | wire.Required
	tagSeq   = 7*wire.Field | wire.Number
	tagRest  = 31*wire.Field | wire.Number | wire.Required
)

// AppendHits starts the reply to OpSearch, and AppendHit continues it.
func AppendHits(dst []byte, more bool, count int64) []byte {
	return wire.AppendUint(wire.AppendFlag(dst, tagMore, more), tagCount, count)
}

// AppendSeq appends the write sequence of a reply, before its hits.
func AppendSeq(dst []byte, seq uint64) []byte { return wire.AppendUint(dst, tagSeq, seq) }

// AppendHit appends the next hit of a reply.
func AppendHit(dst []byte, rank int64, id string, body []byte) []byte {
	dst = wire.AppendBlob(wire.AppendInt(dst, tagRank, rank), tagHitID, id)
	if len(body) == 0 {
		return dst
	}
	return wire.AppendBlob(dst, tagBody, body)
}

// AppendRest gives the last hit of a reply its Rest.
func AppendRest(dst []byte, rest int32) []byte {
	if rest == 0 {
		return dst
	}
	return wire.AppendInt(dst, tagRest, int(rest))
}

// maxCount keeps a sum over any roster from overflowing.
const maxCount = 1 << 42

// ParseHits decodes archive's reply to a request for page. The hits alias payload.
// It checks that they are in order and after the page's start, which merging relies on.
func ParseHits(payload []byte, archive string, page *query.Page) (h Hits, err error) {
	f := wire.NewFields(payload)
	for f.Next() {
		switch last := len(h.List) - 1; {
		case f.Tag == tagMore:
			h.More = f.Flag()
		case f.Tag == tagCount:
			h.Count = int64(f.Bounded(maxCount))
		case f.Tag == tagSeq:
			h.Seq = f.Uint()
		case f.Tag == tagRank && len(h.List) == page.Limit, (f.Tag == tagHitID || f.Tag == tagBody || f.Tag == tagRest) && last < 0:
			f.Fail()
		case f.Tag == tagRank:
			h.List = append(h.List, Hit{Rank: f.Int()})
		case f.Tag == tagHitID:
			h.List[last].ID = f.Blob()
		case f.Tag == tagRest:
			h.List[last].Rest = int32(f.Int())
		case f.Tag == tagBody:
			h.List[last].Body = f.Blob()
		default:
			f.Unknown()
		}
	}
	if err := f.Err(); err != nil {
		return Hits{}, err
	}
	return h, h.check(archive, page)
}

// MostBytes returns a size that no sound encoding of h passes. It leaves room for fields that a later release may add.
func (h *Hits) MostBytes() int {
	const perReply, perHit = 4 << 10, 256
	most := perReply
	for _, hit := range h.List {
		most += perHit + len(hit.ID) + len(hit.Body)
	}
	return most
}

func (h *Hits) check(archive string, page *query.Page) error {
	for i := range h.List {
		hit := &h.List[i]
		if len(hit.ID) == 0 || len(hit.ID) > record.MaxIDSize {
			return errors.New("an id is empty or too long")
		}
		if last := &h.List[max(i-1, 0)]; i > 0 && cmp.Or(cmp.Compare(last.Rank, hit.Rank), cmp.Compare(last.Rest, hit.Rest), bytes.Compare(hit.ID, last.ID)) <= 0 {
			return errors.New("the hits are out of order")
		}
	}
	switch {
	case len(h.List) > 0 && page.After != nil && h.List[0].Position(archive).Compare(*page.After) <= 0:
		return errors.New("a hit belongs to an earlier page")
	case h.More && len(h.List) < page.Limit:
		return errors.New("the page is short, though there is more")
	case page.Count && h.Count < int64(len(h.List)):
		return errors.New("there are more hits than were counted")
	}
	return nil
}
