package invite

import (
	"hash/crc32"
	"strings"
	"testing"
	"time"
)

var sample = Code{
	Terms{Alliance: "00112233445566778899aabbccddeeff", Archive: "Crew-1", Mirror: true, Expires: time.Unix(1800000000, 0), Addr: "[::1]:7709", StewardDials: true},
	[16]byte{1, 2}, pin{3, 4},
}

func TestACodeSurvivesMail(t *testing.T) {
	text := sample.String()
	for _, pasted := range []string{text, strings.ToUpper(text), " “" + text + "”.\r\n", text[:60] + "\n> " + text[60:], text[:7] + "-\u00a0\u200b" + text[7:]} {
		if got, err := ParseCode(pasted); err != nil || got != sample {
			t.Errorf("%q: %+v, %v", pasted, got, err)
		}
	}
}

func TestASlipNeverGivesAnotherCode(t *testing.T) {
	text := sample.String()
	for i := range text {
		for _, slip := range []string{text[:i], text[:i] + text[i+1:], text[:i] + "q" + text[i+1:], text[:i] + "0" + text[i+1:], text[:i] + "é" + text[i:]} {
			if got, err := ParseCode(slip); err == nil && got != sample || err != nil && !strings.Contains(err.Error(), "mistyped") {
				t.Errorf("%q: %+v, %v", slip, got, err)
			}
		}
	}
}

func FuzzCode(f *testing.F) {
	b, _ := alphabet.DecodeString(sample.String())
	f.Add(b[:len(b)-crc32.Size])
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = ParseCode(string(b))
		if c, err := readCode(b); err == nil {
			if again, err := ParseCode(c.String()); err != nil || again != c {
				t.Fatalf("%+v became %+v, %v", c, again, err)
			}
		}
	})
}
