package sign

import (
	"bytes"
	"testing"
)

func TestOnlyTheSignedHeadOpens(t *testing.T) {
	key, err := NewKey()
	if err != nil {
		t.Fatal(err)
	}
	public, err := ParseKey(key.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	head, context := Head{1, 2, 3, HeadSize - 1: 4}, []byte("alliance, owner")
	signature, err := key.Sign(context, head)
	if got, failed := public.Open(context, signature); err != nil || failed != nil || got != head {
		t.Fatal(got, err, failed)
	}
	if _, err := public.Open([]byte("another alliance"), signature); err == nil {
		t.Error("it passed in another context")
	}
	forged := [][]byte{nil, signature[1:], append([]byte{0}, signature...), make([]byte, Size), key.Bytes()}
	for bit := range 8 * Size {
		changed := bytes.Clone(signature)
		changed[bit/8] ^= 1 << (bit % 8)
		forged = append(forged, changed)
	}
	for i, f := range forged {
		if _, err := public.Open(context, f); err == nil {
			t.Errorf("forgery %d passed", i)
		}
	}
}

func BenchmarkNewKey(b *testing.B) {
	for b.Loop() {
		_, _ = NewKey()
	}
}

func BenchmarkSign(b *testing.B) {
	key, _ := NewKey()
	for b.Loop() {
		_, _ = key.Sign(nil, Head{})
	}
}
