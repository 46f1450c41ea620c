// Command pledges builds every pledge of a corpus with no network, and so reaches a billion records in minutes.
// A bay search is complete if none of the nodes that it needs is down, so its chance follows from their number.
//
//	go -C experiments run ./pledges -records 1000000000 -seed 104
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/testing/tidebench/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

const archives, searches, draws = 1000, 4000, 1000

// A bay is the area of some of the searches.
type bay struct {
	region         *geo.Region
	share          float64
	holds, pledged [archives]bool
}

// A survey lists the bays under each square degree that they touch.
type survey struct {
	*corpus.Corpus
	bays     []*bay
	bySquare [181 * 361][]*bay
	pledges  [archives]pledge.Pledge
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func eachSquare(b geo.Box, visit func(square int)) {
	for y := int(b.South + 90); y <= int(b.North+90); y++ {
		for x := int(b.West + 180); x <= int(b.East+180); x++ {
			visit(y*361 + x)
		}
	}
}

// appendShape writes a geo.Shape by its documented layout. Going through JSON would take ten times as long.
func appendShape(dst geo.Shape, f *corpus.Footprint) geo.Shape {
	const line, shell, hole = 1, 2, 3
	path := func(kind byte, points []corpus.Point) {
		if len(f.Points) > 1 {
			dst = binary.AppendUvarint(append(dst, kind), uint64(len(points)))
		}
		for _, p := range points {
			dst = geo.AppendPoint(dst, float64(p.X)/corpus.Degree, float64(p.Y)/corpus.Degree)
		}
	}
	for _, part := range f.Parts {
		if part.Kind != corpus.Patch {
			path(line, part.Points)
		} else if path(shell, part.Points); part.Hole != nil {
			path(hole, part.Hole)
		}
	}
	return dst
}

func (s *survey) drawBays(m *mix.Mix) {
	byOutline := map[*corpus.Point]*bay{}
	for i := range uint64(searches) {
		q := m.Query(i)
		if byOutline[&q.Area[0]] == nil {
			b := &bay{region: must(geo.NewRegion(must(geo.ParseGeoJSON(q.AppendArea(nil)))))}
			byOutline[&q.Area[0]], s.bays = b, append(s.bays, b)
			eachSquare(b.region.Bounds(), func(square int) { s.bySquare[square] = append(s.bySquare[square], b) })
		}
		byOutline[&q.Area[0]].share += 1.0 / searches
	}
}

func (s *survey) scan(archive int) {
	var r corpus.Record
	var shape geo.Shape
	var sketch pledge.Sketch
	for index := range uint64(s.Members[archive].Size) {
		s.Locate(&r, corpus.Version{Key: corpus.Key{Archive: archive, Index: index}})
		shape = appendShape(shape[:0], &r.Footprint)
		sketch.Add(shape)
		box := shape.Bounds()
		eachSquare(box, func(square int) {
			for _, b := range s.bySquare[square] {
				if !b.holds[archive] && b.region.Bounds().Intersects(box) && b.region.Intersects(shape) {
					b.holds[archive] = true
				}
			}
		})
	}
	s.pledges[archive] = pledge.Pledge{Kind: pledge.Area, Cells: sketch.Cells()}
	for _, b := range s.bays {
		b.pledged[archive] = !s.pledges[archive].RulesOut(query.Intersecting(b.region))
	}
}

// outside returns the share of newly written records that miss a pledge that is never widened.
func (s *survey) outside(writer *mix.Writer) float64 {
	var r corpus.Record
	var written, missed float64
	for now := time.Unix(corpus.Present, 0).UnixMicro(); written < 1e6; {
		for _, v := range writer.Next(now).Versions {
			s.Locate(&r, v)
			if written++; !s.pledges[v.Archive].Allows(appendShape(nil, &r.Footprint)) {
				missed++
			}
		}
	}
	return missed / written
}

// complete returns the share of the searches that need none of the archives, by the pledges and ideally.
func (s *survey) complete(down []int) (complete, ideal float64) {
	for _, b := range s.bays {
		if !slices.ContainsFunc(down, func(a int) bool { return b.pledged[a] }) {
			complete += b.share
		}
		if !slices.ContainsFunc(down, func(a int) bool { return b.holds[a] }) {
			ideal += b.share
		}
	}
	return complete, ideal
}

func newSurvey(seed uint64, records int64) (*survey, *mix.Mix) {
	s := &survey{Corpus: must(corpus.New(corpus.Spec{Seed: seed, Archives: archives, Records: records}))}
	m := must(mix.New(s.Corpus, "bay", seed))
	s.drawBays(m)
	var scanning sync.WaitGroup
	for archive := range archives {
		scanning.Go(func() { s.scan(archive) })
	}
	scanning.Wait()
	return s, m
}

func main() {
	seed, records := flag.Uint64("seed", 1, "of the corpus and the searches"), flag.Int64("records", 1e8, "in all archives")
	flag.Parse()
	s, m := newSurvey(*seed, *records)
	var size int
	var pledged, holders float64
	for archive := range archives {
		size += len(s.pledges[archive].Append(nil))
		complete, ideal := s.complete([]int{archive})
		pledged, holders = pledged+1-complete, holders+1-ideal
	}
	fmt.Printf("a bay is in %.1f pledges and has %.1f holders; %d bytes a pledge; %.3f%% of writes outside\n",
		pledged, holders, size/archives, 100*s.outside(m.Writer(0, 1)))
	rng := rand.New(rand.NewPCG(*seed, 0))
	for _, down := range []int{20, 40} {
		var ratios, ideals []float64
		var completeSum, idealSum float64
		for range draws {
			complete, ideal := s.complete(rng.Perm(archives)[:down])
			completeSum, idealSum = completeSum+complete, idealSum+ideal
			ratios, ideals = append(ratios, complete/math.Max(ideal, 1e-9)), append(ideals, ideal)
		}
		slices.Sort(ratios)
		slices.Sort(ideals)
		below, _ := slices.BinarySearch(ratios, 0.8)
		fmt.Printf("%d down: complete %.3f, ideal %.3f (%.2f to %.2f in nine draws of ten), ratio %.3f, under 0.8 in %d of %d draws\n",
			down, completeSum/draws, idealSum/draws, ideals[draws/20], ideals[draws-draws/20], completeSum/idealSum, below, draws)
	}
}
