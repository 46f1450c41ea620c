package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

// A node of 0.5.0 remembers no hidden record that has gone. The syncs of that release noted them in the state folder.

const hiddenPrefix = "tidewater-hidden-"

// notesOfHidden returns the paths of the archive's notes, oldest first.
func (p *plan) notesOfHidden() (paths []string) {
	dir := stateDir()
	notes, _ := copiesIn(dir, hiddenPrefix)
	for _, note := range notes {
		if strings.Contains(note.Name(), sourceKey(p.to.Archive, p.to.Node.Token)) && time.Since(note.ModTime()) <= stateLife {
			paths = append(paths, filepath.Join(dir, note.Name()))
		}
	}
	return paths
}

// noteHidden leaves a note that names no record. A machine of the archive that still runs 0.5.0 is then refused, even once the last hidden record has gone.
func (p *plan) noteHidden() {
	name := fmt.Sprintf("%s%d-%s-seen", hiddenPrefix, os.Getuid(), sourceKey(p.to.Archive, p.to.Node.Token))
	_ = os.WriteFile(filepath.Join(stateDir(), name), []byte{'\n'}, 0o600) // an import needs no state folder
}

// readOldNotes returns what hid each deleted record, by the hash of its id. Of the load's own source, it leaves out the setting.
func (p *plan) readOldNotes() (map[uint64]sources.Access, error) {
	departed := map[uint64]sources.Access{}
	for _, path := range p.notesOfHidden() {
		if filepath.Ext(path) != ".json" {
			continue
		}
		var note struct {
			Source       uint64
			Records, Own map[uint64]sources.Access
		}
		text, err := os.ReadFile(path)
		if err = cmp.Or(err, json.Unmarshal(text, &note)); err != nil {
			return nil, fmt.Errorf("%s, which says which deleted records were hidden, cannot be read: %w", path, err)
		}
		if note.Source == xxh3.HashString(p.load.Source) {
			note.Records = note.Own
		}
		maps.Copy(departed, note.Records)
	}
	return departed, nil
}

// checkOldNotes refuses a row whose hidden record only those notes know of, as after a purge by 0.5.0.
func (p *plan) checkOldNotes(ctx context.Context) (why, _ error) {
	departed, err := p.readOldNotes()
	if err != nil || len(departed) == 0 {
		return nil, err
	}
	now := surelyPast()
	c := p.NewCollector(p.load.Source, datafile.Output{Writers: 1, Reject: func(datafile.BadRow) {}, Progress: p.Scanning()})
	c.Renamed, c.Yields = p.renamed, p.namesakes.mustYield
	err = p.Collect(ctx, c, func(ctx context.Context, b *datafile.Batch) error {
		at := 0
		for line := range bytes.Lines(b.Lines) {
			id := b.Rows[at].Label
			hid := unsaid(departed[xxh3.HashString(id)].Hiding(now), sources.Access{}, sources.Stated(line))
			if at++; why != nil || !isLaxer(p.to.Access, hid) {
				continue
			}
			would, err := p.to.Import(ctx, line, sources.Intent{DryRun: true})
			if err != nil {
				return err
			}
			if would.Added > would.HeldBack {
				why = fmt.Errorf("%.200q was hidden when a sync of 0.5.0 deleted it, and the node no longer knows that. "+
					"Give its row a tidewater:visibility or a tidewater:embargo_until, or hide the source: %s", id, strictFlags(hid))
			}
		}
		return nil
	})
	return why, cmp.Or(err, c.Close())
}
