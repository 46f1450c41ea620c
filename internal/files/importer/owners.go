package importer

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
)

// A sync with Replace saves records of other sources, or of none. Their savedMember names that owner, and an undo gives them back to it.

// savedValue returns the savedMember of a record that a source's sync saves.
func savedValue(body []byte, source string) string {
	if owner := sources.Of(body); owner != source {
		return fmt.Sprintf(`{"owner":%s}`, appendString(nil, owner))
	}
	return "true"
}

// owner is the source that a saved record had, or none, and the setting that it had from that source.
type owner struct {
	source  string
	setting sources.Access
}

// readOwners returns those that a backup names, by id.
func (im *Import) readOwners() (map[string]owner, error) {
	owners, lines := map[string]owner{}, bufio.NewScanner(io.NewSectionReader(im.file, 0, im.size))
	for lines.Buffer(nil, int(im.size)+1); lines.Scan(); {
		if name := gjson.GetBytes(lines.Bytes(), savedMember+".owner"); name.Exists() {
			owners[gjson.GetBytes(lines.Bytes(), "id").String()] = owner{name.Str, sources.SettingOf(lines.Bytes())}
		}
	}
	return owners, lines.Err()
}

// isGivenBack holds for a record that equals its saved copy, and that its owner has already.
func (p *plan) isGivenBack(held sources.Conflict) bool {
	o, ok := p.owners[held.ID]
	return ok && o.source == held.Source
}

// movers is how many records of a batch are given back at once.
const movers = 8

// giveBack moves the records that a batch has restored to their owners. It changes only their source, and so undoes no other write.
func (p *plan) giveBack(ctx context.Context, b *batch, kept []string) error {
	var ids []string
	for _, row := range b.rows {
		if _, ok := p.owners[row.Label]; ok && !slices.Contains(kept, row.Label) {
			ids = append(ids, row.Label)
		}
	}
	var moving []string
	emptied := map[owner]bool{} // a source's setting went with its last record
	err := p.to.fetch(ctx, client.Selection{Source: p.load.Source, Whole: true}, ids, func(part []sources.Listed) {
		for _, held := range part {
			o := p.owners[held.ID]
			if moving = append(moving, held.ID); o.source != "" && o.setting != (sources.Access{}) {
				emptied[o] = true
			}
		}
	})
	for o := range emptied {
		has, errHas := p.to.hasAny(ctx, client.Selection{Source: o.source})
		if err = cmp.Or(err, errHas); has {
			delete(emptied, o)
		}
	}
	if err != nil || len(moving) == 0 {
		return err
	}
	moves, unfailed := errgroup.WithContext(ctx)
	moves.SetLimit(movers)
	for _, id := range moving {
		moves.Go(func() error {
			return p.to.retry(unfailed, true, func(ctx context.Context) error { return p.to.Node.Move(ctx, p.to.Archive, id, p.owners[id].source) })
		})
	}
	err = moves.Wait()
	for o := range emptied {
		if err == nil {
			_, err = p.to.restrict(ctx, sources.Restriction{Source: o.source, Visibility: o.setting.Visibility, Embargo: o.setting.Embargo})
		}
	}
	return err
}
