package main

import (
	"flag"
	"strings"
)

// options is one variant of the format. Its name is its flags, with commas for spaces and no dashes.
type options struct {
	since, byTier                          bool
	name                                   string
	page, upperPage, inline, block, blocks int
	sliceBits, groups, capDepth            int
	aged                                   int
	growth, placedRoot                     float64
	spans, visits, upperSpans, upperVisits int
	grain, neighboursFrom, placedShare     int
	badges, upperBadges                    int
	omitted, upperOmitted                  int
}

func parseOptions(name string) (*options, error) {
	o, set := &options{name: name}, flag.NewFlagSet("variant", flag.ContinueOnError)
	set.IntVar(&o.page, "page", 32, "bytes of a page of the bottom tier")
	set.IntVar(&o.upperPage, "upper", 20, "and of the others")
	set.IntVar(&o.inline, "inline", 16, "the longest list in a page")
	set.IntVar(&o.block, "block", 64, "bytes of a block of visits")
	set.IntVar(&o.blocks, "blocks", 6, "the most blocks that a proof opens")
	set.IntVar(&o.sliceBits, "slices", 5, "bits of a slice")
	set.IntVar(&o.groups, "groups", 128, "of keepers")
	set.IntVar(&o.capDepth, "cap", 3, "depth of the cap")
	set.Float64Var(&o.growth, "growth", 1, "a tier is merged once those above it have this many times its records")
	set.IntVar(&o.aged, "aged", 0, "further tiers among the loaded records, each a quarter of the last")
	set.IntVar(&o.spans, "spans", 8, "precision of spans in the bottom tier")
	set.IntVar(&o.visits, "visits", 3, "and of visits")
	set.IntVar(&o.upperSpans, "upperspans", 8, "the same in the others")
	set.IntVar(&o.upperVisits, "uppervisits", 1, "the same in the others")
	set.IntVar(&o.badges, "badges", 2, "bits of a span's badge in the bottom tier")
	set.IntVar(&o.upperBadges, "upperbadges", 2, "and in the others")
	set.IntVar(&o.grain, "grain", 0, "of the others")
	set.IntVar(&o.neighboursFrom, "neighbours", 512, "the fewest records of a tier with neighbours")
	set.IntVar(&o.placedShare, "placed", 4096, "a word lists visits if it is in one of this many records of its tier")
	set.Float64Var(&o.placedRoot, "root", 16, "or in the square root of their number, divided by this")
	set.IntVar(&o.omitted, "omit", 2, "levels of the bottom tier's tree that are not stored")
	set.IntVar(&o.upperOmitted, "upperomit", 1, "and of the others'")
	set.BoolVar(&o.byTier, "bytier", true, "compare the words of a search within each tier")
	set.BoolVar(&o.since, "since", false, "visits of the loaded records say since when")
	var args []string
	for arg := range strings.SplitSeq(name, ",") {
		if arg != "chosen" {
			args = append(args, "-"+arg)
		}
	}
	return o, set.Parse(args)
}
