// Package history is the record of what clients sent to a cluster and got back, and of the faults meanwhile.
// Its file is one JSON event a line, so that it can be searched and doctored with ordinary tools.
package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// Format is the version of the file.
const Format = 3

// Time counts microseconds since 1970 on the recorder's clock. It serves for lengths of time too.
type Time int64

// Lengths of time.
const (
	Millisecond Time = 1000
	Second           = 1000 * Millisecond
)

// Event is one line of the file, and has one member.
type Event struct {
	Run    *Run    `json:",omitzero"`
	Write  *Write  `json:",omitzero"`
	Get    *Get    `json:",omitzero"`
	Search *Search `json:",omitzero"`
	Poll   *Poll   `json:",omitzero"`
	Fault  *Fault  `json:",omitzero"`
}

// History is the events of one run, each kind in the order of its start.
type History struct {
	Run
	Writes   []*Write
	Gets     []*Get
	Searches []*Search
	Polls    []*Poll
	Faults   []*Fault
}

// Read merges a recorder's file with any files of faults.
func Read(paths ...string) (*History, error) {
	h := &History{}
	for _, path := range paths {
		if err := h.read(path); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	if h.Format != Format {
		return nil, fmt.Errorf("%v: no recording of format %d", paths, Format)
	}
	sortBy(h.Writes, func(w *Write) Time { return w.Sent })
	sortBy(h.Gets, func(g *Get) Time { return g.Sent })
	sortBy(h.Searches, func(s *Search) Time { return s.Sent })
	sortBy(h.Polls, func(p *Poll) Time { return p.Sent })
	sortBy(h.Faults, func(f *Fault) Time { return f.At })
	return h, nil
}

func sortBy[T any](list []T, at func(T) Time) {
	slices.SortStableFunc(list, func(a, b T) int { return cmp.Compare(at(a), at(b)) })
}

func (h *History) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var e Event
		switch err := decoder.Decode(&e); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case e.Run != nil && h.Format != 0:
			return errors.New("a second recording; judge each by itself")
		case e.Run != nil:
			h.Run = *e.Run
		case e.Write != nil:
			h.Writes = append(h.Writes, e.Write)
		case e.Get != nil:
			h.Gets = append(h.Gets, e.Get)
		case e.Search != nil:
			h.Searches = append(h.Searches, e.Search)
		case e.Poll != nil:
			h.Polls = append(h.Polls, e.Poll)
		case e.Fault != nil:
			h.Faults = append(h.Faults, e.Fault)
		}
	}
}

// Log writes events, and is the clock that stamps them. It is safe for concurrent use.
type Log struct {
	began time.Time
	mu    sync.Mutex
	out   *bufio.Writer // keeps its first error for Flush
}

// NewLog returns a log that writes to out.
func NewLog(out io.Writer) *Log {
	return &Log{began: time.Now(), out: bufio.NewWriterSize(out, 1<<16)}
}

// Now follows the monotonic clock, so setting the machine's time does not disturb a recording.
func (l *Log) Now() Time { return l.At(time.Now()) }

// At puts a reading of the monotonic clock on the log's scale.
func (l *Log) At(t time.Time) Time { return Time(l.began.UnixMicro() + t.Sub(l.began).Microseconds()) }

// Add appends an event.
func (l *Log) Add(e Event) {
	line, _ := json.Marshal(e) // plain data always encodes
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _ = l.out.Write(append(line, '\n'))
}

// Flush writes what is buffered, and reports any failure so far.
func (l *Log) Flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.out.Flush()
}
