package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/tuning"
)

func TestANodeIsHeavyOnlyWhileItIsFarBusierThanTheMean(t *testing.T) {
	const heavy, ordinary = tuning.Heavy, tuning.Ordinary
	for name, c := range map[string]struct {
		even    float64
		cores   []float64
		refused int
		want    []tuning.Weight
	}{
		"quiet":                {even: 0.03, cores: []float64{0.02, 0.08, 0.01}},
		"a hot spot that ends": {even: 0.03, cores: []float64{0.02, 0.5, 0.06, 0.5, 0.02, 0.06}, want: []tuning.Weight{heavy, ordinary}},
		"refused at first":     {even: 0.03, cores: []float64{0.5, 0.5, 0.5}, refused: 1, want: []tuning.Weight{heavy, heavy}},
		"not in a crowd":       {cores: []float64{8}},
	} {
		var cores float64
		var got []tuning.Weight
		w := &weight{even: c.even, used: func(time.Duration) float64 { return cores }, set: func(to tuning.Weight) error {
			if got = append(got, to); len(got) <= c.refused {
				return errors.New("too soon")
			}
			return nil
		}}
		for i := range c.cores {
			cores = c.cores[i]
			w.follow(time.Duration(i) * weighEvery)
			cores = 0 // a look before the next is due would see this
			w.follow(time.Duration(i)*weighEvery + weighEvery/2)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: set %v, want %v", name, got, c.want)
		}
	}
}
