// Package layout describes the part of an archive that is on shelves: which shelves there are, which segments each
// has, and which of their docs are deleted. A Table is that state, and a Change is an entry of the log that alters it.
// Both machines of an archive apply the same entries, so they have the same table at each sequence.
package layout

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

// Digest is the SHA-256 of a segment's file.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Name returns the digest's first 8 bytes.
func (d Digest) Name() Name { return Name(binary.BigEndian.Uint64(d[:])) }

// Name is the short form of a digest. No two segments of a table have the same.
type Name uint64

// Key is the public key of a shelf, or of one of the archive's machines.
type Key [ed25519.PublicKeySize]byte

// MarshalText gives the key as people pass it on, in base64.
func (k Key) MarshalText() ([]byte, error) { return base64.StdEncoding.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads what MarshalText gave.
func (k *Key) UnmarshalText(text []byte) error {
	key, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(key) != len(k) {
		return fmt.Errorf("%q is not a public key", text)
	}
	*k = Key(key)
	return nil
}

// Service is how far a shelf has come in its life. It only rises.
type Service uint8

// The stages of Service.
const (
	Active   Service = iota
	Retiring         // it is given nothing, and its segments move to others
	Retired          // it has no segment, and is called only to be emptied
)

// Shelf is a process that stores and searches segments for a head.
type Shelf struct {
	Key        Key
	Addr, Site string
	Service    Service
}

// Machine returns the host in the shelf's address.
func (s *Shelf) Machine() string {
	host, _, _ := net.SplitHostPort(s.Addr)
	return strings.ToLower(host)
}

// MaxCopies is the most shelves that have one segment.
const MaxCopies = 3

// Setup is what the operator has chosen.
type Setup struct {
	// Shelves only grows, so an index in it is a shelf's number for good.
	Shelves []Shelf
	// Copies is how many shelves are to have each segment.
	Copies int
	// HeadRecords is about how many records the head keeps for itself.
	HeadRecords int64
	// Edition orders the choices, which may be made at either machine.
	Edition uint64
}

// File is what a segment's bytes determine.
type File struct {
	Digest   Digest
	Size     int64
	Fullness float64 // see index.Segment.Fullness
	Bounds   index.Bounds
	// Sketch is nil until this process has fetched it from a shelf. It is never stored.
	Sketch atomic.Pointer[index.Sketch]
}

// Segment is a file on shelves.
type Segment struct {
	*File
	// Copies are the numbers of the shelves that have it. Searches prefer the first, so that only one keeps it in memory.
	Copies []int
	// Purge is the last purge that had begun when it was made from live records alone.
	Purge uint64
	// Newest is a sequence after which none of its records was written.
	Newest uint64
}

// MayHaveChanged reports whether any of its records can be in a window.
func (s *Segment) MayHaveChanged(w *query.Window) bool {
	return w.Reaches(s.Newest) || min(s.Bounds.LastEmbargo, w.LapsedThrough) > w.LapsedAfter
}

// Deletions is the deleted docs of one segment, in the order of the log. They only grow, so their count names a
// version, and Sum tells two histories of the same length apart.
type Deletions struct {
	Docs []uint32
	Sum  uint64
}

// SumOf returns what some docs add to Deletions.Sum.
func SumOf(docs []uint32) (sum uint64) {
	for _, doc := range docs {
		x := (uint64(doc) + 1) * 0x9e3779b97f4a7c15
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		sum += x ^ x>>27
	}
	return sum
}

// With returns a later version. It writes behind the end of d.Docs, so only one result for each d may stay in use.
func (d Deletions) With(docs []uint32) Deletions {
	return Deletions{append(d.Docs, docs...), d.Sum + SumOf(docs)}
}

// Load is a set of segments that were built at the shelves, and whose maker vouches that no two have the same id.
type Load struct {
	// Name is empty once the archive has other records on its shelves. It then takes no more of the load.
	Name string
	// Adopted has a hash of the name of each piece that the archive has ever taken. So none is taken twice, even if it is built again.
	Adopted []Name
}

func pieceHash(piece string) Name { return Digest(sha256.Sum256([]byte(piece))).Name() }

// Has reports whether a piece, which is named as in Change, has been adopted.
func (l *Load) Has(piece string) bool { return slices.Contains(l.Adopted, pieceHash(piece)) }

// LoadOf returns the name of the load that a piece belongs to.
func LoadOf(piece string) string {
	name, _, _ := strings.Cut(piece, ".")
	return name
}

// SizeOfLoad returns how many records the load of a piece has in all, if its name ends in "-of-" and that number. Otherwise it returns 0.
// Such a load also vouches that its pieces are divided by region and time.
func SizeOfLoad(piece string) int64 {
	_, digits, _ := strings.Cut(LoadOf(piece), "-of-")
	records, _ := strconv.ParseInt(digits, 10, 64)
	return records
}

// Placement is the part of a Table that only a Change alters.
type Placement struct {
	Setup
	Segments []Segment
	// Outline covers the records of all the segments. It is opaque here.
	Outline []byte
	// Fence is the sequence of the entry that began a hand-over, or zero if none is under way.
	Fence uint64
	// PurgeBegun is the sequence of the entry that began the last purge, and PurgeDone that of the last to have ended.
	PurgeBegun, PurgeDone uint64
	Load                  Load
	// Replaced lists the segments that merges replaced last. Their files may go at once, unlike those that nothing explains.
	Replaced []Name
	// KeepUntil is when shelves may again drop the last copy of a file, after the head may have gone back in its history.
	KeepUntil record.Time

	places map[Name]int
	all    []int // the index of each segment
}

// Table is an archive's shelved segments at one sequence. It never changes.
type Table struct {
	*Placement
	Deleted []Deletions // by segment
	// Records and Dead count the live docs and the deleted ones.
	Records, Dead int64
}

// None is the table of an archive that has never had a shelf.
var None = &Table{Placement: &Placement{}}

// Find returns the index of a segment.
func (p *Placement) Find(name Name) (segment int, ok bool) {
	segment, ok = p.places[name]
	return segment, ok
}

// Live returns how many docs of a segment are not deleted.
func (t *Table) Live(segment int) int {
	return t.Segments[segment].Bounds.Docs - len(t.Deleted[segment].Docs)
}

// Unpurged reports whether a segment may hold traces of records that were deleted before the last purge began.
func (p *Placement) Unpurged(segment int) bool { return p.Segments[segment].Purge < p.PurgeBegun }

// Doc is a record's place on the shelves.
type Doc struct {
	Segment Name
	Doc     uint32
}

// Without returns the table with some live docs deleted. Like Deletions.With, it may have only one lasting result.
func (t *Table) Without(docs []Doc) (*Table, error) {
	next := &Table{t.Placement, slices.Clone(t.Deleted), t.Records - int64(len(docs)), t.Dead + int64(len(docs))}
	for _, d := range docs {
		at, ok := t.Find(d.Segment)
		if !ok || int(d.Doc) >= t.Segments[at].Bounds.Docs {
			return nil, misfit("a delete names a doc that no shelved segment has")
		}
		next.Deleted[at] = next.Deleted[at].With([]uint32{d.Doc})
	}
	return next, nil
}

// Count returns how many shelves are at one stage.
func (s *Setup) Count(stage Service) (n int) {
	for _, shelf := range s.Shelves {
		if shelf.Service == stage {
			n++
		}
	}
	return n
}

// Since returns the indexes of the segments that an earlier placement did not have. The caller must not change them.
func (p *Placement) Since(earlier *Placement) (segments []int) {
	if len(earlier.Segments) == 0 {
		return p.all
	}
	for i := 0; i < len(p.Segments) && p != earlier; i++ {
		// A file can leave the table and be made again, with no deletions.
		if at, had := earlier.Find(p.Segments[i].Digest.Name()); !had || earlier.Segments[at].File != p.Segments[i].File {
			segments = append(segments, i)
		}
	}
	return segments
}
