package importer

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/files/datafile"
	"tidewater/internal/files/idtable"
)

// rowOrder compares the order of a file's rows with that at its source's last import, and saves it for the next.
//
// A table that was cut between rows is a valid shorter one. But if the rows keep their order, a row that is missing
// before one that is present was not lost to a cut. The order is a file in the state folder, of 8 bytes of hash
// for each id. Without that file only rising ids show an order, so a failure to read or write it costs only a question.
type rowOrder struct {
	path string
	// earlier has each id's place in the last import, from 1.
	earlier idtable.Table
	// reached is the earlier place of the latest row that had one. Changed is set once such a place has gone back.
	reached uint64
	changed bool

	// sorted is about the ids of this file alone.
	sorted sortedIDs
	// A page may be cut as a file may. These are what lies between two pages, by earlier places and by ids.
	placeGaps gaps[uint64]
	idGaps    gaps[string]
	pageOf    func(line int) int

	next   *os.File // nil if nothing is to be saved
	hashes *bufio.Writer
}

func newRowOrder(url, source string, pageOf func(line int) int) *rowOrder {
	return &rowOrder{pageOf: pageOf, path: filepath.Join(stateDir(), fmt.Sprintf("tidewater-order-%d-%s", os.Getuid(), sourceKey(url, source)))}
}

// sourceKey stands for a source at a node, in the name of a file.
func sourceKey(url, source string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(url+"\x00"+source)))
}

func orderKey(id string) string {
	return string(binary.LittleEndian.AppendUint64(nil, xxh3.HashString(id)))
}

// readEarlier reads as much of the last import's order as there is.
func (o *rowOrder) readEarlier() error {
	file, err := os.Open(o.path)
	if err != nil {
		return nil //nolint:nilerr // there is none
	}
	defer file.Close()
	hashes, hash := bufio.NewReader(file), make([]byte, len(orderKey("")))
	for place := uint64(1); err == nil; place++ {
		if n, _ := io.ReadFull(hashes, hash); n < len(hash) {
			break
		}
		_, err = o.earlier.Add(string(hash), place, 0)
	}
	return err
}

// record makes note write each id, for save.
func (o *rowOrder) record() {
	expire(filepath.Dir(o.path), unfinishedOrders)
	if file, err := os.CreateTemp(filepath.Dir(o.path), unfinishedOrders); err == nil {
		o.next, o.hashes = file, bufio.NewWriter(file)
	}
}

// note takes the file's next row.
func (o *rowOrder) note(r *datafile.Row, f *datafile.Feature) {
	if f.ID == "" || errors.Is(f.Err, datafile.ErrDuplicate) {
		return
	}
	page := 0
	if r.Ordinal == 0 { // a list shows its own end
		page = o.pageOf(r.Line)
	}
	o.idGaps.note(page, o.sorted.last, f.ID)
	o.sorted.note(f.ID)
	key := orderKey(f.ID)
	if place := o.earlier.Get(key); place > 0 {
		o.placeGaps.note(page, o.reached, place)
		o.changed, o.reached = o.changed || place < o.reached, place
	}
	if o.next != nil {
		_, _ = o.hashes.WriteString(key) // save has the error
	}
}

// doubt says why any of the records that the file lacks may have been lost to a cut, or returns nil.
func (o *rowOrder) doubt(lacking []string) error {
	last, unknown, between, unproven := 0, 0, 0, 0
	for _, id := range lacking {
		switch place := o.earlier.Get(orderKey(id)); {
		case place == 0 && o.sorted.passed(id) || place > 0 && place < o.reached && !o.changed:
			if !o.betweenPages(id, place) {
				continue
			}
			between++
		case place == 0:
			unknown++
		case !o.changed:
			last++
		}
		unproven++
	}
	var why string
	switch {
	case unproven == 0:
		return nil
	case between > 0:
		why = "it lacks rows that would stand at the end of a page"
	case unproven > unknown+last:
		why = "its rows are in another order than at the last import"
	case last > 0:
		why = "it lacks the rows that came last at the last import"
	default:
		why = "no import by this user on this machine has noted where the missing rows stood"
	}
	return fmt.Errorf("it may have been cut short, since %s. If the program that wrote it has finished without an error, add --whole", why)
}

// betweenPages reports whether a row that the file has gone past would stand after the last row of a page.
func (o *rowOrder) betweenPages(id string, place uint64) bool {
	if place > 0 {
		return o.placeGaps.hold(place, cmp.Compare)
	}
	return !o.sorted.fellAsText && o.idGaps.hold(id, strings.Compare) || !o.sorted.fellAsNumbers && o.idGaps.hold(id, compareAsNumbers)
}

// gaps has, for each turn of a page, the rising values before and after it.
type gaps[T any] struct {
	page          int
	before, after []T
}

func (g *gaps[T]) note(page int, previous, value T) {
	if page > max(g.page, 1) {
		g.page, g.before, g.after = page, append(g.before, previous), append(g.after, value)
	}
}

func (g *gaps[T]) hold(value T, compare func(a, b T) int) bool {
	at, _ := slices.BinarySearchFunc(g.after, value, compare)
	return at < len(g.after) && compare(g.before[at], value) < 0
}

// sortedIDs follows whether a file's ids rise, as text or as numbers do. If so, it shows its order by itself.
type sortedIDs struct {
	last                      string
	count                     int
	fellAsText, fellAsNumbers bool
}

// sortedRun is how many ids must rise before that is no chance.
const sortedRun = 10

func compareAsNumbers(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

func (s *sortedIDs) note(id string) {
	s.fellAsText, s.fellAsNumbers = s.fellAsText || id < s.last, s.fellAsNumbers || compareAsNumbers(id, s.last) < 0
	s.last, s.count = id, s.count+1
}

// passed reports whether the file has gone beyond the place of an id, in each order that it may have.
func (s *sortedIDs) passed(id string) bool {
	return s.count >= sortedRun && (!s.fellAsText || !s.fellAsNumbers) && (s.fellAsText || id < s.last) && (s.fellAsNumbers || compareAsNumbers(id, s.last) < 0)
}

// save puts the order that was noted in the place of the earlier one.
func (o *rowOrder) save() {
	if o.next != nil && o.hashes.Flush() == nil {
		_ = os.Rename(o.next.Name(), o.path) // otherwise the earlier order stays
	}
}

func (o *rowOrder) close() {
	_ = o.earlier.Close() // it is read no more
	if o.next != nil {
		o.next.Close()
		_ = os.Remove(o.next.Name()) // it is gone if it was saved
	}
}
