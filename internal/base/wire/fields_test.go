package wire

import (
	"bytes"
	"errors"
	"testing"

	"tidewater/internal/testing/mutate"
)

const (
	tagCount = 1*Field | Number | Required
	tagFloor = 2*Field | Number
	tagBody  = 3*Field | Blob | Required
)

type sample struct {
	count int
	floor int64
	body  []byte
}

func readSample(b []byte) (s sample, err error) {
	f := NewFields(b)
	for f.Next() {
		switch f.Tag {
		case tagCount:
			s.count = f.Bounded(1000)
		case tagFloor:
			s.floor = f.Int()
		case tagBody:
			s.body = f.Blob()
		default:
			f.Unknown()
		}
	}
	return s, f.Err()
}

func TestALaterFieldIsSkippedUnlessItIsRequired(t *testing.T) {
	body := bytes.Repeat([]byte("x"), 300)
	known := AppendInt(AppendUint(nil, tagCount, 7), tagFloor, -5)
	known = AppendNested(known, tagBody, func(dst []byte) []byte { return append(dst, body...) })
	for name, c := range map[string]struct {
		later []byte
		want  error
	}{
		"none":            {nil, nil},
		"number":          {AppendUint(nil, 90*Field|Number, 1<<40), nil},
		"blob":            {AppendBlob(nil, 90*Field|Blob, "later"), nil},
		"required number": {AppendFlag(nil, 90*Field|Number|Required, true), ErrUnsupported},
		"required blob":   {AppendBlob(nil, 90*Field|Blob|Required, ""), ErrUnsupported},
	} {
		s, err := readSample(append(c.later, known...))
		if !errors.Is(err, c.want) || s.count != 7 || s.floor != -5 || !bytes.Equal(s.body, body) {
			t.Errorf("%s: read %+v, %v", name, s, err)
		}
	}
}

func TestBadFieldsAreMalformed(t *testing.T) {
	whole := AppendBlob(nil, tagBody, "body")
	for _, b := range [][]byte{whole[:1], whole[:len(whole)-1], AppendUint(nil, tagCount, 1001)} {
		if _, err := readSample(b); !errors.Is(err, ErrMalformed) {
			t.Errorf("%x: %v", b, err)
		}
	}
}

func FuzzFields(f *testing.F) {
	mutate.Add(f, AppendBlob(AppendUint(nil, tagCount, 7), tagBody, "body"))
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := readSample(b)
		if err != nil {
			return
		}
		again, err := readSample(AppendBlob(AppendInt(AppendUint(nil, tagCount, s.count), tagFloor, s.floor), tagBody, s.body))
		if err != nil || again.count != s.count || again.floor != s.floor || !bytes.Equal(again.body, s.body) {
			t.Fatalf("%+v came back as %+v, %v", s, again, err)
		}
	})
}
