package importer

import (
	"context"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
)

// Pages visits the pages of a selection, until visit returns false.
func (u *Uploader) Pages(ctx context.Context, s client.Selection, visit func(sources.Listing) bool) error {
	for {
		var page sources.Listing
		err := u.retry(ctx, true, func(ctx context.Context) (err error) {
			page, err = u.Node.List(ctx, u.Archive, s)
			return err
		})
		if s.Cursor = page.Next; err != nil || !visit(page) || s.Cursor == "" {
			return err
		}
	}
}

// List visits every record of a selection.
func (u *Uploader) List(ctx context.Context, s client.Selection, visit func(sources.Listed)) error {
	return u.Pages(ctx, s, func(page sources.Listing) bool {
		for _, held := range page.Records {
			visit(held)
		}
		return true
	})
}

// CountUpTo returns how many records a selection has, or some number over most.
func (u *Uploader) CountUpTo(ctx context.Context, s client.Selection, most int) (n int, err error) {
	s.IDsOnly, s.Whole = true, false
	err = u.Pages(ctx, s, func(page sources.Listing) bool {
		n += len(page.Records)
		return n <= most
	})
	return n, err
}
