package command

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/node/config"
	"tidewater/internal/node/sender"
	"tidewater/internal/storage/store"
)

// lastToForget returns the last write whose deletes a purge may erase. In a folder that forwards, nobody checks those that
// come after this call. Whatever it cannot read, the purge reports.
func lastToForget(ctx context.Context, dir string) uint64 {
	f, err := openFolder(dir, toRead)
	if cursors, _ := sender.Cursors(vfs.OS(dir)); err != nil || len(cursors) == 0 {
		return store.AllChanges
	}
	if pid, _ := config.Running(dir); pid != 0 && f.hasOpenRegister() {
		awaitInStep(ctx, dir) // so that it has the deletes which the other machine has taken
	}
	last, err := store.LastWrite(storeOf(dir))
	if err != nil {
		return store.AllChanges
	}
	return last
}

// checkDeletesForwarded refuses a purge that would erase a delete which forward has yet to send.
func checkDeletesForwarded(ctx context.Context, dir string) error {
	f, err := openFolder(dir, toHoldIfStopped)
	if err != nil {
		return err
	}
	defer f.close()
	cursors, err := sender.Cursors(vfs.OS(dir))
	if err != nil {
		return err
	}
	for name, cursor := range cursors {
		id, err := f.deleteSince(ctx, cursor)
		if err != nil {
			return fmt.Errorf("nothing was purged, since it is not known whether every delete has been forwarded: %w. To purge all the same, add --give-up-deletes", err)
		}
		if id != "" {
			return printableError{fmt.Errorf("nothing was purged: by %s, the delete of %q has not been forwarded, and a purge would erase it. "+
				"Run 'tidewater forward' first, or add --give-up-deletes to leave such records in the other archive", filepath.Join(dir, name), id)}
		}
	}
	return nil
}

// deleteSince returns the id of a record that the node remembers to have deleted since a cursor, if there is one.
func (f *folder) deleteSince(ctx context.Context, cursor string) (id string, _ error) {
	if !f.held() {
		s, err := f.asSender()
		if err != nil {
			return "", err
		}
		return s.DeleteSince(ctx, cursor)
	}
	st, done, err := f.openAsSender()
	if err != nil {
		return "", err
	}
	defer done()
	snap := st.Snapshot()
	defer snap.Release()
	req := store.ChangeRequest{Reader: property.Own, Query: query.All(), Limit: query.MaxLimit}
	for req.From.Seq = min(max(changes.Furthest(cursor), snap.Horizon()), snap.Seq()); ctx.Err() == nil; {
		page, err := st.Changes(snap, new(store.Result), req)
		if len(page.Deleted) > 0 {
			return page.Deleted[0], nil
		}
		if req.From = page.Next; err != nil || page.Next.Open == nil {
			return "", err
		}
	}
	return "", ctx.Err()
}

// asSender returns one that can only ask the folder's running node.
func (f *folder) asSender() (*sender.Sender, error) {
	cfg, err := config.Load(f.dir)
	if err != nil {
		return nil, err
	}
	s := &sender.Sender{Own: client.Own(cfg.Listen, cfg.Certificate != nil), Archive: cfg.Archive}
	s.Own.Token = cfg.WriteToken
	return s, nil
}

// openAsSender opens a stopped node's store, which then forgets no change.
func (f *folder) openAsSender() (_ *store.Store, done func(), _ error) {
	host, hangUp := callerFor(f.dir)
	st, err := f.openStore(store.Config{ShowsPending: true, Shelves: host, Forwarded: func() uint64 { return 0 }})
	if err != nil {
		hangUp()
		return nil, nil, err
	}
	return st, func() { st.Close(); hangUp() }, nil
}

// giveUpNoted removes the ids of deleted records from the notes of what was forwarded. It follows a purge, which has shown that the folder is current.
func giveUpNoted(ctx context.Context, dir string, noted sender.Noted) error {
	gone, err := goneAmong(ctx, dir, noted.IDs())
	if err == nil && len(gone) > 0 {
		var lock *os.File
		if lock, err = lockForwarding(dir); err != nil {
			err = fmt.Errorf("%w. Stop it, and run this again", err)
		} else {
			defer lock.Close()
			err = noted.GiveUp(vfs.OS(dir), gone)
		}
	}
	if err != nil {
		return fmt.Errorf("the records are purged, but the files forwarded-to-* may have the ids of deleted ones: %w", err)
	}
	return nil
}

// goneAmong returns those of some ids that have no record.
func goneAmong(ctx context.Context, dir string, ids []string) (map[string]bool, error) {
	gone, ops := map[string]bool{}, make([]store.Op, len(ids))
	if len(ids) == 0 {
		return gone, nil
	}
	for i, id := range ids {
		gone[id], ops[i] = true, store.Op{Kind: store.Delete, ID: id}
	}
	f, err := openFolder(dir, toHoldIfStopped)
	if err != nil {
		return nil, err
	}
	defer f.close()
	if !f.held() {
		s, err := f.asSender()
		if err != nil {
			return nil, err
		}
		return gone, sender.VisitHeld(ctx, s.Own, s.Archive, client.Selection{}, ids, func(id string) { delete(gone, id) })
	}
	st, done, err := f.openAsSender()
	if err != nil {
		return nil, err
	}
	defer done()
	snap := st.Snapshot()
	defer snap.Release()
	return gone, snap.GetAll(ops, func(i int, _ []byte) { delete(gone, ids[i]) })
}
