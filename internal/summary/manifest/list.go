package manifest

import (
	"bytes"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
)

// itemSize is the bytes that a keyList spends on a key. A list of 2,000 keys passes 0.012% of absent ones.
const itemSize = 3

// item stands for a key in one owner's lists. All prefixes with one stem share theirs.
type item [itemSize]byte

func itemOf(k entry.Key, owner wire.NodeID) item {
	hash := summary.Shortened(k.Stem()).Mix(^uint64(owner))
	return item{byte(hash >> 56), byte(hash >> 48), byte(hash >> 40)}
}

// keyList is some items, in the order added. Since it only grows at the end, a holder of an older copy needs just the rest.
type keyList []byte

func (l keyList) len() int { return len(l) / itemSize }

// with adds an item, as the built-in append does.
func (l keyList) with(it item) keyList { return append(l, it[:]...) }

func (l keyList) has(it item) bool {
	for from := 0; from < len(l); {
		found := bytes.Index(l[from:], it[:])
		if found < 0 {
			return false
		}
		if from += found; from%itemSize == 0 {
			return true
		}
		from++
	}
	return false
}
