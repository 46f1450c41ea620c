package tier

import "tidewater/internal/base/pagecache"

// Every layer that a keeper holds gets about as many claims, and a claim reads a page or two of each of its parts. So the
// smaller a part, the more its pages are worth. These sizes match the worth of a segment's parts (journal/hints.md).
const likelyPart, possiblePart = 2 << 20, 16 << 20

// Forecast adds the parts of a filed layer that proofs are likely to need.
func (l *Layer) Forecast(f *pagecache.Forecast) {
	add := func(from, to uint32) {
		part := pagecache.Part{At: l.at + uint64(from), End: l.at + uint64(to)}
		switch size := to - from; {
		case to <= from:
		case size <= likelyPart:
			f[pagecache.Likely] = append(f[pagecache.Likely], part)
		case size <= possiblePart:
			f[pagecache.Possible] = append(f[pagecache.Possible], part)
		}
	}
	add(0, l.pagesEnd)
	add(l.pagesEnd, l.bundlesAt)
	add(l.bundlesAt, l.nodesAt)
	// Each level of the tree is a part, but the highest are too small to be read apart.
	from := l.nodesAt
	for depth := uint8(crestDepth + 1); depth <= l.Shape.depth-l.omitted; depth++ {
		add(from, l.nodeAt(depth, 0))
		from = l.nodeAt(depth, 0)
	}
	add(from, l.listsAt)
	add(l.listsAt, l.blocksAt)
	add(l.blocksAt, l.sumsAt)
	add(l.sumsAt, uint32(l.Size()))
}
