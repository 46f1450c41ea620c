// Package importer makes a source's records in an archive follow a file that package datafile reads.
//
// A Load first compares the whole file with the source, in a plan. It then writes the rows through an Uploader,
// and a sync deletes last, if nothing casts doubt on the file.
package importer

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/remote"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// uploaders lets a node parse one batch while it saves another.
const uploaders = 3

// A bulk load sends the largest batches that a node with the least memory takes, and as many at once as one with the
// default does. Each is then a run of the store's sorted build.
const bulkBatchBytes, bulkUploaders = 11 << 20, 6

// Load says how a file's records enter an archive.
type Load struct {
	// Source is the name that each record remembers.
	Source string
	// Name is the file's path or address.
	Name string
	// Replace lets a row change a record of another source, or of none, and with Append one of another part.
	Replace bool
	// Sync deletes the source's records that the file lacks.
	Sync bool
	// Append says that the file is only a part of the source, so a new row is no edit of a record that it lacks.
	Append bool
	// Edits says that the file has only those of the source's rows that may have changed.
	Edits bool
	// Again, if set, reads the source anew. Sync then deletes only what that lacks too.
	Again func(context.Context) (*datafile.File, error)
	// Whole says that the file was not cut between rows. DeleteMany says so too, and lets Sync delete a large share of the source.
	Whole, DeleteMany bool
	// NewLayout says that the file is the source's table, whatever its columns.
	NewLayout bool
	// Sync and Edits first save the records that they replace or delete in a new file, unless NoBackup is set. BackupDir is its folder, or empty for the default.
	BackupDir string
	NoBackup  bool
	// Followed says that the source is loaded again and again. What it replaces is saved apart, and only the newest of those copies are kept.
	Followed bool
	// Bulk takes more of the node's cores and memory, to load a very large file sooner.
	Bulk bool
	// DryRun changes nothing, and reports what would change.
	DryRun bool

	// Reject and Progress are as in Output, except that conflicts come out of order. Reject is never called concurrently.
	Reject   func(datafile.BadRow)
	Progress func(bytes int64)
	// Accept, if set, is told the id of each row that the source holds, in turn with Reject.
	Accept func(id string)
	// Leaving is told of each record that Sync is about to delete.
	Leaving func(sources.Listed)

	// sign is the file that Begin made for a sync, or else errSign says why there is none.
	sign    *os.File
	errSign error
	// began is the time of Begin. Reign and moment are the node's at Greet.
	began         time.Time
	reign, moment string
}

func (l *Load) isPart() bool { return l.Append || l.Edits }

func (l *Load) saves() bool { return (l.Sync || l.Edits) && !l.NoBackup && !l.DryRun }

// Report says what a load did. Records counts the rows that were read, conflicts included.
type Report struct {
	datafile.Summary
	// First is the file's first record.
	First                      []byte
	Added, Replaced, Unchanged int
	// Of the unchanged records, Adopted took the source.
	Adopted int
	// These count rows that were left out: those that equal a record of another source, that would change one
	// of another source or of none, and that would change one of another part.
	Foreign, Conflicts, Kept int
	// Hidden counts the records that were hidden for rows that are not loaded, and HeldBack the new rows that the node hides by a sources.Guard.
	Hidden, HeldBack int
	// Inherited is the setting that the source has taken from the one that had its records.
	Inherited sources.Access
	sources.Deletion
	// Spared counts the records that Sync would have deleted but for Doubt, which says
	// why the file may have rows that were not seen.
	Spared int
	Doubt  error
	// Outdated says how the file or folder has changed since it was opened. Its rows are loaded as they were then.
	Outdated error
	// Unended says that the last row of a table was loaded though it has no line break, and so may be half of one.
	Unended bool
	// Refusal says why the load changed nothing, or in a dry run why it would not.
	Refusal error
	// Backup is the path of the file that holds the replaced and deleted records, if there is one.
	Backup string
}

// Saved counts the rows that the source holds.
func (r *Report) Saved() int { return r.Added + r.Replaced + r.Unchanged }

// SourceOf returns the default source of a file: a hash of its web address, or of its full path with links resolved,
// and of the sheet if one is named, so that syncing one sheet deletes nothing of another.
// Changing it would turn the next import of every file into conflicts.
func SourceOf(path, sheet string) (string, error) {
	if remote.IsURL(path) {
		return hashedSource("url-", path, sheet), nil
	}
	full, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if info, err := os.Stat(full); err == nil && !info.Mode().IsRegular() && !info.IsDir() {
		return "", fmt.Errorf("%s is a pipe, which has no lasting name: give --source", path)
	}
	return hashedSource("file-", resolve(full), sheet), nil
}

func hashedSource(kind, name, sheet string) string {
	if sheet != "" {
		name += "\x00" + strings.ToLower(sheet)
	}
	sum := sha256.Sum256([]byte(name))
	return kind + hex.EncodeToString(sum[:8])
}

// resolve follows the links in as much of an absolute path as exists.
func resolve(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if dir := filepath.Dir(path); dir != path {
		return filepath.Join(resolve(dir), filepath.Base(path))
	}
	return path
}

