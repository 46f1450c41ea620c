package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/idset"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/forward"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
)

const (
	// A page of a listing ends at listRecords, once its records' bodies come to listBytes, or where the memory for it ends.
	listRecords = 20_000
	listBytes   = 32 << 20
	// Past listClaim bytes of text, a page grows only into memory that nobody else is short of.
	listClaim = 4 << 20
	// listedTitle is how many characters of a title a listing shows.
	listedTitle = 70
	// maxListings is how many are made at once. That bounds what they hold before it can be charged: a page's ids, and one record.
	maxListings = 4
)

// list replies with the versions of this archive's records that meet a selection. It asks no other archive.
func (s *server) list(w http.ResponseWriter, r *http.Request) error {
	var asked selection
	if err := readStrictly(w, r, maxSearchSize, &asked); err != nil {
		return err
	}
	read, err := s.readSelection(&asked)
	if err != nil {
		return err
	}
	page := query.Page{Limit: listRecords}
	if asked.Cursor != "" {
		if page, err = resume(page, read.query, asked.Cursor, hashOfSynonyms(read.expanded)); err != nil {
			return err
		}
	}
	// A client that has only stopped sending looks like one that has left, so both are given the time of the longest search.
	began, from := time.Now(), placeIn(r.Context()).Origin()
	abandoned := func() bool { return time.Since(began) > ask.MaxDeadline && from.HungUpBy(time.Now()) }
	if asked.Cursor == "" {
		fence(r)
	}
	leave, err := s.awaitListing(r)
	if err != nil {
		return err
	}
	defer leave()
	account, out := s.transit.Open(), s.node.Permits().Open(r)
	defer account.Release()
	defer out.Close()
	l := listPage{asked: &asked, selected: read, account: account, mark: s.rewrites.mark(s.epoch()), followed: s.followed()}
	if err := s.scan(&l, page, abandoned); err != nil {
		return err
	}
	if err := s.awaitSafe(w, r); err != nil {
		return err
	}
	if queuedBy(r.Context()) != nil && len(l.entries) > 0 && s.node.Local().Withholds {
		return errUnshown
	}
	if forward.Of(r) != nil {
		w.Header().Set(listedAtHeader, strconv.FormatUint(l.mark.seq, 10))
	}
	return l.send(w, r, out, leave)
}

// send replies with those of the records that are not deleted. It calls encoded before the client sets the pace.
func (l *listPage) send(w http.ResponseWriter, r *http.Request, out *permit.Local, encoded func()) error {
	if len(l.entries) == 0 {
		body, _ := l.encode()
		send(w, http.StatusOK, jsonType, body)
		return nil
	}
	if err := out.Check(); err != nil {
		return problemf(http.StatusServiceUnavailable, "this machine cannot tell which records are deleted; try again, or ask the archive's other one: %v", err)
	}
	if err := l.dropDeleted(out); err != nil {
		return err
	}
	body, ends := l.encode()
	out.Locate(ends)
	encoded()
	sendSlowly(w, l.account, func() { port.SendRecords(w, r, out, func() { sendCompressed(w, r, l.account, jsonType, body) }) })
	return nil
}

// awaitListing waits for a listing's turn to be made. leave ends that, and may be called again.
func (s *server) awaitListing(r *http.Request) (leave func(), _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), uploadTime)
	defer cancel()
	if s.listings.Acquire(ctx, 1) != nil {
		return nil, errNoRoom
	}
	done := port.Working(r)
	return sync.OnceFunc(func() {
		done()
		s.listings.Release(1)
	}), nil
}

// listPage is a page of a listing that is being made. It is charged as it grows.
type listPage struct {
	*selected
	asked    *selection
	account  *memory.Account
	mark     listMark
	followed followed
	entries  []entry
	size     int    // of the entries' text
	next     string // the cursor of the next page, if there is one
}

// entry is one record of a listing.
type entry struct {
	id   uint64 // its hash
	text []byte // a sources.Listed
}

// entryOverhead is the memory of an entry besides its text, and of what its permit knows of it.
const entryOverhead = 2*int(unsafe.Sizeof(entry{})) + 64

