package pledge

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/testing/mutate"
)

// Release 0.3.0 made these of one pledge of an area that has grown: the part of its manifest, with two entries, and what it stored and hashed.
var (
	areaPart, _ = hex.DecodeString("0709090000000000000003010204443ef0eeb60101af8c0e0117011701170117011701170117011701170117011701170117011701170117011701170117011701" +
		"17011701170117011701170117011701170108090900000000000000030102040602edeeb60101")
	areaWhole, _ = hex.DecodeString("080909000000000000000301020440edeeb601010201af8c0e0117011701170117011701170117011701170117011701170117011701170117011701170117011701170117011701170117011701170117011701")
)

// A witness ends a handover only when a manifest's pledge has the digest that its owner signed.
func TestAnAreaOfTheLastReleaseEncodesAsItDid(t *testing.T) {
	part, whole := wire.NewReader(areaPart), wire.NewReader(areaWhole)
	for _, p := range []*Pledge{ReadPart(&part), Read(&whole)} {
		again := wire.NewReader(p.Part())
		if !bytes.Equal(p.Append(nil), areaWhole) || !reflect.DeepEqual(ReadPart(&again), p) {
			t.Errorf("%+v encodes as %x", p, p.Append(nil))
		}
		if p.Kind != RetiredArea || p.Kind.KeepsToManifest() || p.Kind.String() != "anything" {
			t.Errorf("its kind is %d, and is taken for %v", p.Kind, p.Kind)
		}
	}
	if part.Done() != nil || whole.Done() != nil {
		t.Error(part.Done(), whole.Done())
	}
}

func FuzzReadStanding(f *testing.F) {
	own := &Pledge{Number: 7, Kind: RetiredArea, Witnesses: []wire.NodeID{1, 2, 3}, area: edges{0, 5, 900, 4000}}
	mutate.Add(f, Standing{Own: own, Held: []Held{{Owner: 1, Number: 2}, {Owner: 4, Number: 1, Listed: true, Edition: Edition{9, 3}}}}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		s := ReadStanding(&r)
		if r.Done() != nil {
			return
		}
		r = wire.NewReader(s.Append(nil))
		if again := ReadStanding(&r); r.Done() != nil || !bytes.Equal(again.Append(nil), s.Append(nil)) {
			t.Error("encoding does not round-trip")
		}
	})
}

func FuzzReadPart(f *testing.F) {
	mutate.Add(f, areaPart)
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		p := ReadPart(&r)
		if r.Done() != nil {
			return
		}
		r = wire.NewReader(p.Part())
		if again := ReadPart(&r); r.Done() != nil || !bytes.Equal(again.Part(), p.Part()) {
			t.Error("encoding does not round-trip")
		}
	})
}
