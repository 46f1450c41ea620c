// Package sorted puts the records of a generated archive in the order of its final segments before it makes them. So
// each is indexed once, and no cut follows.
package sorted

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

const (
	// samplePerPiece keeps nearly every piece within 1/32 of its planned size, which leaves that much room.
	samplePerPiece = 1 << 13
	chunkRecords   = 1 << 20
)

// Share is some of the pieces of an archive. Any machine works out the same pieces, and numbers them alike.
type Share struct {
	Corpus  *corpus.Corpus
	Archive int
	// Takes says which numbers the share has, or is nil for all.
	Takes func(number int) bool
	// PieceRecords is the most records in a piece, up to index.MaxDocs.
	PieceRecords int
}

// Piece is one final segment.
type Piece struct {
	// Number is its place in the order by region and time. If that has too many records, Rest numbers the pieces that share it.
	Number, Rest int
	Records      []uint32 // their indexes, in ascending order
}

// Pieces returns those of the share. It draws the time and bay of every record of the
// archive, on all cores, and holds up to eight bytes for each one of the share.
func (s Share) Pieces() (pieces []Piece, _ error) {
	size := int(s.Corpus.Members[s.Archive].Size)
	if size > math.MaxUint32 {
		return nil, fmt.Errorf("an archive of %d records is too large to sort", size)
	}
	division := s.divide(size)
	found := make([][][]uint32, division.Pieces()) // by piece and chunk
	chunks := (size + chunkRecords - 1) / chunkRecords
	for piece := range found {
		if s.Takes == nil || s.Takes(piece) {
			found[piece] = make([][]uint32, chunks)
		}
	}
	d := s.newDealer(division, func(piece int) bool { return found[piece] != nil })
	onAllCores(chunks, func(chunk int) {
		m := maker{Share: s}
		for i := chunk * chunkRecords; i < min((chunk+1)*chunkRecords, size); i++ {
			if own := found[d.pieceOf(&m, uint32(i))]; own != nil {
				own[chunk] = append(own[chunk], uint32(i))
			}
		}
	})
	for piece := range found {
		for rest, records := range slices.Collect(slices.Chunk(slices.Concat(found[piece]...), s.PieceRecords)) {
			pieces = append(pieces, Piece{piece, rest, records})
		}
		found[piece] = nil
	}
	return pieces, nil
}

// Planned returns how many records a piece is meant to have, if it may have at most so many.
func Planned(pieceRecords int) int { return pieceRecords - pieceRecords/32 }

func (s Share) divide(size int) *index.Division {
	planned, m, dice := Planned(s.PieceRecords), maker{Share: s}, corpus.NewDice(uint64(size))
	sample := make([]index.Place, min(size, (size/planned+1)*samplePerPiece))
	for i := range sample {
		from, to := size*i/len(sample), size*(i+1)/len(sample)
		sample[i] = m.place(uint32(from + dice.Below(to-from)))
	}
	return index.NewDivision(sample, size, planned)
}

// WritePiece makes one segment of the records with these indexes. A full one takes about a gigabyte of memory.
func (s Share) WritePiece(w io.Writer, piece []uint32) error {
	m, places := maker{Share: s}, make([]index.Place, len(piece))
	for i, number := range piece {
		places[i] = m.place(number)
	}
	arranged := make([]uint32, len(piece))
	for doc, i := range index.Arrange(places) {
		arranged[doc] = piece[i]
	}
	return index.Build(w, len(piece), func(i int) *record.Record { return m.record(arranged[i]) }, nil)
}

func onAllCores(n int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait() // none fails
}

// maker makes the records of an archive, for one goroutine.
type maker struct {
	Share
	made corpus.Record
	json []byte
}

func (m *maker) version(number uint32) corpus.Version {
	return corpus.Version{Key: corpus.Key{Archive: m.Archive, Index: uint64(number)}}
}

func (m *maker) place(number uint32) index.Place {
	m.Corpus.Locate(&m.made, m.version(number))
	if len(m.made.Footprint.Points) == 0 {
		return index.PlaceOf(nil, record.Time(m.made.Start*micro))
	}
	return placeOf(corpus.Bounds(m.made.Footprint.Points), m.made.Start)
}

const micro = 1e6

func placeOf(b corpus.Box, seconds int64) index.Place {
	box := geo.Box{West: float64(b.Min.X) / micro, South: float64(b.Min.Y) / micro, East: float64(b.Max.X) / micro, North: float64(b.Max.Y) / micro}
	return index.PlaceOfBox(box, record.Time(seconds*micro))
}

func (m *maker) record(number uint32) *record.Record {
	m.Corpus.Fill(&m.made, m.version(number))
	m.json = m.Corpus.AppendJSON(m.json[:0], &m.made)
	r, err := record.Parse(m.json)
	if err != nil {
		panic(fmt.Sprintf("the corpus made a record that cannot be read: %v", err))
	}
	return r
}
