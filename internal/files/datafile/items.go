package datafile

import (
	"context"
	"iter"

	"tidewater/internal/base/bug"
)

// items yields the readable rows of a whole file, each valid until the next. Another core cuts them meanwhile.
// If they end early, p.err says why.
func (p *pass) items(ctx context.Context, f format) iter.Seq2[*Row, *item] {
	return func(yield func(*Row, *item) bool) {
		ctx, cancel := context.WithCancel(ctx)
		chunks := make(chan []Row, 2)
		go func() {
			defer close(chunks)
			defer bug.Contain(&p.err)
			p.err = p.inChunks(f, func(rows []Row) error { return send(ctx, chunks, rows) })
		}()
		defer func() {
			for cancel(); ; {
				if _, open := <-chunks; !open {
					return
				}
			}
		}()
		var it item
		for rows := range chunks {
			for i := range rows {
				if it.read(&rows[i], f) == nil && !yield(&rows[i], &it) {
					return
				}
			}
		}
	}
}

// inChunks hands over all rows, some at a time. The last chunk may be empty.
func (p *pass) inChunks(f format, take func([]Row) error) error {
	var rows []Row
	size := 0
	for r := range p.rows(f) {
		if rows, size = append(rows, r), size+r.size; size >= chunkBytes || len(rows) == chunkRows {
			if err := take(rows); err != nil {
				return err
			}
			rows, size = make([]Row, 0, len(rows)+len(rows)/8), 0
		}
	}
	if p.err != nil {
		return p.err
	}
	return take(rows)
}
