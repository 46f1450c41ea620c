package filter

import (
	"bytes"

	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

// ItemSize is the bytes that a List spends on a key. A list of 2,000 keys
// passes 0.012% of absent ones.
const ItemSize = 3

// Item stands for a key in one owner's lists. All prefixes with one stem share theirs.
type Item [ItemSize]byte

// ItemOf returns the item of a key.
func ItemOf(k summary.Key, owner wire.NodeID) Item {
	hash := k.Stem().Mix(^uint64(owner))
	return Item{byte(hash >> 56), byte(hash >> 48), byte(hash >> 40)}
}

// List is some items, in the order added. Since it only grows at
// the end, a holder of an older copy needs just the rest.
type List []byte

// Len returns the number of items.
func (l List) Len() int { return len(l) / ItemSize }

// Append adds an item, as the built-in append does.
func (l List) Append(item Item) List { return append(l, item[:]...) }

// Has reports whether an item has been added.
func (l List) Has(item Item) bool {
	for from := 0; from < len(l); {
		found := bytes.Index(l[from:], item[:])
		if found < 0 {
			return false
		}
		if from += found; from%ItemSize == 0 {
			return true
		}
		from++
	}
	return false
}
