package fleet

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/vfs"
)

// Each step has two marks, whose names are its own with these endings.
const begins, ends = " begins", " ends"

// A mark is one decision of a run, such as that a step has ended. Only the fields of its step are set.
type mark struct {
	Name   string
	By     int // the chair
	At     time.Time
	Lost   []string
	Text   string // for the report
	Failed string // why the run cannot go on

	Layout   *layout
	Spares   []string // sorted; every later mark has them too
	Loading  []int    // archives
	Unloaded []int
	Trial    *trial
	Check    *questions
	Again    bool // the check must be repeated, since its chair was lost
}

func (m *mark) failure() error {
	if m.Failed == "" {
		return nil
	}
	return fmt.Errorf("%s: %s", m.Name, m.Failed)
}

// marks is a machine's copy of them all, in order. It is on disk too, so a run can go on in a later process.
type marks struct {
	dir  vfs.FS
	mu   sync.Mutex
	list []*mark
}

func markFile(number int) string { return fmt.Sprint("mark-", number) }

func openMarks(dir vfs.FS) (*marks, error) {
	all := &marks{dir: dir}
	for {
		data, err := vfs.ReadFile(dir, markFile(len(all.list)))
		if errors.Is(err, fs.ErrNotExist) {
			return all, nil
		}
		m := new(mark)
		if err := errors.Join(err, decode(data, m)); err != nil {
			return nil, fmt.Errorf("%s: %w", markFile(len(all.list)), err)
		}
		all.list = append(all.list, m)
	}
}

// add does nothing if there is a mark of that number already.
func (all *marks) add(number int, data []byte) error {
	m := new(mark)
	if err := decode(data, m); err != nil {
		return err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if number != len(all.list) {
		return nil
	}
	if err := vfs.WriteFile(all.dir, markFile(number), data); err != nil {
		return err
	}
	all.list = append(all.list, m)
	return nil
}

func (all *marks) all() []*mark {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clip(all.list)
}

func (all *marks) count() int { return len(all.all()) }

// last returns an empty mark before the first.
func (all *marks) last() *mark {
	if list := all.all(); len(list) > 0 {
		return list[len(list)-1]
	}
	return &noMark
}

var noMark mark

// named returns nil if there is no such mark yet.
func (all *marks) named(name string) *mark {
	for _, m := range all.all() {
		if m.Name == name {
			return m
		}
	}
	return nil
}

// latest returns the last mark with an ending of any try at a step, or nil.
func (all *marks) latest(step, ending string) *mark {
	for _, m := range slices.Backward(all.all()) {
		if name, ok := strings.CutSuffix(m.Name, ending); ok && kindOf(name) == step {
			return m
		}
	}
	return nil
}

func (all *marks) spares() []string { return all.last().Spares }

// encode returns a value of this package in gob encoding, compressed by gzip, which also checks it.
func encode(value any) []byte {
	var data bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&data, gzip.BestSpeed) // that level exists
	if err := errors.Join(gob.NewEncoder(zip).Encode(value), zip.Close()); err != nil {
		panic(err) // only for a type that gob cannot take
	}
	return data.Bytes()
}

func decode(data []byte, into any) error {
	zip, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	return gob.NewDecoder(zip).Decode(into)
}
