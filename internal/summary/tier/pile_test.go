package tier

import (
	"bytes"
	"fmt"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
)

// sentTiers returns the plans and the layers of a stack, whose tiers have so many words.
func sentTiers(words ...int) (plans []*Plan, layers [][entry.Slices][]byte) {
	for i, n := range words {
		var b entry.Builder
		for word := range n {
			b.Add(&record.Record{ID: "r", Sort: record.Time(word) << 20, Text: fmt.Sprint("w", i, "x", word)})
		}
		run := b.Run()
		plan := must(NewPlan(must(entry.JoinSlice(0, true, run)), Options{Salt: uint64(i)}))
		if i > 0 {
			plan.Over(&plans[i-1].Shape)
		}
		plans, layers = append(plans, plan), append(layers, [entry.Slices][]byte{})
		for slice := range entry.Slices {
			layers[i][slice] = must(plan.Encode(slice, run))
		}
	}
	return plans, layers
}

// stackUp opens them, and returns all their stored bytes. Each tier goes to a file before the next.
func stackUp(plans []*Plan, sent [][entry.Slices][]byte, open func(*Plan, int, []byte, *Tier) (*Layer, error)) (all []byte) {
	var below *Tier
	for i, plan := range plans {
		var layers [entry.Slices]*Layer
		for slice := range layers {
			l := must(open(plan, slice, sent[i][slice], below))
			file := stored(l)
			layers[slice], all = must(Load(l.Label, extentOf(file), nil)), append(all, file...)
		}
		below = Crown(layers[:], below)
	}
	return all
}

func TestAPileOpensTheSameLayers(t *testing.T) {
	plans, sent := sentTiers(60_000, 60_000, 60_000, 25_000, 3000)
	if plans[0].depth != plans[2].depth || plans[3].depth == plans[2].depth || omittedLevels(plans[0].depth, nil) == 0 {
		t.Fatal("the tiers must be of like and unlike depths, and omit some digests")
	}
	pile, want := new(Pile), stackUp(plans, sent, (*Plan).Open)
	for range 2 { // the second time it has the digests of another tier than the one below
		if !bytes.Equal(stackUp(plans, sent, pile.Open), want) {
			t.Error("its layers differ")
		}
	}
}

func BenchmarkTwelveTiers(b *testing.B) {
	const n = 600_000
	plans, sent := sentTiers(n, n, n, n, n, n, n, n, n, n, n, n)
	for name, open := range map[string]func(*Plan, int, []byte, *Tier) (*Layer, error){"alone": (*Plan).Open, "piled": new(Pile).Open} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.SetBytes(int64(len(stackUp(plans, sent, open))))
			}
		})
	}
}
