package datafile

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
)

const oneTwo, three = "000000000000F03F0000000000000040", "0000000000000840"

var hexShapes = map[string]string{
	"0101000000" + oneTwo:                                    `{"type":"Point","coordinates":[1,2]}`,
	"0101000020E6100000" + oneTwo:                            `[1,2]}`,
	"01010000A0E6100000" + oneTwo + three:                    `[1,2,3]}`,
	"0101000060E6100000" + oneTwo + three:                    `[1,2]}`,
	"01E9030000" + oneTwo + three:                            `[1,2,3]}`,
	"0020000001000010E63FF00000000000004000000000000000":     `[1,2]}`,
	"01040000A0E6100000010000000101000080" + oneTwo + three:  `{"type":"MultiPoint","coordinates":[[1,2,3]]}`,
	"01030000000100000004000000" + strings.Repeat(oneTwo, 4): `[[[1,2],[1,2],[1,2],[1,2]]]}`,
	"01010000206A7F0000" + oneTwo:                            "32618",
	"0102000000FFFFFFFF" + oneTwo:                            "cut short",
	strings.Repeat("010700000001000000", 100_000):            "cut short",
}

func TestGeometryIsReadAsPostGISPrintsIt(t *testing.T) {
	for text, want := range hexShapes {
		if got := fmt.Sprint(readShape(text)); !strings.Contains(got, want) {
			t.Errorf("%.80s: got %s, want %s", text, got, want)
		}
	}
}

func FuzzHexWKB(f *testing.F) {
	for text := range hexShapes {
		wkb, _ := hex.DecodeString(text[:min(len(text), 400)])
		f.Add(wkb)
	}
	f.Fuzz(func(t *testing.T, wkb []byte) {
		if shape, err := readHexWKB(hex.EncodeToString(wkb)); err == nil && len(shape.AsBinary()) > len(wkb) {
			t.Errorf("%d bytes gave %s", len(wkb), shape.AsText())
		}
	})
}
