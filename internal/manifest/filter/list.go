package filter

import "bytes"

// ItemSize is the bytes that a List spends on a key. A list of 2,000 keys
// passes 0.012% of absent ones.
const ItemSize = 3

// List is the low bytes of some keys, in the order added. Since it only grows at
// the end, a holder of an older copy needs just the rest.
type List []byte

func (k Key) item() [ItemSize]byte { return [ItemSize]byte{byte(k), byte(k >> 8), byte(k >> 16)} }

// Len returns the number of keys.
func (l List) Len() int { return len(l) / ItemSize }

// Append adds a key, as the built-in append does.
func (l List) Append(k Key) List {
	item := k.item()
	return append(l, item[:]...)
}

// Has reports whether k may have been added.
func (l List) Has(k Key) bool {
	item := k.item()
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
