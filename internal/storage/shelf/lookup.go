package shelf

import (
	"math"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
)

const (
	// mostBodyBytes is about the most bytes of records that the replies of one round bring together.
	mostBodyBytes = 8 << 20
	// mostIDs is how many ids, or bodies, one round asks for.
	mostIDs = 4096
)

// bodies asks for the bodies that some hits lack. The Part of such a hit is the complement of its segment.
type bodies struct {
	hits  []index.Hit
	bytes int // for each reply
}

// fetch gives a body to the first hit that lacks one, and to later ones up to about so many bytes.
func (s *scatter) fetch(hits []index.Hit, bytes int) error {
	var segments []int
	for _, hit := range hits {
		if hit.Body == nil && hit.Part < 0 {
			segments = append(segments, ^hit.Part)
		}
	}
	slices.Sort(segments)
	segments = slices.Compact(segments)
	return s.ask(&bodies{hits, min(bytes, mostBodyBytes/min(len(segments), len(s.peers)))}, cheap, segments)
}

// each yields the hits that lack a body in some segments, each with the index of its segment among those.
func (b *bodies) each(segments []int, yield func(hit *index.Hit, part int)) {
	for i := range b.hits {
		if hit := &b.hits[i]; hit.Body == nil {
			if part := slices.Index(segments, ^hit.Part); part >= 0 {
				yield(hit, part)
			}
		}
	}
}

func (b *bodies) request(segments []int) Request {
	req := Request{Op: OpBodies, Fetch: index.Fetch{Bytes: b.bytes}}
	b.each(segments, func(hit *index.Hit, part int) { req.Data = AppendPlace(req.Data, part, hit.Doc) })
	return req
}

func (b *bodies) take(segments []int, payload []byte) error {
	var got [][]byte
	for r := wire.NewReader(payload); r.Len() > 0 || got == nil; {
		if got = append(got, r.Bytes()); len(got[len(got)-1]) == 0 {
			return wire.ErrMalformed
		}
	}
	b.each(segments, func(hit *index.Hit, _ int) {
		if len(got) > 0 {
			hit.Body, got = got[0], got[1:]
		}
	})
	return nil
}

// Fetch gives a body to the first of some hits of a Search, which is shelved, and to later ones up to about so many bytes.
func (c *Client) Fetch(t *layout.Table, hits []index.Hit, bytes int) error {
	s := c.newScatter(t, Patience{})
	defer s.close()
	return s.fetch(hits[:min(len(hits), mostIDs)], bytes)
}

// Bodies yields the stored JSON of some docs of a table, in order.
func (c *Client) Bodies(t *layout.Table, docs []layout.Doc, p Patience, yield func(i int, body []byte)) error {
	if len(docs) == 0 {
		return nil
	}
	s := c.newScatter(t, p)
	defer s.close()
	hits := make([]index.Hit, len(docs))
	for i, d := range docs {
		segment, _ := t.Find(d.Segment)
		hits[i] = index.Hit{Part: ^segment, Doc: d.Doc}
	}
	for i := range hits {
		if hits[i].Body == nil {
			if err := s.fetch(hits[i:min(i+mostIDs, len(hits))], mostBodyBytes); err != nil {
				return err
			}
			s.renew()
		}
		yield(i, hits[i].Body)
		hits[i].Body = nil
	}
	return nil
}

// finding asks where some ids are.
type finding struct {
	table *layout.Table
	ids   []string
	yield func(i int, at layout.Doc)
}

// Find yields the place of each of some ids that a live doc of the table has. It calls no shelf for ids that the
// segments' bounds rule out, as they do a new serial number.
func (c *Client) Find(t *layout.Table, ids []string, among []int, p Patience, yield func(i int, at layout.Doc)) error {
	if len(ids) <= sharedIDs && len(among) == len(t.Segments) && len(t.Shelves) >= wideCalls && len(mayHave(t, ids, among)) >= wideCalls {
		return c.findTogether(t, ids, p, yield)
	}
	return c.find(t, ids, among, p, yield)
}

// mayHave returns those of some segments that may have a live doc with one of some ids.
func mayHave(t *layout.Table, ids []string, among []int) (segments []int) {
	for _, segment := range among {
		if t.Live(segment) > 0 && slices.ContainsFunc(ids, t.Segments[segment].Bounds.MayHaveID) {
			segments = append(segments, segment)
		}
	}
	return segments
}

func (c *Client) find(t *layout.Table, ids []string, among []int, p Patience, yield func(i int, at layout.Doc)) error {
	var s *scatter
	for first := 0; first < len(ids); first += mostIDs {
		f := finding{t, ids[first:min(first+mostIDs, len(ids))], func(i int, at layout.Doc) { yield(first+i, at) }}
		segments := mayHave(t, f.ids, among)
		if segments == nil {
			continue
		}
		if s == nil {
			s = c.newScatter(t, p)
			defer s.close()
		}
		if err := s.ask(&f, cheap, segments); err != nil {
			return err
		}
		s.renew()
	}
	return nil
}

func appendTexts(dst []byte, texts []string) []byte {
	for _, text := range texts {
		dst = wire.AppendBytes(dst, text)
	}
	return dst
}

func (f *finding) request([]int) Request { return Request{Op: OpFind, Data: appendTexts(nil, f.ids)} }

func (f *finding) take(segments []int, payload []byte) error {
	for _, checked := range []bool{false, true} {
		r := wire.NewReader(payload)
		for r.Len() > 0 && r.Err() == nil {
			i := r.Int(len(f.ids) - 1)
			if part, doc := ReadPlace(&r, len(segments)); checked {
				f.yield(i, layout.Doc{Segment: f.table.Segments[segments[part]].Digest.Name(), Doc: doc})
			}
		}
		if r.Err() != nil {
			return r.Err()
		}
	}
	return nil
}

// weighing asks how common some words are.
type weighing struct {
	words []string
	sums  []int64 // the length of all docs, and then the holders of each word
}

// AddWordStats adds index.WordStats of a table's segments to those of some others.
func (c *Client) AddWordStats(length *int64, holders []int64, t *layout.Table, words []string, p Patience) error {
	s, w := c.newScatter(t, p), weighing{words, append([]int64{*length}, holders...)}
	defer s.close()
	err := s.ask(&w, cheap, t.Since(layout.None.Placement))
	*length = w.sums[0]
	copy(holders, w.sums[1:])
	return err
}

func (w *weighing) request([]int) Request {
	return Request{Op: OpStats, Data: appendTexts(nil, w.words)}
}

func (w *weighing) take(_ []int, payload []byte) error {
	r, sums := wire.NewReader(payload), slices.Clone(w.sums)
	for i := range sums {
		sums[i] += int64(r.Int(math.MaxInt >> 16))
	}
	if r.Done() == nil {
		w.sums = sums
	}
	return r.Done()
}