// CheckSource refuses a name that no record could remember.
func CheckSource(name string) error {
	if name == "" || len(name) > record.MaxSourceSize || !utf8.ValidString(name) {
		return fmt.Errorf("--source needs a name of 1 to %d bytes of UTF-8", record.MaxSourceSize)
	}
	return nil
}

// Run compares a whole file with its source, then writes it to a node, and only then deletes. After an error, the report says how far it came.
func (l Load) Run(ctx context.Context, im *datafile.File, to *Uploader) (report Report, err error) {
	p := newPlan(im, to, &l)
	defer p.close()
	if err := p.followCodes(ctx, im.WholeNumbers()); err != nil {
		return report, err
	}
	if err := p.makeIfNeeded(ctx); err != nil {
		return report, err
	}
	if err := p.notePart(); err != nil {
		return report, err
	}
	switch {
	case l.Sync:
		report.Refusal, err = p.refusal(ctx)
	case l.Append:
		if p.mayBeUnfinished() {
			err = p.checkLastRows(ctx)
		}
		report.Refusal = p.swallowed()
	case !l.Edits:
		if err = p.checkLastRows(ctx); err == nil {
			report.Refusal, err = p.otherTable(ctx)
		}
		if err == nil && report.Refusal == nil {
			report.Refusal, err = p.possibleEdit(ctx)
		}
	}
	if err == nil && report.Refusal == nil {
		report.Refusal, err = p.inheritSetting(ctx)
	}
	if err == nil && report.Refusal == nil {
		report.Refusal, err = p.hiddenElsewhere(ctx)
	}
	if err == nil && report.Refusal == nil {
		report.Refusal, err = p.askForGuard(ctx)
	}
	if err == nil && report.Refusal != nil && !p.isFirst && !l.DryRun {
		report.Hidden, err = p.obeyAll(ctx)
	}
	// A dry run goes on to list what a large delete would take.
	if _, large := errors.AsType[*LargeDelete](report.Refusal); err != nil || report.Refusal != nil && (!large || !l.DryRun) {
		return report, err
	}
	if l.Sync && len(p.lacking) > 0 {
		if err := p.order.readEarlier(); err != nil {
			return report, err
		}
	}
	if err := p.askForRivals(ctx); err != nil {
		return report, err
	}
	if !l.DryRun && !l.Edits && !im.IsSavedCopy {
		p.order.record()
		p.savePart()
	}
	if given := to.Access; p.inherited != (sources.Access{}) {
		to.Access, report.Inherited = given.Stricter(p.inherited), p.inherited
		defer func() { to.Access = given }()
	}
	var mu sync.Mutex // guards report, p.unloaded and l.Reject while rows are read and written
	reject := func(bad datafile.BadRow) {
		mu.Lock()
		defer mu.Unlock()
		l.Reject(bad)
	}
	c := im.NewCollector(l.Source, datafile.Output{Writers: uploaders, Reject: reject, Progress: l.Progress})
	defer c.Close()
	if l.Bulk {
		c.BatchBytes, c.Output.Writers = bulkBatchBytes, bulkUploaders
	}
	c.Renamed, c.Yields, c.CutLines = p.renamed, p.namesakes.mustYield, p.cutLines
	if err := p.watchIDs(ctx, c); err != nil {
		return report, err
	}
	c.Visit = p.order.note
	var origins originNote
	defer origins.close()
	if !l.DryRun {
		c.Origin = func(f *datafile.Feature) string {
			if f.Collection == to.Archive {
				return ""
			}
			return originKey(f.Collection, l.Source, f.ID)
		}
	}
	err = im.Collect(ctx, c, func(ctx context.Context, b *datafile.Batch) error {
		origins.add(to, b.Origins)
		if err := p.dropOldBoxes(ctx, b); err != nil {
			return err
		}
		result, err := p.write(ctx, b)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		report.add(result)
		l.rejectLeftOut(b, &result)
		for _, id := range result.Kept {
			p.unloaded.Add(id, b.Wishes[id])
		}
		return nil
	})
	if err == nil {
		report.Hidden, err = p.obey(ctx, c.Unloaded)
	}
	if report.Summary, report.First = c.Summary, c.First; err == nil && l.Sync {
		if err = p.sync(ctx, &report); err == nil && p.overlapped {
			var late int
			late, err = p.countLatecomers(ctx)
			report.Changed += late
		}
	}
	if report.Unended = im.IsTable && !l.Whole && report.Added > 0 && p.cut == nil && !im.EndsInLineBreak(); err == nil && report.Spared == 0 {
		report.Outdated = im.Changed()
	}
	if p.replaced.path() != "" {
		p.replaced.dropOlder(vfs.OS(l.BackupDir).Room())
	}
	if report.Backup = p.saved.path(); err == nil && report.Spared == 0 {
		p.order.save()
	}
	return report, err
}

func (r *Report) add(batch sources.Imported) {
	r.Added, r.Replaced, r.Unchanged = r.Added+batch.Added, r.Replaced+batch.Replaced, r.Unchanged+batch.Unchanged-batch.Foreign
	r.Adopted, r.Foreign, r.Conflicts = r.Adopted+batch.Adopted, r.Foreign+batch.Foreign, r.Conflicts+len(batch.Conflicts)
	r.Kept, r.HeldBack = r.Kept+len(batch.Kept), r.HeldBack+batch.HeldBack
}
