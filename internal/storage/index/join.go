package index

import (
	"bufio"
	"crypto/subtle"
	"io"
	"slices"
)

// joiner is some damaged copies of one segment's file.
type joiner struct {
	layout
	copies [][]byte
	tables [][]byte // of checksums, each perhaps damaged
}

// Join writes a segment's file of some size from damaged copies of it. Each page comes from a copy in which it is sound,
// or else from the parity. If there is neither, it is written as it lies in the first copy, and fails its checksum.
func Join(w io.Writer, size int64, copies [][]byte) (err error) {
	defer guard(&err, trapFaults())
	j := &joiner{copies: copies}
	if !slices.ContainsFunc(copies, func(data []byte) bool {
		j.layout, _, err = readFooter(data)
		return err == nil && int64(len(data)) == size
	}) {
		_, err = w.Write(copies[0]) // Remains may find its records without a footer
		return err
	}
	for _, data := range copies {
		if j.tables = append(j.tables, padded(data, j.Body, 4*pageCount(j.Body))); uint64(len(data)) >= j.Body {
			j.tables = append(j.tables, j.spareSums(data[:j.Body]))
		}
	}
	var sums, parity []byte
	out := bufio.NewWriterSize(w, writeBytes) // its first error is also that of Flush
	for n := range pageCount(j.Body) {
		page := j.sound(n)
		if page == nil {
			page = j.fromParity(n)
		}
		if page != nil {
			sums = le.AppendUint32(sums, checksum(page))
		} else {
			page, sums = j.page(copies[0], n), append(sums, j.tables[0][4*n:][:4]...)
		}
		parity = addParity(parity, n*pageBytes, page)
		_, _ = out.Write(page)
	}
	_, _ = out.Write(slices.Concat(sums, parity[:j.Parity], j.footers(uint64(size))))
	return out.Flush()
}

// padded copies n bytes of a file, with zeros for those that it lacks.
func padded(data []byte, at, n uint64) []byte {
	part := make([]byte, n)
	copyMapped(part, data[min(at, uint64(len(data))):])
	return part
}

func (j *joiner) page(data []byte, n uint64) []byte {
	return padded(data, n*pageBytes, min(pageBytes, j.Body-n*pageBytes))
}

func (j *joiner) passes(n uint64, page []byte) bool {
	return slices.ContainsFunc(j.tables, func(sums []byte) bool { return hasSum(sums, uint32(n), page) })
}

// sound returns a page from the first copy in which it passes a checksum, or nil.
func (j *joiner) sound(n uint64) []byte {
	for _, data := range j.copies {
		if page := j.page(data, n); j.passes(n, page) {
			return page
		}
	}
	return nil
}

// fromParity works out a page from the others under its parity, or returns nil.
func (j *joiner) fromParity(n uint64) []byte {
	at, others := n*pageBytes, j.page(nil, n)
	block := at / blockBytes * blockBytes
	for other := block + at%stripBytes; other < min(block+blockBytes, j.Body); other += stripBytes {
		subtle.XORBytes(others, others, j.sound(other/pageBytes))
	}
	for _, data := range j.copies {
		page := padded(data, j.footerAt()-j.Parity+parityAt(at), uint64(len(others)))
		if subtle.XORBytes(page, page, others); j.passes(n, page) {
			return page
		}
	}
	return nil
}

// footers returns the end of the file, from any sound footer.
func (j *joiner) footers(size uint64) []byte {
	times := 1 + uint64(bit(j.copied))
	each := (size - j.footerAt()) / times
	for _, data := range j.copies {
		for i := range times {
			footer := padded(data, j.footerAt()+i*each, each)
			if _, _, err := readFooterAt(footer, len(footer)); err == nil {
				return slices.Repeat(footer, int(times))
			}
		}
	}
	return padded(j.copies[0], j.footerAt(), times*each)
}
