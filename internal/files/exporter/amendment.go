package exporter

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/schema"
)

// An amendment has the last state of each record that changed during an export.
type amendment struct {
	ranking // the order of the spool
	file    *vfs.Scratch
	size    int64
	changed map[schema.Deleted]line // zero for a record that is gone
	dropped map[string]bool         // archives of which no record is to stay
	reread  []string                // archives of which changed has every match
}

func newAmendment(order ranking) (*amendment, error) {
	file, err := vfs.ScratchFile()
	return &amendment{ranking: order, file: file, changed: map[schema.Deleted]line{}, dropped: map[string]bool{}}, err
}

// rankingBy returns the ranking of a search in an order that is not by relevance.
func rankingBy(order query.Order, s client.Search) ranking {
	key, _, _ := strings.Cut(s.SortBy, ",")
	if key = strings.TrimSpace(key); strings.IndexAny(key, "+-") == 0 {
		key = key[1:]
	}
	by := &query.Basis{Property: strings.TrimPrefix(key, "properties.")}
	if len(s.Near) == 2 {
		by = &query.Basis{Near: geo.Origin{Lon: s.Near[0], Lat: s.Near[1]}}
	}
	return ranking{page: query.Page{Order: order, By: by}}
}

func (a *amendment) take(page *client.Changes) error {
	for _, d := range page.Deleted {
		a.changed[d] = line{}
	}
	for _, text := range page.Features {
		feature := string(onOneLine(text))
		at, err := a.positionOf(feature)
		if err != nil {
			return err
		}
		size, err := fmt.Fprintln(a.file, feature)
		if err != nil {
			return err
		}
		a.changed[schema.Deleted{Collection: at.Archive, ID: at.ID}] = line{at, a.size, int64(size)}
		a.size += int64(size)
	}
	return nil
}

// has reports whether an archive has told of a record that still matches.
func (a *amendment) has(archive string) bool {
	for name, l := range a.changed {
		if name.Collection == archive && l.size > 0 {
			return true
		}
	}
	return false
}

// forget drops what some archives have told.
func (a *amendment) forget(archives ...string) {
	maps.DeleteFunc(a.changed, func(name schema.Deleted, _ line) bool { return slices.Contains(archives, name.Collection) })
}

// applyTo takes every changed record out of a result, and merges in those that still match.
func (a *amendment) applyTo(r *Result) error {
	if len(a.changed)+len(a.dropped)+len(a.reread) == 0 {
		return nil
	}
	var fresh []line
	for _, l := range a.changed {
		if l.size > 0 && !a.dropped[l.Archive] {
			fresh = append(fresh, l)
		}
	}
	slices.SortFunc(fresh, func(a, b line) int { return a.Compare(b.Position) })
	return r.rewrite(func(add func(string) error) error {
		err := r.each(func(feature string) (err error) {
			name := schema.Deleted{Collection: archiveOf(feature), ID: gjson.Get(feature, "id").Str}
			if _, changed := a.changed[name]; changed || a.dropped[name.Collection] || slices.Contains(a.reread, name.Collection) {
				return nil
			}
			var at query.Position
			if len(fresh) > 0 {
				at, err = a.positionOf(feature)
			}
			for ; err == nil && len(fresh) > 0 && fresh[0].Compare(at) < 0; fresh = fresh[1:] {
				err = fresh[0].copy(a.file, add)
			}
			if err != nil {
				return err
			}
			return add(feature)
		})
		for ; err == nil && len(fresh) > 0; fresh = fresh[1:] {
			err = fresh[0].copy(a.file, add)
		}
		return err
	})
}