// scan fills a listing from the store.
func (s *server) scan(l *listPage, page query.Page, stop func() bool) error {
	snap, err := s.node.Snapshot()
	if err != nil {
		return problemf(http.StatusServiceUnavailable, "%v", err)
	}
	defer snap.Release()
	l.mark.seq = snap.Seq()
	var found store.Result
	switch err := snap.Search(&found, l.query, page, store.Fetch{}, stop); {
	case errors.Is(err, store.ErrStopped):
		return notAcknowledged(err)
	case err != nil:
		return err
	}
	if err := l.gather(snap, found.Hits); err != nil {
		return err
	}
	if n := len(l.entries); found.More || n < len(found.Hits) {
		last := found.Hits[n-1]
		l.next = query.Cursor{Order: query.Newest, Basis: hashOfSynonyms(l.expanded), After: query.Position{Rank: last.Rank, Archive: s.cfg.Archive, ID: last.ID}}.String()
	}
	return nil
}

// gather adds the first of some hits, as many as the page has room for. It fails if that is none of them.
func (l *listPage) gather(snap *store.Snapshot, hits []store.Hit) (err error) {
	mark, read := l.mark.String(), 0
	for i, hit := range hits {
		listed := sources.Listed{Version: sources.Version{ID: hit.ID}}
		if !l.asked.IDsOnly {
			if hit.Body, err = snap.FirstBody(hits[i:], listClaim); err != nil {
				return err
			}
			listed = listedOf(hit, mark, l.asked.Whole)
			listed.FollowedFrom = l.followed.from(hit.ID, hit.Body)
		}
		text, err := encodeLarge(listed)
		if err != nil {
			return err
		}
		text = bytes.TrimSpace(text)
		take := l.account.Take
		if l.size >= listClaim {
			take = l.account.TakeSpare
		}
		if !l.add(hit.ID, text, take) {
			break
		}
		if read += len(hit.ID) + len(hit.Body); read >= listBytes {
			break
		}
	}
	if len(l.entries) == 0 && len(hits) > 0 {
		return errNoRoom
	}
	return nil
}

// add appends a record, if take grants the memory.
func (l *listPage) add(id string, text []byte, take func(int) bool) bool {
	if !take(2*len(text) + entryOverhead) { // it is copied into the reply
		return false
	}
	l.entries, l.size = append(l.entries, entry{idset.Hash(id), text}), l.size+len(text)
	return true
}

func listedOf(hit store.Hit, mark string, whole bool) sources.Listed {
	title := gjson.GetBytes(hit.Body, "properties.title").Str
	start := []rune(title[:min(len(title), listedTitle*utf8.UTFMax)])
	listed := sources.Listed{
		Version:  sources.Version{ID: hit.ID, ETag: record.ETag(hit.Body), Listed: mark},
		Datetime: record.Time(hit.Rank).String(), Title: string(start[:min(len(start), listedTitle)]),
	}
	if whole {
		listed.Record = hit.Body
	}
	return listed
}

// dropDeleted fills a permit with the listing's records, and leaves out those that have been deleted since they were read.
func (l *listPage) dropDeleted(out *permit.Local) error {
	hashes := make([]uint64, len(l.entries))
	for i, e := range l.entries {
		hashes[i] = e.id
	}
	var gone []uint64
	for _, r := range out.Fill(idset.Of(hashes), l.mark.seq) {
		if r.Seq == permit.UnknownSeq {
			return notAcknowledged(delivery.ErrWithdrawn)
		}
		gone = append(gone, r.IDs...)
	}
	deleted := idset.Of(gone)
	l.entries = slices.DeleteFunc(l.entries, func(e entry) bool { return deleted.HasAny([]uint64{e.id}) })
	return nil
}

// encode turns the entries into a sources.Listing, and also returns where each record ends in it, by the hash of its id.
func (l *listPage) encode() (body []byte, ends map[uint64]int) {
	const frame = `{"records":[],"next":""}` + "\n"
	body, ends = make([]byte, 0, len(frame)+l.size+len(l.entries)+len(l.next)), make(map[uint64]int, len(l.entries))
	body = append(appendExpanded(append(body, '{'), l.expanded), `"records":[`...)
	for i, e := range l.entries {
		if i > 0 {
			body = append(body, ',')
		}
		body = append(body, e.text...)
		ends[e.id] = len(body)
	}
	if body = append(body, ']'); l.next != "" {
		body = appendString(append(body, `,"next":`...), l.next)
	}
	l.entries = nil
	l.account.Give(l.size)
	return append(body, "}\n"...), ends
}
