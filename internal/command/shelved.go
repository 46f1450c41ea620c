package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/shelflink"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/storage/store"
)

// What the commands that work on a node's folder do about its shelves.

// placementIn returns where the shelved segments are, by the files of a node or mirror that may be running.
func placementIn(dir string) (*layout.Placement, error) {
	all, err := store.Placements(storeOf(dir))
	if err != nil {
		return nil, err
	}
	return all[len(all)-1], nil
}

// callerFor returns a host that calls shelves as the node or mirror in dir does. An archive with no shelves needs no
// key for that, so one that cannot be read fails only the calls.
func callerFor(dir string) (_ shelf.Host, hangUp func()) {
	key, err := config.ReadKey(config.KeyPath(dir))
	if err != nil {
		return shelf.IsolatedBy(err), func() {}
	}
	host := shelflink.NewHost(key)
	return host, host.Close
}

// wantedSetup returns the setup that the settings in dir make of one from a log.
func wantedSetup(dir string, logged layout.Setup) (layout.Setup, error) {
	settings, err := shelver.LoadSettings(vfs.OS(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return logged, nil
	}
	wanted, _ := settings.Over(logged)
	return wanted, err
}

// accessFor is callerFor with wantedSetup.
func accessFor(dir string) (_ shelf.Access, hangUp func()) {
	host, hangUp := callerFor(dir)
	return shelf.Access{Host: host, Wanted: func(logged layout.Setup) (layout.Setup, error) { return wantedSetup(dir, logged) }}, hangUp
}

// purgeShelves has the node in dir, whose own files are purged, purge its shelves if it has any.
func purgeShelves(ctx context.Context, dir string) error {
	placed, err := placementIn(dir)
	if err != nil || len(placed.Shelves) == 0 {
		return err
	}
	if err := refuseLeftByRestores(dir); err != nil { // whose data may need the files that a purge drops
		return err
	}
	seq, err := store.LastWrite(storeOf(dir))
	if err == nil {
		err = store.PurgeShelves.Ask(storeOf(dir))
	}
	if err != nil {
		return err
	}
	return awaitRunning(ctx, dir, shelvedFiles(dir, seq), func() (bool, error) {
		_, waits := store.PurgeShelves.In(storeOf(dir))
		placed, err := placementIn(dir)
		if err == nil && !waits && placed.PurgeBegun <= seq { // the request named an entry that has since been dropped
			err = store.PurgeShelves.Ask(storeOf(dir))
		}
		return err == nil && placed.PurgeDone > seq, err
	})
}

func printShelves(out io.Writer, s *schema.Shelves) {
	if s == nil {
		return
	}
	gigabytes := func(bytes int64) string { return fmt.Sprintf("%.2f GB", float64(bytes)/1e9) }
	fmt.Fprintln(out)
	table := newTable(out)
	printRow(table, "SHELF", "SITE", "STATE", "SEGMENTS", "SIZE", "FREE")
	for _, one := range s.Shelves {
		printRow(table, one.Addr, one.Site, one.State, strconv.Itoa(one.Segments), gigabytes(one.Bytes), gigabytes(one.FreeBytes))
	}
	table.Flush()
	fmt.Fprintf(out, "\nThe shelves have %d records in %d segments, and the node has %d.\n", s.ShelvedRecords, s.Segments, s.HeadRecords)
	if s.Short > 0 {
		fmt.Fprintf(out, "%d segments are on fewer than %d shelves that are up, or on one machine, and %d on none.\n", s.Short, s.Copies, s.Unavailable)
	}
	if s.Offered > 0 {
		fmt.Fprintf(out, "%d segments of a load have yet to be adopted.\n", s.Offered)
	}
	if s.Unsketched > 0 {
		fmt.Fprintf(out, "The sketches of %d segments have yet to be fetched, so searches call more shelves.\n", s.Unsketched)
	}
	if s.AnyWord {
		fmt.Fprintln(out, "The archive's words are being folded. Until then it is asked for any word.")
	}
	if s.Purging {
		fmt.Fprintln(out, "A purge is under way. It needs every shelf, but for one that is retired and stopped.")
	}
	if len(s.Work) > 0 {
		fmt.Fprintf(out, "%d jobs are running, such as %s.\n", len(s.Work), printable(s.Work[0]))
	}
	for _, problem := range slices.Compact(s.Problems) {
		fmt.Fprintln(out, "Problem:", printable(problem))
	}
}
