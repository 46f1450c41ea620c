package index

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

// Each page of a short last block is alone under its parity, which is then a copy of it. Zeros in both agree.
func TestAZeroedTailWithZeroedParityIsNotRestored(t *testing.T) {
	var file bytes.Buffer
	out := pageWriter{w: &file}
	for i := 0; out.offset() < blockBytes+stripBytes-pageBytes/2; i++ {
		out.write(fmt.Append(nil, i*i))
	}
	out.flush(len(out.buf))
	for i := range uint32(stripBytes / pageBytes) {
		b, page := newBody(slices.Clone(file.Bytes()), out.sums), blockBytes/pageBytes+i
		b.parity = slices.Clone(out.parity)
		want := slices.Clone(b.page(page))
		if clear(b.page(page)); !bytes.Equal(b.restore(page), want) {
			t.Errorf("page %d was not restored from sound parity", page)
		}
		if clear(b.parity[stripBytes+i*pageBytes:][:len(want)]); b.restore(page) != nil {
			t.Errorf("zeros passed for page %d", page)
		}
	}
}
