package datafile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/files/dates"
)

// evidence is what all the rows of a file show about its columns. The first
// rows are not enough, since the last may contradict them.
type evidence struct {
	times    dates.Evidence
	lon, lat signs
	numbers  tableSpellings
}

// prepare decides how the file is read.
func (im *File) prepare(ctx context.Context) (err error) {
	if err := im.unpack(ctx); err != nil {
		return err
	}
	if im.format, err = im.detectFormat(); err != nil {
		return err
	}
	s, err := im.readSample(ctx)
	if err != nil {
		return err
	}
	if s.hasMember(savedMember) {
		im.options.IDPrefix = "" // which its ids have already
		im.Outline = im.outline(s)
		im.Choices = []Choice{{"format", "records that a sync has saved, each taken as it was last saved"}}
		return im.readSaved()
	}
	if len(s.items) > 0 { // otherwise its rows will say what is wrong
		if err := s.resolve(&im.options); err != nil {
			return err
		}
	}
	if err := im.readLaterRows(ctx, s); err != nil {
		return err
	}
	im.survey = sync.OnceValue(func() *evidence { return im.gather(ctx, &evidence{numbers: tableSpellings{}}) })
	im.turns = sync.OnceValue(func() map[int]dates.Turn { return im.findTurns(ctx) })
	if err := im.chooseLayout(ctx, s); err != nil {
		return err
	}
	times := &im.layout.times
	order, needed := times.starts.Order, new(atomic.Bool)
	times.starts.Order = func() dates.Order {
		needed.Store(true)
		return order()
	}
	if err := im.firstQuestion(s); err != nil {
		return errors.Join(ctx.Err(), err)
	}
	if needed.Load() {
		times.orderNote = map[dates.Order]string{dates.DayFirst: "day first", dates.MonthFirst: "month first"}[order()]
	}
	if err := times.askAboutEnd(s, &im.options); err != nil {
		return errors.Join(ctx.Err(), err)
	}
	im.Outline = im.outline(s)
	im.Choices = append(im.describeSheet(), im.describe(s)...)
	return nil
}

// gather adds the whole file to e. If that is cut short, it has no evidence to give.
func (im *File) gather(ctx context.Context, e *evidence) *evidence {
	l, p := &im.layout, im.newPass()
	axes := append([]axis{l.position.lon, l.position.lat}, l.position.box[:]...)
	for r, it := range p.items(ctx, im.format) {
		e.times.Add(it.columns.value(l.times.start))
		e.times.Add(it.columns.value(l.times.end))
		if r.Cells != nil && e.numbers != nil {
			e.numbers.add(it.columns)
		}
		lon, lat := l.position.splitPair(it.columns)
		e.lon.add(lon)
		e.lat.add(lat)
		for i, a := range axes {
			[...]*signs{&e.lon, &e.lat}[i%2].add(it.columns.value(a.degrees))
		}
	}
	if p.err != nil {
		return new(evidence)
	}
	return e
}

// firstQuestion asks once what would otherwise be asked about most rows.
func (im *File) firstQuestion(s *sample) (first error) {
	questions, c := 0, converter{File: im}
	for i := range s.items {
		_, err := im.layout.times.read(s.items[i].columns)
		var placedBy [2]string
		if !isQuestion(err) || errors.Is(err, dates.ErrRepeated) { // the order of the rows may answer that
			_, placedBy, err = im.layout.position.geometry(&s.items[i])
		}
		for _, f := range s.items[i].columns {
			if err == nil && !slices.Contains(placedBy[:], f.name) {
				_, err = im.layout.numberIn(f)
			}
		}
		if err == nil {
			c.item, c.parts = s.items[i], im.layout.partsOf(&s.items[i], &im.options)
			_, err = c.appendAllTags(nil)
		}
		if isQuestion(err) {
			if questions++; first == nil {
				first = fmt.Errorf("line %d: %w. Nothing was loaded", s.lines[i], err)
			}
		}
	}
	if questions*2 <= len(s.items) {
		return nil
	}
	return first
}
