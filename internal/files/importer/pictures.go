package importer

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/photo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// A photograph's id is its path within the folder that was named. It has another in a folder above that one, or once it is
// moved or copied. Only its picture shows that it is the same, or after an edit its time and position.

// shot is a photograph as a row or a record has it.
type shot struct {
	id, source string
	// picture is the hash of its thumbnail, or zero if there is none.
	picture uint64
	at      spot
	placed  bool
	span    record.Span
	// stated is what hides it, and own what does so whatever its source's setting.
	stated, own sources.Access
}

func shotOf(id string, rec gjson.Result, now record.Time) shot {
	body := []byte(rec.Raw)
	s := shot{id: id, source: sources.Of(body), span: datafile.SpanOf(rec), stated: sources.Stated(body).Hiding(now), own: sources.Own(body).Hiding(now)}
	if href := rec.Get("assets.thumbnail.href").Str; href != "" {
		s.picture = xxh3.HashString(href)
	}
	s.at, s.placed = spotOf(rec)
	return s
}

// hiddenElsewhere refuses a folder that would give a photograph two records, of which one hides it and the other shows it.
func (p *plan) hiddenElsewhere(ctx context.Context) (why, _ error) {
	now := surelyPast()
	given := p.to.Access.Stricter(p.inherited).Hiding(now)
	if !p.IsFolder() || !p.archiveHides && given == (sources.Access{}) {
		return nil, nil
	}
	var rows []shot
	c, err := p.read(ctx, func(_ *datafile.Row, f *datafile.Feature) {
		if f.Err == nil {
			rows = append(rows, shotOf(cmp.Or(p.renamed[f.ID], f.ID), f.Parsed(), now))
		}
	})
	if err = cmp.Or(err, c.Close()); err != nil || len(rows) == 0 {
		return nil, err
	}
	stored, err := p.storedShots(ctx, rows, given != sources.Access{}, now)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		for _, twin := range stored.twinsOf(row, p.load.Source, p.to.Access) {
			if why, err = p.judgeTwin(ctx, row, twin, given); why != nil || err != nil {
				return why, err
			}
		}
	}
	return nil, nil
}

// judgeTwin says why a row must not be loaded beside another record of its photograph.
func (p *plan) judgeTwin(ctx context.Context, row, twin shot, given sources.Access) (why, _ error) {
	showsIt, isShown := isLaxer(given, twin.stated), twin.source != p.load.Source && isLaxer(twin.stated, given)
	if !showsIt && !isShown {
		return nil, nil
	}
	var was *shot
	if err := p.to.fetch(ctx, client.Selection{Whole: true}, []string{row.id}, func(part []sources.Listed) {
		for _, held := range part {
			was = new(shotOf(held.ID, gjson.ParseBytes(held.Record), surelyPast()))
		}
	}); err != nil {
		return nil, err
	}
	kept := given
	if was != nil {
		kept = given.Stricter(was.own).Stricter(unsaid(was.stated, p.to.Access, sources.Access{}))
	}
	switch {
	case isShown:
		return fmt.Errorf("%.200q is a photograph that the source %.80q shows to more readers, as %.200q. "+
			"Hide or delete that record first, and take the photograph out of that source's folder", row.id, twin.source, twin.id), nil
	case was != nil && was.picture == row.picture && !isLaxer(kept, was.stated), !isLaxer(kept, twin.stated):
		return nil, nil // it shows nothing that it has not
	case was == nil && twin.source == p.load.Source:
		return nil, nil // the node holds it back
	}
	return fmt.Errorf("%.200q is a photograph that the source %.80q hides, as %.200q. Take it out of the folder, or publish or delete that record, "+
		"or hide all of the folder's photographs: %s", row.id, twin.source, twin.id, strictFlags(twin.stated)), nil
}

// isLaxer reports whether a ever shows a record to someone from whom b hides it.
func isLaxer(a, b sources.Access) bool {
	return a.Parsed().Visibility != property.Own && a.Stricter(b).Parsed() != a.Parsed()
}

func strictFlags(a sources.Access) string {
	var flags []string
	if a.Visibility != "" {
		flags = append(flags, "--visibility "+a.Visibility)
	}
	if a.Embargo != "" {
		flags = append(flags, "--embargo-until "+a.Embargo)
	}
	return strings.Join(flags, " ")
}

// shots are stored photographs.
type shots struct {
	byPicture map[uint64][]shot
	byTime    map[record.Span][]shot
}

// twinsOf returns those under another id that a row may be. In another source that is also one of the same instant, position and name.
// One with another name may be the next of a burst, so it counts only for a load that does not say who may see it.
func (all shots) twinsOf(row shot, source string, given sources.Access) (twins []shot) {
	for _, s := range all.byTime[row.span] {
		alike := s.at == row.at && (path.Base(s.id) == path.Base(row.id) || row.placed && given == sources.Access{})
		if alike && s.source != source && s.picture != row.picture {
			twins = append(twins, s)
		}
	}
	return slices.DeleteFunc(append(twins, all.byPicture[row.picture]...), func(s shot) bool { return s.id == row.id })
}

// storedShots returns the photographs that other sources hide, and those that the load's own hides by their own values.
// For a load that hides, it adds all that other sources have from the time of its rows.
func (p *plan) storedShots(ctx context.Context, rows []shot, hides bool, now record.Time) (shots, error) {
	ofSource := fmt.Sprintf(`"%s" = '%s'`, record.SourceProperty, strings.ReplaceAll(p.load.Source, "'", "''"))
	ofOthers := fmt.Sprintf(`("%s" IS NULL OR NOT (%s))`, record.SourceProperty, ofSource)
	searches := []client.Search{{Filter: fmt.Sprintf(`(%s) AND (%s OR ("%s" IS NULL AND "%s" IS NULL))`, sources.MayBeHidden, ofOthers, sources.VisibilityMark, sources.EmbargoMark)}}
	if span := rows[0].span; hides {
		for _, row := range rows {
			span = span.Union(row.span)
		}
		searches = append(searches, client.Search{Filter: ofOthers, Datetime: fmt.Sprint(span.Start, "/", span.End)})
	}
	var ids []string
	for _, search := range searches {
		if err := p.to.List(ctx, client.Selection{IDsOnly: true, Search: search}, func(held sources.Listed) {
			if photo.IsJPEG(held.ID) {
				ids = append(ids, held.ID)
			}
		}); err != nil {
			return shots{}, err
		}
	}
	all := shots{map[uint64][]shot{}, map[record.Span][]shot{}}
	return all, p.to.fetch(ctx, client.Selection{Whole: true}, ids, func(part []sources.Listed) {
		for _, held := range part {
			if s := shotOf(held.ID, gjson.ParseBytes(held.Record), now); s.picture != 0 {
				if all.byPicture[s.picture] = append(all.byPicture[s.picture], s); s.span.Start == s.span.End {
					all.byTime[s.span] = append(all.byTime[s.span], s)
				}
			}
		}
	})
}
