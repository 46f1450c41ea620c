package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/idset"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/core"
	"tidewater/internal/node/schema"
	"tidewater/internal/search/ask"
	"tidewater/internal/storage/store"
)

// A page of a listing ends at listRecords, or once its records' bodies come to listBytes.
const (
	listRecords = 20_000
	listBytes   = 32 << 20
	// listedTitle is how many characters of a title a listing shows.
	listedTitle = 70
)

type selection = schema.Selection[json.RawMessage]

// list replies with the versions of this archive's records that meet a selection. It asks no other archive.
func (s *server) list(w http.ResponseWriter, r *http.Request) error {
	var asked selection
	if err := readStrictly(w, r, maxSearchSize, &asked); err != nil {
		return err
	}
	q, err := s.selected(&asked)
	if err != nil {
		return err
	}
	page := query.Page{Limit: listRecords}
	if asked.Cursor != "" {
		if page, err = resume(page, q, asked.Cursor); err != nil {
			return err
		}
	}
	mark, out := s.rewrites.mark(), s.outlets.add(r)
	defer out.close()
	snap, err := s.node.Snapshot()
	if err != nil {
		return problemf(http.StatusServiceUnavailable, "%v", err)
	}
	defer snap.Release()
	mark.seq = snap.Seq()
	var found store.Result
	var fetch store.Fetch
	if !asked.IDsOnly {
		fetch = store.Fetch{Hits: listRecords, Bytes: listBytes}
	}
	// A client that has only stopped sending looks like one that has left, so both are given the time of the longest search.
	began, from := time.Now(), placeIn(r.Context()).from
	switch err := snap.Search(&found, q, page, fetch, func() bool { return time.Since(began) > ask.MaxDeadline && from.hungUp() }); {
	case errors.Is(err, store.ErrStopped):
		return notAcknowledged(err)
	case err != nil:
		return err
	}
	if err := s.awaitSafe(w, r); err != nil {
		return err
	}
	listing := s.listing(&found, &asked, mark.String())
	if listing.Records, err = stillThere(out, listing.Records, mark.seq); err != nil {
		return err
	}
	body, err := encodeLarge(listing)
	if err != nil {
		return err
	}
	out.locate(func() map[uint64]int { return endsOf(body) })
	account := s.transit.Open()
	defer account.Release()
	if !account.Take(len(body)) {
		return errNoRoom
	}
	sendSlowly(w, account, func() { sendRecords(w, r, out, func() { sendCompressed(w, r, account, jsonType, body) }) })
	return nil
}

// endsOf returns where each record ends in an encoded listing, by the hash of its id.
func endsOf(listing []byte) map[uint64]int {
	ends := map[uint64]int{}
	for _, listed := range gjson.GetBytes(listing, "records").ForEach {
		ends[idset.Hash(listed.Get("id").Str)] = listed.Index + len(listed.Raw)
	}
	return ends
}

// stillThere fills an outlet with records that were read at a write sequence, and returns those that have not been deleted since.
func stillThere(out *outlet, records []sources.Listed, seq uint64) ([]sources.Listed, error) {
	hashes := make([]uint64, len(records))
	for i, listed := range records {
		hashes[i] = idset.Hash(listed.ID)
	}
	var gone []uint64
	for _, r := range out.fill(idset.Of(hashes), seq) {
		if r.seq == unknownSeq {
			return nil, notAcknowledged(errWithdrawn)
		}
		gone = append(gone, r.ids...)
	}
	deleted := idset.Of(gone)
	return slices.DeleteFunc(records, func(listed sources.Listed) bool { return deleted.HasAny([]uint64{idset.Hash(listed.ID)}) }), nil
}

func (s *server) selected(asked *selection) (*query.Query, error) {
	p := params{}
	if len(asked.Search) > 0 {
		search, err := parseObject(asked.Search)
		if err == nil {
			err = p.addBody(search)
		}
		if err == nil {
			err = p.refuseBlanks(search)
		}
		if err != nil {
			return nil, err
		}
	}
	another := func(archive string) bool { return archive != s.cfg.Archive && archive != everyArchive }
	if _, err := p.archives(); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(p["collections"], another) || slices.Contains(p["exclude_collections"], s.cfg.Archive) {
		return nil, badRequest("this node holds %s, and selects only that archive's records", s.cfg.Archive)
	}
	q, err := p.query()
	if err != nil {
		return nil, err
	}
	if asked.Source != "" {
		q = query.All(q, query.AnyTag(record.SourceTerm(asked.Source)))
	}
	if !asked.All && q.Op == query.And && len(q.Kids) == 0 {
		return nil, badRequest("give a source or a condition, or else \"all\" (--all) to select the whole archive")
	}
	return q, nil
}

