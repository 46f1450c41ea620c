package about

import (
	"strings"
	"testing"

	"tidewater/internal/testing/mutate"
)

func TestTheLongestFitsAndNothingTakesNothing(t *testing.T) {
	var a About
	if a.Append(nil) != nil {
		t.Error("an empty description takes bytes")
	}
	for _, f := range a.fields() {
		*f.text = strings.Repeat(f.name[:1], f.most)
	}
	if data := a.Append(nil); a.CheckText() != nil || len(data) > MaxSize || Parse(data) != a {
		t.Errorf("%d bytes, %v", len(data), a.CheckText())
	}
}

func TestBadTextIsRefusedAndNotShown(t *testing.T) {
	for _, bad := range []About{{Title: "a\nb"}, {Credit: "\x1b[2J"}, {Description: "\xff"}, {License: "CC BY"}, {Title: strings.Repeat("é", 61)}} {
		bad.Contact = "desk@example.org"
		if got := Parse(bad.Append(nil)); bad.CheckText() == nil || got != (About{Contact: bad.Contact}) {
			t.Errorf("%q is read as %q, with %v", bad, got, bad.CheckText())
		}
	}
}

func FuzzParse(f *testing.F) {
	mutate.Add(f, (&About{Title: "Harbor", Description: "One\nTwo", License: "CC0-1.0"}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if a := Parse(data); a.CheckText() != nil || Parse(a.Append(nil)) != a {
			t.Errorf("read %q", a)
		}
	})
}
