// Package corpus generates the records of a made-up alliance of coastal archives.
//
// Every record is a pure function of the Spec, its archive, its index and its revision, so any machine can
// load any part, and an oracle can scan it all without storing it. The data is meant to be hard on summaries:
// skewed sizes, scattered holdings, strays, long tracks, and a vocabulary that never stops growing.
package corpus

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// The names of the corpora. Each has a mix of the same name.
const (
	Field    = "field"    // with the traits of real collections
	Standard = "standard" // tidier, and so kinder to summaries
	Measured = "measured" // Field, with Readings to filter by
)

// Spec names a corpus.
type Spec struct {
	Name     string `json:"name"` // Standard if empty
	Seed     uint64 `json:"seed"`
	Archives int    `json:"archives"`
	Records  int64  `json:"records"` // in all archives together
	// Most, if not 0, caps the records of one archive. The others grow in proportion.
	Most int64 `json:"most,omitzero"`
	// First, if not 0, is the records of the first archive, and the others share the rest. It tries the largest archive of a
	// corpus without most of the others.
	First int64 `json:"first,omitzero"`
}

// Corpus is immutable and safe for concurrent use.
type Corpus struct {
	Spec
	Bays    []Place // in their order along the shorelines
	Members []Archive
	busiest []int // indexes of Bays
	ranks   Lottery
	field   bool // Name is Field or Measured
}

// sizeSigma gives the largest of 1,000 archives about 5% of the records.
const sizeSigma = 1.6

// New lays out the archives of a corpus. It generates no records.
func New(spec Spec) (*Corpus, error) {
	if spec.Archives < 1 || spec.Records < int64(spec.Archives) {
		return nil, fmt.Errorf("%d records in %d archives: a corpus needs an archive, and a record for each", spec.Records, spec.Archives)
	}
	if spec.Most != 0 && spec.Most <= spec.Records/int64(spec.Archives) {
		return nil, fmt.Errorf("a cap of %d records an archive must be above their mean, %d", spec.Most, spec.Records/int64(spec.Archives))
	}
	if spec.First != 0 && (spec.First < 0 || spec.Most != 0 || spec.Archives < 2 || spec.Records-spec.First < int64(spec.Archives-1)) {
		return nil, fmt.Errorf("a first archive of %d records needs other archives, a record for each of them, and no cap", spec.First)
	}
	if spec.Name = cmp.Or(spec.Name, Standard); spec.Name != Field && spec.Name != Standard && spec.Name != Measured {
		return nil, fmt.Errorf("no corpus is named %q: choose %s, %s or %s", spec.Name, Field, Standard, Measured)
	}
	dice := NewDice(spec.Seed)
	rng := rand.New(&dice)
	c := &Corpus{Spec: spec, ranks: ranks(), field: spec.Name != Standard}
	c.Bays, c.busiest = layBays()
	named := slices.Clone(c.busiest)
	for _, bay := range rng.Perm(len(c.Bays)) {
		if !slices.Contains(named, bay) {
			c.busiest = append(c.busiest, bay)
		}
	}
	for number, size := range sizes(spec, rng) {
		c.Members = append(c.Members, c.newArchive(number, size))
	}
	return c, nil
}

// sizes deals out evenly spaced quantiles of the log-normal law, so that every seed is equally skewed.
func sizes(spec Spec, rng *rand.Rand) []int64 {
	if spec.First != 0 {
		return append([]int64{spec.First}, sizes(Spec{Archives: spec.Archives - 1, Records: spec.Records - spec.First}, rng)...)
	}
	weights := make([]float64, spec.Archives)
	var sum float64
	for i := range weights {
		weights[i] = math.Exp(sizeSigma * math.Sqrt2 * math.Erfinv((2*float64(i)+1)/float64(spec.Archives)-1))
		sum += weights[i]
	}
	sizes, free, left := make([]int64, spec.Archives), spec.Archives, spec.Records
	for spec.Most != 0 && weights[free-1]/sum*float64(left) > float64(spec.Most) {
		free--
		sizes[free], sum, left = spec.Most, sum-weights[free], left-spec.Most
	}
	dealt := float64(left - int64(free))
	for i, weight := range weights[:free] {
		sizes[i] = 1 + int64(weight/sum*dealt)
		left -= sizes[i]
	}
	sizes[free-1] += left
	rng.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	return sizes
}

// Chesapeake returns the index of the busiest bay, which is home to the first archives.
func (c *Corpus) Chesapeake() int { return c.busiest[0] }

// busyBay draws a bay, a few far more often than the rest.
func (c *Corpus) busyBay(d *Dice) int {
	u := d.Float()
	return c.busiest[int(float64(len(c.Bays))*u*u*math.Sqrt(u))]
}
