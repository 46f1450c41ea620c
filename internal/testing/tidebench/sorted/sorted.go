// Package sorted puts the records of a generated archive in the order of its final segments before it makes them. So
// each is indexed once, and no cut follows.
package sorted

import (
	"encoding/binary"
	"io"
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

// Pieces returns those of the share. It draws the time and bay of every record of the archive, on all cores.
func (s Share) Pieces() (pieces []Piece, _ error) {
	d, err := s.Dealer()
	if err != nil {
		return nil, err
	}
	for number, hand := range d.Deal(0, 1) {
		pieces = append(pieces, s.PiecesOf(number, hand)...)
	}
	return pieces, nil
}

// Hand lists records of one piece. The hands of successive slices of an archive are joined by appending them.
//
//	run...  each a count, and then so many differences from the index before, or from 0, all as uvarints
type Hand []byte

// Deal returns, by the number of each piece, its records in one of some equal slices of the archive. It works on all cores.
func (d *Dealer) Deal(slice, of int) []Hand {
	size := int(d.Corpus.Members[d.Archive].Size)
	from, to := size*slice/of, size*(slice+1)/of
	chunks := make([][]Hand, (to-from+chunkRecords-1)/chunkRecords)
	onAllCores(len(chunks), func(chunk int) {
		m, found := maker{Share: d.Share}, make([][]uint32, d.Division.Pieces())
		for i := from + chunk*chunkRecords; i < min(from+(chunk+1)*chunkRecords, to); i++ {
			if piece := d.pieceOf(&m, uint32(i)); d.taken[piece] {
				found[piece] = append(found[piece], uint32(i))
			}
		}
		for _, records := range found {
			chunks[chunk] = append(chunks[chunk], handOf(records))
		}
	})
	hands := make([]Hand, d.Division.Pieces())
	for _, chunk := range chunks {
		for piece, hand := range chunk {
			hands[piece] = append(hands[piece], hand...)
		}
	}
	return hands
}

func handOf(records []uint32) (h Hand) {
	if len(records) == 0 {
		return nil
	}
	h, before := binary.AppendUvarint(nil, uint64(len(records))), uint32(0)
	for _, index := range records {
		h, before = binary.AppendUvarint(h, uint64(index-before)), index
	}
	return h
}

// PiecesOf returns the pieces that have one number, given its hands of the whole archive.
func (s Share) PiecesOf(number int, hand Hand) (pieces []Piece) {
	next := func() uint32 {
		value, n := binary.Uvarint(hand)
		hand = hand[n:]
		return uint32(value)
	}
	var all []uint32
	for len(hand) > 0 {
		for count, index := next(), uint32(0); count > 0; count-- {
			index += next()
			all = append(all, index)
		}
	}
	for records := range slices.Chunk(all, s.PieceRecords) {
		pieces = append(pieces, Piece{number, len(pieces), records})
	}
	return pieces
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

// WritePiece makes one segment of the records with these indexes. A full one takes about 1.6 GiB of memory with its index.Byproducts.
func (s Share) WritePiece(w io.Writer, piece []uint32) error {
	m, places := maker{Share: s}, make([]index.Place, len(piece))
	for i, number := range piece {
		places[i] = m.place(number)
	}
	arranged := make([]uint32, len(piece))
	for doc, i := range index.Arrange(places) {
		arranged[doc] = piece[i]
	}
	return index.BuildFrom(w, len(piece), func() index.Feed { return &feed{maker: maker{Share: s}, numbers: arranged} }, nil)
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
