package hosts

import (
	"math"

	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/testing/tidebench/sorted"
)

// Needs is an estimate of what some processes take of a host, with the field corpus.
type Needs struct {
	Records int64 // that it stores, and so must index
	Bytes   int64 // of the files that searches read
	scratch int64 // bytes more while the folds after a load run
	built   int64
	weight  float64
	Work    float64 // the CPU that its load takes, in records that are built on a shelf
}

const (
	// Weight is the CPU that searches take, in records. For planning, gossip and witnessing, a member weighs memberWeight
	// mean archives. A head holds no records, but passes on every ask, and weighs one in headShare of them.
	memberWeight, headShare = 1.0, 5

	// A record that passes through a node is nodeWork times the work of one that is built on a shelf. A head's fold is foldWork.
	nodeWork, foldWork = 3, 0.1

	// These are bytes a record. A fold has its inputs and their merge on the disk together, for up to foldedRecords.
	segmentBytes, foldBytes, foldedRecords = 147, 45, 1 << 28
	// A shelf keeps entryBytes beside each record that it has built, until the archive's fold has read them.
	entryBytes = 20
)

// PeakBytes returns the disk that is needed if all folds run at once.
func (n Needs) PeakBytes() int64 { return n.Bytes + n.scratch }

func (n Needs) plus(o Needs) Needs {
	return Needs{n.Records + o.Records, n.Bytes + o.Bytes, n.scratch + o.scratch, n.built + o.built, n.weight + o.weight, n.Work + o.Work}
}

func needsOfRecords(records int64) Needs {
	return Needs{Records: records, Bytes: segmentBytes * records, weight: float64(records), Work: float64(records)}
}

// tierSizes are measured: the records of a tier, and its bytes for each. Larger tiers keep less detail.
var tierSizes = [...]struct{ records, bytes float64 }{{1e5, 52}, {8e6, 13.5}, {foldedRecords, 1.8}}

// bytesOfTiers follows a power law between the nearest two of tierSizes.
func bytesOfTiers(records int64) int64 {
	each := float64(records) / math.Ceil(float64(records)/foldedRecords)
	a, b := tierSizes[0], tierSizes[1]
	if each > b.records {
		a, b = b, tierSizes[2]
	}
	return int64(float64(records) * a.bytes * math.Pow(b.bytes/a.bytes, math.Log(each/a.records)/math.Log(b.records/a.records)))
}

// upkeepAmong returns what any member of an alliance needs, whatever its own size. Its bytes are a keeper's layers,
// since any member may become one.
func upkeepAmong(sizes []int64) (n Needs) {
	for _, size := range sizes {
		n.weight, n.Bytes = n.weight+memberWeight*float64(size)/float64(len(sizes)), n.Bytes+bytesOfTiers(size)
	}
	n.Bytes /= int64(manifest.Groups(&roster.Roster{Members: make([]roster.Member, len(sizes))}))
	return n
}

// needsOfMember returns what a node or a mirror needs for its own archive.
func needsOfMember(size int64, shelved bool) Needs {
	n := Needs{Bytes: bytesOfTiers(size), scratch: foldBytes * min(size, foldedRecords)}
	if shelved {
		return n.plus(Needs{weight: float64(size) / headShare, Work: foldWork * float64(size)})
	}
	return n.plus(needsOfRecords(size)).plus(Needs{Work: (nodeWork - 1) * float64(size)})
}

// needsOfShelf returns those of one of an archive's shelves. A load deals its pieces in turn, so the first few have one more.
func needsOfShelf(size int64, copies, number, shelves int) Needs {
	planned := sorted.Planned(shelver.SegmentDocs(shelves, size))
	pieces := (int(size) + planned - 1) / planned
	own := (pieces - number + shelves - 1) / shelves
	built := size * int64(own) / int64(pieces)
	return needsOfRecords(built + size*int64(copies-1)/int64(shelves)).plus(Needs{scratch: entryBytes * built})
}
