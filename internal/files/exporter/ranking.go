package exporter

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unique"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// ranking puts an export in order of relevance. A node scores every match for each page by relevance,
// so paging in that order takes quadratic time. The export takes only the weights from the first
// such page, fetches newest first, and ranks the records itself, at about 80 bytes of memory each.
type ranking struct {
	page   query.Page
	scored []string
	buffer []byte
}

// line is where a record lies in a plain copy of the spool, and where it belongs.
type line struct {
	query.Position
	start, size int64
}

// rankingFor returns nil unless next is the cursor of a search by relevance for the words of s. Only the node knows their synonyms.
func rankingFor(s client.Search, next string) *ranking {
	cursor, ok := query.ParseCursor(next)
	q, err := s.Text()
	if !ok || err != nil || s.Synonyms || cursor.Order != query.Relevance || len(q.ScoredWords()) != len(cursor.Weights.IDF) {
		return nil
	}
	return &ranking{page: query.Page{Order: query.Relevance, Weights: cursor.Weights}, scored: q.ScoredWords()}
}

func (k *ranking) positionOf(feature string) (query.Position, error) {
	var archive, id, properties string
	geometry := "null"
	for key, value := range gjson.Parse(feature).ForEach {
		switch key.Str {
		case "collection":
			archive = value.Str
		case "id":
			id = strings.Clone(value.Str)
		case "properties":
			properties = value.Raw
		case "geometry":
			if k.page.Order == query.Nearest {
				geometry = value.Raw
			}
		}
	}
	k.buffer = fmt.Appendf(k.buffer[:0], `{"type":"Feature","id":"0","geometry":%s,"properties":%s}`, geometry, properties)
	r, err := record.ParseStored(k.buffer)
	if err != nil {
		return query.Position{}, fmt.Errorf("ranking the record %.200q: %w", id, err)
	}
	at := k.page.Position(r, unique.Make(archive).Value(), k.scored)
	at.ID = id
	return at, nil
}

// sort gives a result another spool, which has its records in order.
func (k *ranking) sort(r *Result) error {
	plain, err := vfs.ScratchFile()
	if err != nil {
		return err
	}
	defer plain.Close()
	lines, err := k.unpack(r, plain)
	if err != nil {
		return err
	}
	slices.SortFunc(lines, func(a, b line) int { return a.Compare(b.Position) })
	return r.rewrite(func(add func(feature string) error) error {
		for _, l := range lines {
			if err := l.copy(plain, add); err != nil {
				return err
			}
		}
		return nil
	})
}

// copy reads the line's record, and passes it on.
func (l line) copy(from io.ReaderAt, to func(feature string) error) error {
	text := make([]byte, l.size-1) // without its end
	if _, err := from.ReadAt(text, l.start); err != nil {
		return err
	}
	return to(wire.Lent(text))
}

// rewrite gives a result another spool, with the records that fill adds. Until that returns, the result has its old ones.
func (r *Result) rewrite(fill func(add func(feature string) error) error) error {
	file, err := vfs.NamelessFile("")
	if err != nil {
		return err
	}
	const frameBytes = 1 << 20
	next, room := newResult(file), new(buffers)
	flush := func() error {
		room.frame, room.lines = appendFrame(room.frame, new(note), room.lines), room.lines[:0]
		at, err := next.spool.add(room.frame)
		next.frames = append(next.frames, place{at: at})
		return err
	}
	err = fill(func(feature string) error {
		next.Records++
		next.counts[unique.Make(archiveOf(feature)).Value()]++
		if room.lines = append(append(room.lines, feature...), '\n'); len(room.lines) < frameBytes {
			return nil
		}
		return flush()
	})
	if err = cmp.Or(err, flush()); err != nil {
		return errors.Join(err, file.Close())
	}
	defer r.spool.file.Close()
	r.spool, r.frames, r.counts, r.Records = next.spool, next.frames, next.counts, next.Records
	return nil
}

// unpack writes a result's records, one a line, and ranks them.
func (k *ranking) unpack(r *Result, w io.Writer) (lines []line, _ error) {
	out, end := bufio.NewWriterSize(w, 1<<16), int64(0)
	err := r.each(func(feature string) error {
		at, err := k.positionOf(feature)
		size, errWrite := fmt.Fprintln(out, feature)
		lines, end = append(lines, line{at, end, int64(size)}), end+int64(size)
		return errors.Join(err, errWrite)
	})
	return lines, cmp.Or(err, out.Flush())
}
