package manifest

import (
	"encoding/binary"
	"math"
	"sort"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/manifest/filter"
)

const (
	// maxFolded and maxFresh are the most tiers of each kind in one version. Each may cost a proof.
	maxFolded = 12
	maxFresh  = 6
	maxTiers  = maxFolded + maxFresh

	layerNameSize = len(Digest{}) + 4
	tierSize      = 20 + summary.Slices*layerNameSize
)

// never and whenever are before and after the time of every record.
const never, whenever record.Time = math.MinInt64, math.MaxInt64

// tier names a filter of some of an owner's keys, which is a layer for each slice. Numbers are little-endian.
//
//	pages of a layer u32 | epoch i64 | tiles u64 | for each slice: root (16) | bytes u32
//
// Grades and values give times as ages before the epoch. Tiles has a bit for every tile in which it keys a word.
type tier [tierSize]byte

func newTier(layers [summary.Slices]*Layer, epoch record.Time, tiles uint64) *tier {
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, tierSize), layers[0].Ref().Pages)
	b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, uint64(epoch)), tiles)
	for _, l := range layers {
		ref := l.Ref()
		b = binary.LittleEndian.AppendUint32(append(b, ref.Root[:]...), ref.Bytes)
	}
	return (*tier)(b)
}

func (t *tier) pages() uint32 { return binary.LittleEndian.Uint32(t[:]) }

func (t *tier) epoch() record.Time { return record.Time(binary.LittleEndian.Uint64(t[4:])) }

// tileBit returns the bit that stands for a place among a tier's tiles.
func tileBit(p cells.Place) uint64 { return 1 << (p.Tile() * 0x9e3779b1 >> 26) }

// reaches reports whether the tier may key any word in a place. If not, it is never looked into for one.
func (t *tier) reaches(p cells.Place) bool { return binary.LittleEndian.Uint64(t[12:])&tileBit(p) != 0 }

func (t *tier) layer(slice int) LayerRef {
	name := t[20+slice*layerNameSize:]
	return LayerRef{Root: Digest(name), Pages: t.pages(), Bytes: binary.LittleEndian.Uint32(name[len(Digest{}):])}
}

// ages has the least age of each grade but the top one, which is for any time. They double
// from two seconds to 24 days, and then grow by three sixteenths to 68 years.
var ages = func() (ages [filter.Top]record.Time) {
	age := record.Time(2_000_000)
	for grade := len(ages) - 2; grade >= 0; grade-- {
		if ages[grade] = age; age < 2_000_000_000_000 {
			age *= 2
		} else {
			age += age * 3 / 16
		}
	}
	return ages
}()

// gradeOf returns the lowest grade whose time is no earlier than a Placed key's.
func gradeOf(time, epoch record.Time) filter.Grade {
	return filter.Grade(sort.Search(len(ages), func(grade int) bool { return epoch-ages[grade] >= time }))
}

// timeOf returns the latest time that a key of some grade can have.
func (t *tier) timeOf(grade filter.Grade) record.Time {
	switch grade {
	case filter.Absent:
		return never
	case filter.Top:
		return whenever
	}
	return t.epoch() - ages[grade]
}

// tiers is a part that lists tiers, oldest first.
type tiers []byte

func (ts tiers) len() int { return len(ts) / tierSize }

func (ts tiers) at(i int) *tier { return (*tier)(ts[i*tierSize:]) }
