package spreadsheet

import (
	"encoding/json"
	"testing"
)

func FuzzLiteral(f *testing.F) {
	for _, cell := range []string{`['a', "b\xe9"]`, `{'en': ['a'], 'n': None}`, `{a,"b c"}`, `c("a")`, `[[[[`, `{'a':}`} {
		f.Add(cell, true)
		f.Add(cell, false)
	}
	f.Fuzz(func(t *testing.T, cell string, bare bool) {
		if text := Literal(cell, bare); text != "" && (!json.Valid([]byte(text)) || text[0] != '[' && text[0] != '{') {
			t.Errorf("%q gives %q", cell, text)
		}
	})
}
