package exporter

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unique"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/vfs"
)

// ranking puts an export in order of relevance. A node scores every match for each page by relevance,
// so paging in that order takes quadratic time. The export takes only the weights from the first
// such page, fetches newest first, and ranks the records itself, at about 80 bytes of memory each.
type ranking struct {
	page   query.Page
	scored []string
	lines  []line
	end    int64
	buffer []byte
}

// line is where a record lies in the spool, and where it belongs.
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

// add takes the next line of the spool, without its end.
func (k *ranking) add(feature []byte) error {
	var archive, id, properties string
	for key, value := range gjson.ParseBytes(feature).ForEach {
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
		return fmt.Errorf("ranking the record %.200q: %w", id, err)
	}
	at := query.Position{Rank: k.page.Rank(r, k.scored), Archive: unique.Make(archive).Value(), ID: id}
	k.lines = append(k.lines, line{at, k.end, int64(len(feature)) + 1})
	k.end += int64(len(feature)) + 1
	return nil
}

// sort returns a copy of the spool with its lines in order.
func (k *ranking) sort(spool *os.File) (*os.File, error) {
	sorted, err := vfs.ScratchFile()
	if err != nil {
		return nil, err
	}
	slices.SortFunc(k.lines, func(a, b line) int { return a.Compare(b.Position) })
	out := bufio.NewWriterSize(sorted, 1<<16)
	for _, l := range k.lines {
		k.buffer = slices.Grow(k.buffer[:0], int(l.size))[:l.size]
		if _, err := spool.ReadAt(k.buffer, l.start); err != nil {
			return nil, errors.Join(err, sorted.Close())
		}
		_, _ = out.Write(k.buffer) // Flush has the error
	}
	if err := out.Flush(); err != nil {
		return nil, errors.Join(err, sorted.Close())
	}
	return sorted, nil
}
