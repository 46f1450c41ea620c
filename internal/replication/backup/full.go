package backup

import (
	"context"
	"fmt"
	"io"

	"tidewater/internal/replication/witness"
)

// makeRoom prunes a vault in which a new backup did not fit, also of what failed ones left, and returns how many backups it has removed.
// No new one stands in for those, so it removes none unless the latest is sound.
func (v Vault) makeRoom(ctx context.Context, held locked, from Source, keep int) (removed int, _ error) {
	descent, err := witness.DescentOf(from.Data, 0)
	if err != nil {
		return 0, err
	}
	names, err := v.byProgress(ctx, from.Archive, descent.Writer)
	if err != nil || len(names) == 0 {
		return 0, err
	}
	latest := names[len(names)-1]
	c, err := v.load(ctx, contentsPath(from.Archive, latest))
	for _, file := range c.names() {
		if err == nil {
			err = readPooled(ctx, v, file, io.Discard)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("no backup is removed to make room, since the latest, %s, cannot be read: %w", latest, err)
	}
	return v.prune(ctx, held, from.Archive, descent.Writer, latest, keep)
}
