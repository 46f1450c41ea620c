package hosts

import (
	"math"

	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/testing/tidebench/sorted"
)

// Needs is an estimate of what some processes take of a host, with the field corpus.
type Needs struct {
	Records  int64 // that it stores, and so must index
	Bytes    int64 // of the files that searches read
	Segments int64 // of those bytes
	// Scratch is the most bytes more that any two of the processes take until their folds have ended, the larger first. A host builds
	// one archive after another, so the folds of the earlier ones have ended by the time that its disk is nearly full.
	Scratch [2]int64
	keepers int
	weight  float64
	room    float64 // more weight, which is left unused
	reads   float64 // of the disk in a second, at 2,000 searches
	Work    float64 // the CPU that its load takes, in records that are built on a shelf
}

const (
	// Weight is the CPU that searches take with their packets, in records on a shelf. A member and a shelf each have some whatever
	// their size. A head holds no records, but passes on every ask, and weighs headWeight and one in headShare of them more.
	// These and the reads are fitted to six machines of one run (journal/ready-for-sixty.md).
	memberWeight, shelfWeight, headWeight, headShare = 27e6, 16e6, 13e6, 4
	// A keeper weighs keeperWeight more, for its proofs. They need a gigabyte of cache, so a host has one for every keeperCores.
	keeperWeight, keeperReads, keeperCores = 20e6, 300, 2

	// All planning together weighs planningWeight for each member, which leaves room for bursts. An archive of over oftenAsked
	// times the mean size is asked so often that it needs steady hosts. Such have half the records.
	planningWeight, oftenAsked = 18e6, 4
	// Large hosts take much of the weight and few of the segments, so the others are over the mean in all else. Weight and
	// reads, with the segments that they are of, count for more. Otherwise a few hosts would be filled to that level with them too,
	// and every wide search would wait for those.
	weightFirst, readsFirst = 1.12, 1.05
	// A busy planner or a large head gets heavyRoom of its weight more, since its packets pass one network, whatever the cores.
	heavyRoom = 0.5

	// A record that passes through a node to its mirror is pairWork times the work of one that is built, at each of them.
	// A head's part in a fold, with the layers that it sends, is headWork. A second copy on a shelf is copyWork.
	pairWork, headWork, copyWork = 1.7, 0.01, 0.3

	foldedRecords = 1 << 28
)

// PeakBytes returns the disk that the load needs.
func (n Needs) PeakBytes() int64 { return n.Bytes + n.Scratch[0] + n.Scratch[1] }

// shareOf returns the largest of four shares: of the CPU for searches, of their reads, of the segments, and of the load's work.
func (n Needs) shareOf(all Needs) float64 {
	return max(weightFirst*(n.weight+n.room)/all.weight, readsFirst*n.reads/all.reads, readsFirst*float64(n.Segments)/float64(max(all.Segments, 1)), n.Work/all.Work)
}

func (n Needs) plus(o Needs) Needs {
	scratch := [2]int64{max(n.Scratch[0], o.Scratch[0]), max(min(n.Scratch[0], o.Scratch[0]), n.Scratch[1], o.Scratch[1])}
	return Needs{n.Records + o.Records, n.Bytes + o.Bytes, n.Segments + o.Segments, scratch, n.keepers + o.keepers, n.weight + o.weight, n.room + o.room, n.reads + o.reads, n.Work + o.Work}
}

// needsOfRecords returns those of some records, of which so many are built on the host and keep their entries there until a fold.
func needsOfRecords(records, built int64, each sorted.RecordBytes) Needs {
	return Needs{
		Records: records, Bytes: each.Segment * records, Segments: each.Segment * records, Scratch: [2]int64{each.Entries * built},
		weight: float64(records), reads: readsOf(records), Work: float64(built) + copyWork*float64(records-built),
	}
}

// readsOf returns the reads of a process with some records. A small one makes more for each, since most searches read a few pages anywhere.
func readsOf(records int64) float64 {
	millions := float64(records) / 1e6
	return min(40*millions, 200+15.5*millions)
}

// tierSizes are measured: the records of a tier, and its bytes for each. Larger tiers keep less detail.
var tierSizes = [...]struct{ records, bytes float64 }{{1e5, 52}, {8e6, 13.5}, {3.3e7, 5.5}, {6.5e7, 3}, {foldedRecords, 2}}

// bytesOfTiers follows a power law between the nearest two of tierSizes.
func bytesOfTiers(records int64) int64 {
	each, at := float64(records)/math.Ceil(float64(records)/foldedRecords), 1
	for at < len(tierSizes)-1 && each > tierSizes[at].records {
		at++
	}
	a, b := tierSizes[at-1], tierSizes[at]
	return int64(float64(records) * a.bytes * math.Pow(b.bytes/a.bytes, math.Log(each/a.records)/math.Log(b.records/a.records)))
}

// upkeepAmong returns what any member of an alliance needs, whatever its own size. Its bytes are a keeper's layers,
// since any member may become one.
func upkeepAmong(sizes []int64) (n Needs) {
	n.weight = memberWeight
	for _, size := range sizes {
		n.Bytes += bytesOfTiers(size)
	}
	n.Bytes /= int64(manifest.Groups(&roster.Roster{Members: make([]roster.Member, len(sizes))}))
	return n
}

// needsOfMember returns what a node or a mirror needs for its own archive.
func needsOfMember(size int64, each sorted.RecordBytes, shelved, paired bool) Needs {
	n := Needs{Bytes: bytesOfTiers(size)}
	if shelved {
		return n.plus(Needs{weight: headWeight + float64(size)/headShare, Work: headWork * float64(size)})
	}
	n = n.plus(needsOfRecords(size, size, each))
	if n.Scratch[0] += each.Segment * min(size, index.MaxDocs); paired { // a segment is held twice, as it is taken or merged
		n.Work *= pairWork
	}
	return n
}

// needsOfShelf returns those of one of an archive's shelves. A load deals its pieces in turn, so the first few have one more.
func needsOfShelf(size int64, each sorted.RecordBytes, copies, number, shelves int) Needs {
	planned := sorted.Planned(shelver.SegmentDocs(shelves, size))
	pieces := (int(size) + planned - 1) / planned
	own := (pieces - number + shelves - 1) / shelves
	built := size * int64(own) / int64(pieces)
	return needsOfRecords(built+size*int64(copies-1)/int64(shelves), built, each).plus(Needs{weight: shelfWeight})
}
