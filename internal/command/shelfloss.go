package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

// stocktaking compares the table in the folder of a node or mirror with what the shelves have.
type stocktaking struct {
	*layout.Placement
	shelf.Census
	silence error            // of a shelf that is in use
	unsound []layout.Segment // of which no shelf has a sound copy
}

func takeStock(ctx context.Context, dir string, placed *layout.Placement) (stocktaking, error) {
	s := stocktaking{Placement: placed}
	setup, err := wantedSetup(dir, s.Setup)
	if err != nil {
		return s, err
	}
	host, hangUp := callerFor(dir)
	defer hangUp()
	s.Census = shelf.TakeCensus(host, setup.Shelves, func() bool { return ctx.Err() != nil })
	s.silence = s.Silence(setup.Shelves)
	s.unsound = slices.DeleteFunc(slices.Clone(s.Segments), func(seg layout.Segment) bool { return len(s.Holders[seg.Digest]) > 0 })
	return s, nil
}

// hasRestored reports whether the shelves have segments that the table does not name, and that a restore may have put there.
func (s stocktaking) hasRestored(dir string) bool {
	if _, waits := store.KeepFiles.In(storeOf(dir)); waits || s.KeepUntil > record.TimeOf(time.Now()) {
		for digest := range s.Holders {
			if _, named := s.Find(digest.Name()); !named {
				return true
			}
		}
	}
	return false
}

const restoreWithoutMirror = "To go back to the backup, which loses every write since, stop both machines, move the data folder of each away, " +
	"run restore and then accept-loss in the node's folder, and start both"

func runShelfAcceptLoss(ctx context.Context, o shelfOptions, out io.Writer) error {
	f, err := openFolder(o.dir, toRead)
	if err != nil {
		return err
	}
	placed, err := placementIn(o.dir)
	if err != nil {
		return err
	}
	s, err := takeStock(ctx, o.dir, placed)
	switch {
	case err != nil:
		return err
	case s.silence != nil:
		return fmt.Errorf("nothing was given up: %w. Start it, or else retire it", s.silence)
	case len(s.unsound) == 0:
		return errors.New("each segment is on some shelf, so there is nothing to give up")
	case f.hasPartner && !o.despiteRestore && s.hasRestored(o.dir):
		return errors.New("nothing was given up: the shelves have segments of a backup, which the mirror's later log does not use. " +
			restoreWithoutMirror + ". To give the records up all the same, pass --despite-restore")
	}
	var digests []layout.Digest
	var docs, damaged int
	for _, seg := range s.unsound {
		digests, docs, damaged = append(digests, seg.Digest), docs+seg.Bounds.Docs, damaged+min(len(s.Damaged[seg.Digest]), 1)
	}
	if err := store.LoseSegments.Ask(storeOf(o.dir), digests...); err != nil {
		return err
	}
	if f.isMirror {
		if err := awaitLoss(ctx, o.dir, digests); err != nil {
			return err
		}
	}
	if damaged > 0 {
		fmt.Fprintf(out, "%d segments have damaged copies, and keep each record that can be read in any.\n", damaged)
	}
	_, err = fmt.Fprintf(out, "Once it is ready, the node gives up %d segments, with up to %d records.\n", len(digests), docs)
	return err
}

// awaitLoss returns once the mirror in dir has begun to give up some segments. Otherwise it withdraws the request,
// which would wait until the mirror next leads.
func awaitLoss(ctx context.Context, dir string, digests []layout.Digest) error {
	if awaitPlacement(ctx, dir, func(p *layout.Placement) bool {
		return slices.ContainsFunc(digests, func(d layout.Digest) bool { _, named := p.Find(d.Name()); return !named })
	}) {
		return nil
	}
	return errors.Join(errors.New("the mirror has given up nothing yet, so the request is withdrawn. If the node is up, run this in its folder. "+
		"If not, run it here again once the mirror is ready and `tidewater status` shows no job"), store.LoseSegments.Withdraw(storeOf(dir)))
}

// refuseBesideMirror returns an error if a node, whose shelves have been given a backup's segments, would take from its
// mirror a log that names others, which are lost. Nothing tells which of the backup's records those had.
// It does so too if that log gives up records after the backup's last write.
func refuseBesideMirror(ctx context.Context, dir string, lastWrite uint64) error {
	if f, err := openFolder(dir, toRead); err != nil || !f.hasPartner {
		return err
	}
	placed, _ := placementIn(dir) // without the node's log, the shelves know what a running mirror needs and has lost
	s, err := takeStock(ctx, dir, cmp.Or(placed, layout.None.Placement))
	own, _ := store.LastLoss(storeOf(dir)) // damaged data is no reason to refuse
	if loss := max(own, s.Loss); loss > lastWrite {
		return fmt.Errorf("records were given up at write %d, after the backup was made, and the node would give them up again as it catches up with its mirror. %s. "+
			"To keep the later writes instead, start the node, without its data folder if that is damaged", loss, restoreWithoutMirror)
	}
	lost := len(s.unsound)
	if s.Led { // which knows better, but for shelves that are down
		answered := func(at int) bool { return s.Problems[at] == nil }
		lost = len(s.Lacking) + len(slices.DeleteFunc(s.unsound, func(seg layout.Segment) bool { return slices.ContainsFunc(seg.Copies, answered) }))
	}
	if err != nil || lost == 0 {
		return err
	}
	return fmt.Errorf("the shelves now have the backup's segments, but the node would catch up with its mirror, whose log needs %d later ones that no running shelf has. %s. "+
		"To keep the later writes and lose those segments instead, start the node and run `tidewater shelf accept-loss`", lost, restoreWithoutMirror)
}
