// Command keptsum adds up what each group of keepers holds at 60 billion records. See journal/fewer-keepers.md.
package main

import (
	"fmt"
	"log"
	"math"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
)

// bytesARecord goes by tiers of 1, 4, 17 and 67 million records that command kept has built, or for the last row a load of 50 archives.
// It assumes no gain beyond the last.
func bytesARecord(measured []float64, records int64) float64 {
	at := min(math.Log2(float64(records)/(1<<20))/2, float64(len(measured)-1))
	below := min(max(int(at), 0), len(measured)-2)
	return measured[below] * math.Pow(measured[below+1]/measured[below], at-float64(below))
}

func main() {
	const groups, grownByWrites = 128, 1.4
	c, err := corpus.New(corpus.Spec{Name: corpus.Field, Seed: 5113, Archives: 1000, Records: 60e9})
	if err != nil {
		log.Fatal(err)
	}
	for _, measured := range [][]float64{{21.9, 11.3, 6.1, 3.1}, {27.3, 16.2, 9.0, 5.0}, {22, 16, 9.5, 2.5}} {
		held := make([]float64, groups)
		for id, m := range c.Members {
			for slice := range entry.Slices {
				held[manifest.SliceGroup(wire.NodeID(id), slice, groups)] += float64(m.Size) * bytesARecord(measured, m.Size) / entry.Slices / (1 << 30)
			}
		}
		least, most := slices.Min(held), slices.Max(held)
		fmt.Printf("%v: %.2f to %.2f GiB after a load, and up to %.2f after long writes\n", measured, least, most, most*grownByWrites)
	}
}
