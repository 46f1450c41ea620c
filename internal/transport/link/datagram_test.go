package link

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/testing/mutate"
	"tidewater/internal/transport/wire"
)

func testCipher() cipher.AEAD {
	block, _ := aes.NewCipher(make([]byte, 16))
	aead, _ := cipher.NewGCM(block)
	return aead
}

func TestALetterSurvivesAnyOrderAndWithParityOneLossInEachGroup(t *testing.T) {
	random, aead := rand.New(rand.NewPCG(1, 2)), testCipher()
	for range 2000 {
		sent := letter{wire.Answer, time.Duration(random.IntN(1e6)) * time.Microsecond, make([]byte, random.IntN(1<<random.IntN(17)))}
		for i := range sent.body {
			sent.body[i] = byte(random.Uint32())
		}
		limit, parity := []int{536, 1448, 8948, 65483}[random.IntN(4)], random.IntN(2) == 0
		var p packet
		fits := letterHead+len(sent.body) <= min(maxLetter, maxPieces*(limit-overhead))
		if p.encrypt(aead, header{label: label{number: 7}}, sent, limit, parity) != fits {
			t.Fatalf("%d bytes fit datagrams of %d: %v", len(sent.body), limit, !fits)
		} else if !fits {
			continue
		}
		datagrams := slices.Collect(slices.Chunk(p.encrypted, p.size))
		if parity { // a run of losses, as long as there are groups
			count := divideUp(letterHead+len(sent.body), p.size-overhead)
			groups := len(datagrams) - count
			first := random.IntN(count - groups + 1)
			datagrams = slices.Delete(datagrams, first, first+groups)
		}
		random.Shuffle(len(datagrams), func(i, j int) { datagrams[i], datagrams[j] = datagrams[j], datagrams[i] })
		var drafts unfinished
		var whole []byte
		for _, d := range datagrams {
			h, ok := parseHeader(d)
			piece, err := aead.Open(nil, d[:headerSize], d[headerSize:], nil)
			if !ok || err != nil || len(d) > limit || whole != nil {
				t.Fatalf("datagram %+v of %d bytes: %v", h, len(d), err)
			}
			whole = drafts.add(h, piece)
		}
		if got := parseLetter(whole); got.kind != sent.kind || got.held != sent.held || !bytes.Equal(got.body, sent.body) || len(drafts) > 0 {
			t.Fatalf("%d bytes in datagrams of %d came changed", len(sent.body), limit)
		}
	}
}

func TestAWindowRemembersAsASetDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var w window
	came := map[uint64]bool{}
	for range 20000 {
		number := uint64(max(int(w.top)+random.IntN(110)-100+random.IntN(50)/49*200, 1))
		if want := came[number] || number+windowSize <= w.top; w.has(number) != want {
			t.Fatalf("has(%d) below %d is %v", number, w.top, !want)
		} else if !want {
			w.add(number)
			came[number] = true
		}
	}
}

func TestRepliesAreKeptForAWhileAndWithinALimit(t *testing.T) {
	var r replies
	to, reply := new(exchanges), letter{kind: wire.Answer, body: bytes.Repeat([]byte{1}, 1000)}
	for n := range uint64(100) {
		now := time.Duration(n) * keepReplies / 10
		r.keep(now, to, n, reply)
		if got, ok := r.find(to, max(n, 10)-10); !ok || !bytes.Equal(got.body, reply.body) {
			t.Fatalf("at %v a reply is gone too soon", now)
		}
	}
	if _, ok := r.find(to, 70); ok {
		t.Error("an old reply is still kept")
	}
	if _, ok := r.find(new(exchanges), 99); ok {
		t.Error("a reply is found for another connection")
	}
	for n := uint64(100); r.keep(10*keepReplies, to, n, reply); n++ {
		if len(r.young.bodies) > maxKept {
			t.Fatal("there is no limit")
		}
	}
}

// FuzzPieces plays a member that encrypts whatever it likes.
func FuzzPieces(f *testing.F) {
	mutate.Add(f, append(header{length: 9, index: 2}.append(nil), make([]byte, 16+5)...), append(header{length: 9}.append(nil), make([]byte, 16+5)...))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var drafts unfinished
		for _, d := range [][]byte{a, b, a} {
			if h, ok := parseHeader(d); ok {
				if whole := drafts.add(h, d[overhead:]); whole != nil && len(parseLetter(whole).body) != h.length-letterHead {
					t.Errorf("%+v gave %d bytes", h, len(whole))
				}
			}
		}
	})
}
