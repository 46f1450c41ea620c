package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/model/sources"
)

// deleteBatch is how many records one request deletes. It is large, since each request may wait for the
// searches that hold its records, and it keeps the longest ids within a request's limit.
const deleteBatch = 100_000

// Uploader changes the archive of one node.
type Uploader struct {
	Node client.Client
	// Patience is how long to keep trying one request.
	Patience time.Duration
	// Waiting is told why a request is being tried again, once for each request.
	Waiting func(error)
	// Archive is set by Connect.
	Archive string
	// Access is what imports set for their sources.
	Access sources.Access

	limit sizeLimit
	// keeps is set once the node has shown that it knows Intent.Keep.
	keeps atomic.Value
	// hasGuards is set once it has shown that it knows Intent.Unguarded.
	hasGuards atomic.Value
}

// Connect learns the node's archive. It does not wait for a node that is not there.
func (u *Uploader) Connect(ctx context.Context) error {
	return u.retry(ctx, false, func(ctx context.Context) error {
		network, err := u.Node.Network(ctx)
		u.Archive = network.Archive
		return err
	})
}

// Import returns once the node has acknowledged the lines. If it takes a second attempt,
// what the first one wrote counts as unchanged.
func (u *Uploader) Import(ctx context.Context, lines []byte, intent sources.Intent) (result sources.Imported, err error) {
	type span struct{ from, to int }
	spans, at := make([]span, 0, bytes.Count(lines, []byte{'\n'})+1), 0
	for line := range bytes.Lines(lines) {
		spans, at = append(spans, span{at, at + len(line)}), at+len(line)
	}
	err = inParts(&u.limit, spans, func(line span) int { return line.to - line.from }, func(part []span) error {
		var text []byte
		if len(part) > 0 {
			text = lines[part[0].from:part[len(part)-1].to]
		}
		return u.retry(ctx, true, func(ctx context.Context) error {
			done, err := u.importOnce(ctx, text, intent)
			result.Add(done)
			return err
		})
	})
	return result, err
}

var errCannotKeep = errors.New("some rows would replace records, and a machine that runs 0.4.0 or earlier cannot say which. " +
	"Upgrade it, or let them: add --replace to --append, or --no-backup to --sync")

// importOnce asks for Keep or Restores only of a node that knows them. Under Keep, any other gets the lines only if they replace nothing.
func (u *Uploader) importOnce(ctx context.Context, lines []byte, intent sources.Intent) (sources.Imported, error) {
	if (intent.Keep || intent.Restores) && u.keeps.Load() == nil {
		switch would, err := u.Node.Import(ctx, u.Archive, lines, u.Access, sources.Intent{Replace: intent.Replace, DryRun: true}); {
		case err != nil:
			return sources.Imported{}, err
		case would.Kept != nil:
			u.keeps.Store(true)
		case intent.Keep && would.Replaced > 0:
			return sources.Imported{}, errCannotKeep
		default:
			intent.Keep, intent.Restores = false, false
		}
	}
	intent.KnowsGuards = u.hasGuards.Load() != nil
	return u.Node.Import(ctx, u.Archive, lines, u.Access, intent)
}

// hasAny reports whether a selection has any record.
func (u *Uploader) hasAny(ctx context.Context, s client.Selection) (bool, error) {
	return u.hasAnyBut(ctx, s, nil)
}

// hasAnyBut is hasAny that passes over some ids.
func (u *Uploader) hasAnyBut(ctx context.Context, s client.Selection, passedOver func(id string) bool) (has bool, err error) {
	s.IDsOnly, s.Whole = true, false
	for more := true; more; more = !has && err == nil && s.Cursor != "" {
		err = u.retry(ctx, true, func(ctx context.Context) error {
			page, err := u.Node.List(ctx, u.Archive, s)
			if err == nil {
				has, s.Cursor = slices.ContainsFunc(page.Records, func(held sources.Listed) bool { return passedOver == nil || !passedOver(held.ID) }), page.Next
			} else if passedOver == nil && client.IsWithheld(err) {
				has, err = true, nil
			}
			return err
		})
	}
	return has, err
}

// Delete removes the records that are still as they were listed. After an error, it counts those acknowledged.
// It ends with an empty request, which waits for the searches that may hold what an interrupted run deleted.
func (u *Uploader) Delete(ctx context.Context, records []sources.Version) (sum sources.Deletion, _ error) {
	for _, part := range append(slices.Collect(slices.Chunk(records, deleteBatch)), []sources.Version{}) {
		err := inParts(&u.limit, part, func(v sources.Version) int { return len(v.ID) }, func(part []sources.Version) error {
			return u.retry(ctx, true, func(ctx context.Context) error {
				done, err := u.Node.Delete(ctx, u.Archive, part)
				sum.Deleted, sum.Changed = sum.Deleted+done.Deleted, sum.Changed+done.Changed
				return err
			})
		})
		if err != nil {
			return sum, err
		}
	}
	return sum, nil
}

func (u *Uploader) retry(ctx context.Context, evenUnanswered bool, request func(context.Context) error) error {
	var giveUp time.Time
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		err := request(ctx)
		if err == nil || !client.MayPass(err, evenUnanswered) || maxBytes(err) > 0 || errors.Is(err, errCannotKeep) || errors.Is(err, client.ErrNoGuards) || ctx.Err() != nil {
			return err
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(u.Patience)
			u.Waiting(err)
		}
		if !time.Now().Before(giveUp) {
			return fmt.Errorf("gave up after %v: %w", u.Patience, err)
		}
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}