// refuseBlanks refuses a list of nothing but empty strings, or a blank place, as from a variable that is not set.
// A search takes those for no condition, but what is listed may be deleted next. p must have been read from search.
func (p params) refuseBlanks(search gjson.Result) error {
	for key, value := range search.ForEach {
		kind, _ := formOf(key.Str)
		hasEntries := value.Type == gjson.String || value.Get("0").Exists()
		if kind == list && hasEntries && len(p[key.Str]) == 0 || (kind == geometry || kind == numbers) && isBlank(value) {
			return badRequest("%s is blank; give it a value, or leave it out", key.Str)
		}
	}
	return nil
}

func (s *server) listing(found *store.Result, asked *selection, mark string) sources.Listing {
	hits, more := found.Hits, found.More
	if unread := slices.IndexFunc(hits, func(hit store.Hit) bool { return hit.Body == nil }); unread >= 0 && !asked.IDsOnly {
		hits, more = hits[:unread], true
	}
	page := sources.Listing{Records: make([]sources.Listed, len(hits))}
	for i, hit := range hits {
		if asked.IDsOnly {
			page.Records[i].ID = hit.ID
			continue
		}
		title := []rune(gjson.GetBytes(hit.Body, "properties.title").Str)
		page.Records[i] = sources.Listed{
			Version:  sources.Version{ID: hit.ID, ETag: record.ETag(hit.Body), Listed: mark},
			Datetime: record.Time(hit.Rank).String(), Title: string(title[:min(len(title), listedTitle)]),
		}
		if asked.Whole {
			page.Records[i].Record = hit.Body
		}
	}
	if more {
		last := hits[len(hits)-1]
		page.Next = query.Cursor{Order: query.Newest, After: query.Position{Rank: last.Rank, Archive: s.cfg.Archive, ID: last.ID}}.String()
	}
	return page
}

// deleteListed deletes, in one write, those of the given records that have not been written since they were listed.
// With no records, it waits until every earlier delete could be acknowledged.
func (s *server) deleteListed(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		Records []sources.Version `json:"records"`
	}
	if err := readStrictly(w, r, maxUploadSize, &asked); err != nil {
		return err
	}
	if slices.ContainsFunc(asked.Records, func(v sources.Version) bool { return v.ID == "" || v.ETag == "" }) {
		return badRequest("each of the records needs an id and an etag; nothing was deleted")
	}
	marks := map[string]listMark{}
	for _, v := range asked.Records {
		if _, ok := marks[v.Listed]; !ok && v.Listed != "" {
			if marks[v.Listed], ok = parseListMark(v.Listed); !ok {
				return badRequest("listed: %.80q is not from a listing; nothing was deleted", v.Listed)
			}
		}
	}
	// One that is gone may have been deleted by an earlier attempt, whose wait for searches this one must share.
	deletes := make([]store.Op, len(asked.Records))
	for i, v := range asked.Records {
		deletes[i] = store.Op{Kind: store.Delete, ID: v.ID, MayBeAbsent: true}
	}
	if len(deletes) == 0 {
		s.outlets.awaitDeletes()
	}
	var result sources.Deletion
	err := s.commitChosen(w, r, idsOf(deletes), func(snap *store.Snapshot) (ops []store.Op, _ error) {
		changed := make([]bool, len(deletes))
		if err := snap.GetAll(deletes, func(i int, stored []byte) {
			v := asked.Records[i]
			changed[i] = record.ETag(stored) != v.ETag || v.Listed != "" && s.rewrites.since(marks[v.Listed], v.ID, snap.Seq())
		}); err != nil {
			return nil, err
		}
		for i, op := range deletes {
			if !changed[i] {
				ops = append(ops, op)
			}
		}
		result = sources.Deletion{Deleted: len(ops), Changed: len(asked.Records) - len(ops)}
		if len(deletes) == 0 {
			ops = []store.Op{core.EarlierDeletes()}
		}
		return ops, nil
	})
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, result)
}
