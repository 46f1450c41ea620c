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

// rankingFor returns nil unless next is the cursor of a search by relevance for the words of text.
func rankingFor(text string, stem bool, next string) *ranking {
	cursor, ok := query.ParseCursor(next)
	q, err := query.ParseText(text)
	if err == nil && stem {
		q, err = query.Stemmed(q)
	}
	if !ok || err != nil || cursor.Order != query.Relevance || len(q.ScoredWords()) != len(cursor.Weights.IDF) {
		return nil
	}
	return &ranking{page: query.Page{Order: query.Relevance, Weights: cursor.Weights}, scored: q.ScoredWords()}
}

func (k *ranking) positionOf(feature string) (query.Position, error) {
	var archive, id, properties string
	for key, value := range gjson.Parse(feature).ForEach {
		switch key.Str {
		case "collection":
			archive = value.Str
		case "id":
			id = strings.Clone(value.Str)
		case "properties":
			properties = value.Raw
		}
	}
	k.buffer = append(append(append(k.buffer[:0], `{"type":"Feature","id":"0","geometry":null,"properties":`...), properties...), '}')
	r, err := record.ParseStored(k.buffer)
	if err != nil {
		return query.Position{}, fmt.Errorf("ranking the record %.200q: %w", id, err)
	}
	return query.Position{Rank: k.page.Rank(r, k.scored), Archive: unique.Make(archive).Value(), ID: id}, nil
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
	sorted, err := vfs.ScratchFile()
	if err != nil {
		return err
	}
	defer r.spool.file.Close()
	r.spool, r.frames = spool{file: sorted}, nil
	const frameBytes = 1 << 20
	var room buffers
	for i, l := range lines {
		start := len(room.lines)
		room.lines = slices.Grow(room.lines, int(l.size))[:start+int(l.size)]
		if _, err := plain.ReadAt(room.lines[start:], l.start); err != nil {
			return err
		}
		if len(room.lines) < frameBytes && i < len(lines)-1 {
			continue
		}
		room.frame, room.lines = appendFrame(room.frame, new(note), room.lines), room.lines[:0]
		at, err := r.spool.add(room.frame)
		if err != nil {
			return err
		}
		r.frames = append(r.frames, place{at: at})
	}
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
