package importer

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/photo"
	"tidewater/internal/model/sources"
)

// A photograph's id is its path within the folder that was named. It has another in a folder above that one, or once it is
// moved, so only its picture shows that it is hidden.

// pictureOf hashes a record's thumbnail. It returns zero if there is none.
func pictureOf(rec gjson.Result) uint64 {
	if href := rec.Get("assets.thumbnail.href").Str; href != "" {
		return xxh3.HashString(href)
	}
	return 0
}

// hiddenElsewhere refuses a folder that has a new photograph which another source hides, until the load says who may see it.
func (p *plan) hiddenElsewhere(ctx context.Context) (why, _ error) {
	if !p.IsFolder() {
		return nil, nil
	}
	hidden, err := p.hiddenPictures(ctx)
	if err != nil || len(hidden) == 0 {
		return nil, err
	}
	c, err := p.read(ctx, func(_ *datafile.Row, f *datafile.Feature) {
		if why != nil || f.Err != nil || p.stored.Has(f.ID) {
			return
		}
		if h, ok := hidden[pictureOf(f.Parsed())]; ok && !h.ids[f.ID] {
			why = fmt.Errorf("%.200q is a photograph that the source %.80q hides under another id. "+
				"Take it out of the folder, or say who may see all of the folder's photographs: %s", f.ID, h.source, flagsFor(h.hides))
		}
	})
	return why, cmp.Or(err, c.Close())
}

// hiddenPicture is the records that hide one picture.
type hiddenPicture struct {
	ids    map[string]bool
	source string // of one of them
	hides  sources.Access
}

// hiddenPictures returns, by pictureOf, the photographs that other sources hide in a way of which the load says nothing.
func (p *plan) hiddenPictures(ctx context.Context) (map[uint64]hiddenPicture, error) {
	var ids []string
	err := p.to.List(ctx, client.Selection{All: true, IDsOnly: true, Search: client.Search{Filter: sources.MayBeHidden}}, func(held sources.Listed) {
		if photo.IsJPEG(held.ID) && !p.stored.Has(held.ID) {
			ids = append(ids, held.ID)
		}
	})
	if err != nil {
		return nil, err
	}
	hidden, now := map[uint64]hiddenPicture{}, surelyPast()
	return hidden, p.to.fetch(ctx, client.Selection{Whole: true}, ids, func(part []sources.Listed) {
		for _, held := range part {
			picture, hides := pictureOf(gjson.ParseBytes(held.Record)), unsaid(sources.Stated(held.Record).Hiding(now), p.to.Access, sources.Access{})
			if picture == 0 || hides == (sources.Access{}) || sources.Of(held.Record) == p.load.Source {
				continue
			}
			h, ok := hidden[picture]
			if !ok {
				h = hiddenPicture{ids: map[string]bool{}, source: sources.Of(held.Record)}
			}
			h.ids[held.ID], h.hides = true, h.hides.Stricter(hides)
			hidden[picture] = h
		}
	})
}
