package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/memory"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

// chunkSize is how many bytes of lines one goroutine parses at a time.
const chunkSize = 64 << 10

func (s *server) bulk(w http.ResponseWriter, r *http.Request) error {
	ops, err := s.readLines(r.Body)
	if err != nil {
		return err
	}
	if len(ops) == 0 {
		return badRequest("the request has no records: send one Feature a line")
	}
	if err := s.writeInTurn(w, r, s.wholeRecords(ops)); err != nil {
		return err
	}
	return sendWritten(w, r, http.StatusOK, len(ops))
}

// chunk is a run of whole lines, and what became of them.
type chunk struct {
	firstLine int
	ops       []store.Op
	err       error
}

// readLines parses while it reads, on every core. It reports the first bad line.
func (s *server) readLines(body io.Reader) ([]store.Op, error) {
	group, failed := errgroup.WithContext(context.Background())
	var chunks []*chunk
	var readErr error
	for in, line := bufio.NewReader(body), 1; readErr == nil && failed.Err() == nil; {
		text := memory.TakeBuffer()
		if readErr = readChunk(in, text); readErr != nil && !errors.Is(readErr, io.EOF) {
			chunks = append(chunks, &chunk{err: unreadable(readErr)})
			break
		}
		c := &chunk{firstLine: line}
		chunks, line = append(chunks, c), line+bytes.Count(text.Bytes(), []byte{'\n'})
		parse := func() error {
			defer memory.ReturnBuffer(text)
			c.err = c.parse(text.Bytes())
			return c.err
		}
		if readErr != nil { // the last chunk, and for most writes the only one
			_ = parse()
			break
		}
		s.parsers <- struct{}{}
		group.Go(func() error {
			defer func() { <-s.parsers }()
			return parse()
		})
	}
	_ = group.Wait() // the first error in time need not be the first by line
	parts := make([][]store.Op, len(chunks))
	for i, c := range chunks {
		if c.err != nil {
			return nil, c.err
		}
		parts[i] = c.ops
	}
	return slices.Concat(parts...), nil
}

// readChunk reads chunkSize bytes and then to the end of the line, unless the
// line is too long to be a record anyway.
func readChunk(in *bufio.Reader, text *bytes.Buffer) error {
	if _, err := io.CopyN(text, in, chunkSize); err != nil {
		return err
	}
	for text.Len() <= chunkSize+record.MaxWritten+len("\r\n") {
		rest, err := in.ReadSlice('\n')
		if text.Write(rest); !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
	return nil
}

func (c *chunk) parse(text []byte) (err error) {
	defer bug.Contain(&err)
	number := c.firstLine - 1
	for line := range bytes.Lines(text) {
		number++
		if len(line) <= record.MaxWritten+len("\r\n") {
			// Files that were joined carry a byte order mark on later lines too.
			if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))); len(line) == 0 {
				continue
			}
		}
		rec, err := parseRecord(line)
		if err != nil {
			return badRequest("line %d: %v; nothing was written", number, err)
		}
		c.ops = append(c.ops, store.Op{Kind: store.Upsert, ID: rec.ID, Record: rec})
	}
	return nil
}
