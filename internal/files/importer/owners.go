package importer

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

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
	moving := map[owner][]string{} // also has the owners to which an earlier run has moved all
	for _, row := range b.rows {
		if o, ok := p.owners[row.Label]; ok && !slices.Contains(kept, row.Label) {
			ids, moving[o] = append(ids, row.Label), nil
		}
	}
	err := p.to.fetch(ctx, client.Selection{Source: p.load.Source, IDsOnly: true}, ids, func(part []sources.Listed) {
		for _, held := range part {
			moving[p.owners[held.ID]] = append(moving[p.owners[held.ID]], held.ID)
		}
	})
	for o, ids := range moving {
		if err == nil {
			err = p.giveTo(ctx, o, ids)
		}
	}
	return err
}

// giveTo also restores the setting of a source that lost it with its last record. That needs a record, so it follows the first.
func (p *plan) giveTo(ctx context.Context, o owner, ids []string) error {
	if emptied, err := p.wasEmptied(ctx, o); err != nil {
		return err
	} else if !emptied {
		return p.move(ctx, ids, o.source)
	}
	first := min(1, len(ids))
	for _, part := range [][]string{ids[:first], ids[first:]} { // the first may have been deleted meanwhile
		if err := p.move(ctx, part, o.source); err != nil {
			return err
		}
		if _, err := p.to.restrict(ctx, sources.Restriction{Source: o.source, Visibility: o.setting.Visibility, Embargo: o.setting.Embargo}); err != nil {
			return err
		}
	}
	return nil
}

// wasEmptied holds for an owner with a setting whose source has only records that the saved copy gives back, as after a run that was cut short.
func (p *plan) wasEmptied(ctx context.Context, o owner) (bool, error) {
	if o.source == "" || o.setting == (sources.Access{}) {
		return false, nil
	}
	answer, _ := p.emptied.LoadOrStore(o.source, sync.OnceValues(func() (bool, error) {
		hasOthers, err := p.to.hasAnyBut(ctx, client.Selection{Source: o.source}, func(id string) bool { return p.owners[id].source == o.source })
		return !hasOthers, err
	}))
	return answer.(func() (bool, error))() //nolint:forcetypeassert // it holds nothing else
}

func (p *plan) move(ctx context.Context, ids []string, source string) error {
	moves, unfailed := errgroup.WithContext(ctx)
	moves.SetLimit(movers)
	for _, id := range ids {
		moves.Go(func() error {
			return p.to.retry(unfailed, true, func(ctx context.Context) error { return p.to.Node.Move(ctx, p.to.Archive, id, source) })
		})
	}
	return moves.Wait()
}
