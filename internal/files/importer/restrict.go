package importer

import (
	"context"

	"tidewater/internal/model/property"
	"tidewater/internal/model/sources"
)

// Restrict gives Access to each stored record of a source where that is stricter, and returns their number. It comes before the
// source is read, so that a record is hidden even if its row is bad or gone, or the source cannot be read at all.
func (u *Uploader) Restrict(ctx context.Context, source string) (restricted int, err error) {
	if u.Access.Parsed() == (property.Access{}) {
		return 0, nil
	}
	return u.restrict(ctx, sources.Restriction{Source: source, Visibility: u.Access.Visibility, Embargo: u.Access.Embargo})
}

func (u *Uploader) restrict(ctx context.Context, asked sources.Restriction) (restricted int, err error) {
	for more := true; more && err == nil; {
		err = u.retry(ctx, true, func(ctx context.Context) error {
			done, err := u.Node.Restrict(ctx, u.Archive, asked)
			restricted, more = restricted+done.Restricted, done.More || err != nil
			return err
		})
		if most := maxBytes(err); most > 0 && asked.MaxBytes == 0 {
			asked.MaxBytes, err = most/2, nil // which leaves room for what the log adds
		}
	}
	return restricted, err
}
