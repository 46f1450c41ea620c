package link

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/testing/mutate"
)

func testCipher() cipher.AEAD {
	block, _ := aes.NewCipher(make([]byte, 16))
	aead, _ := cipher.NewGCM(block)
	return aead
}

func TestALetterSurvivesAnyOrderAndWithParityOneLossInEachGroup(t *testing.T) {
	random, aead := rand.New(rand.NewPCG(1, 2)), testCipher()
	for range 2000 {
		sent := oldLetter{wire.Answer, time.Duration(random.IntN(1e6)) * time.Microsecond, make([]byte, random.IntN(1<<random.IntN(17)))}
		for i := range sent.body {
			sent.body[i] = byte(random.Uint32())
		}
		limit, parity := []int{536, 1448, 8948, 65483}[random.IntN(4)], random.IntN(2) == 0
		var p packet
		fits := letterHead+len(sent.body) <= min(oldMaxLetter, oldMaxPieces*(limit-oldOverhead))
		if p.encrypt(aead, oldHeader{label: label{number: 7}}, sent, limit, parity) != fits {
			t.Fatalf("%d bytes fit datagrams of %d: %v", len(sent.body), limit, !fits)
		} else if !fits {
			continue
		}
		datagrams := slices.Collect(slices.Chunk(p.encrypted, p.size))
		if parity { // a run of losses, as long as there are groups
			count := divideUp(letterHead+len(sent.body), p.size-oldOverhead)
			groups := len(datagrams) - count
			if groups != (count+3)/4 {
				t.Fatalf("%d pieces have %d parities, but 0.3.0 expects one for every four", count, groups)
			}
			first := random.IntN(count - groups + 1)
			datagrams = slices.Delete(datagrams, first, first+groups)
		}
		random.Shuffle(len(datagrams), func(i, j int) { datagrams[i], datagrams[j] = datagrams[j], datagrams[i] })
		var drafts unfinished
		var whole []byte
		for _, d := range datagrams {
			h, ok := parseOldHeader(d)
			piece, err := aead.Open(nil, d[:oldHeaderSize], d[oldHeaderSize:], nil)
			if !ok || err != nil || len(d) > limit || whole != nil {
				t.Fatalf("datagram %+v of %d bytes: %v", h, len(d), err)
			}
			whole = drafts.addOld(h, piece)
		}
		if got := parseLetter(whole); got.kind != sent.kind || got.held != sent.held || !bytes.Equal(got.body, sent.body) || len(drafts) > 0 {
			t.Fatalf("%d bytes in datagrams of %d came changed", len(sent.body), limit)
		}
	}
}

// FuzzPieces plays a member that encrypts whatever it likes.
func FuzzPieces(f *testing.F) {
	mutate.Add(f, append(oldHeader{length: 9, index: 2}.append(nil), make([]byte, 16+5)...), append(oldHeader{length: 9}.append(nil), make([]byte, 16+5)...))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var drafts unfinished
		for _, d := range [][]byte{a, b, a} {
			if h, ok := parseOldHeader(d); ok {
				if whole := drafts.addOld(h, d[oldOverhead:]); whole != nil && len(parseLetter(whole).body) != h.length-letterHead {
					t.Errorf("%+v gave %d bytes", h, len(whole))
				}
			}
		}
	})
}
