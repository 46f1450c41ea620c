package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/model/property"
	"tidewater/internal/model/sources"
)

// A row moves to another source by a delete and an add. So a sync notes in the state folder who might see each hidden record
// that it deletes, and a row that another source then adds under that id takes those values as its own.
// A row that returns to the same source takes only those that were its record's own.

// isHidden is a filter for every record that may be.
const isHidden = `"` + property.VisibilityName + `" IN ('own', 'members') OR "` + property.EmbargoName + `" IS NOT NULL`

// departed is one such note. Its records are known by hashes of their ids.
type departed struct {
	Source  uint64
	Records map[uint64]sources.Access
	Own     map[uint64]sources.Access
	// Rows are the deleted records that stood in one file with all of Beside, which are hidden ones of their times.
	// So none of those is an edit of one of these.
	Rows, Beside map[uint64]bool `json:",omitempty"`
}

// departedPrefix begins the names of this user's notes.
func departedPrefix() string { return fmt.Sprintf("tidewater-hidden-%d-", os.Getuid()) }

// departedKeys follow that in the names of an archive's notes. Lone nodes may share a name, and one node has many addresses,
// so the token tells them apart. A node that follows a source also knows its notes by its folder, which outlasts a token.
func (p *plan) departedKeys() []string {
	keys := []string{sourceKey(p.to.Archive, p.to.Node.Token)}
	if folder, err := filepath.Abs(p.load.BackupDir); err == nil && p.load.Followed {
		keys = append(keys, sourceKey(p.to.Archive, folder))
	}
	return keys
}

// noteDeparted returns once the note of the records that the file lacks would survive a crash.
func (p *plan) noteDeparted(ctx context.Context) error {
	note, now := departed{Source: xxh3.HashString(p.load.Source), Records: map[uint64]sources.Access{}, Own: map[uint64]sources.Access{}}, surelyPast()
	hidden := client.Selection{Source: p.load.Source, Whole: true, Search: client.Search{Filter: isHidden}}
	err := p.to.fetch(ctx, hidden, p.lacking, func(part []sources.Listed) {
		for _, held := range part {
			if hides := sources.Stated(held.Record).Hiding(now); hides != (sources.Access{}) {
				note.Records[xxh3.HashString(held.ID)] = hides
				note.Own[xxh3.HashString(held.ID)] = sources.Own(held.Record).Hiding(now)
			}
		}
	})
	if err == nil {
		err = errors.Join(p.cancelEarlier(ctx, &note), p.noteNeighbours(ctx, &note))
	}
	if err != nil || len(note.Records)+len(note.Rows) == 0 {
		return err
	}
	dir := stateDir()
	file, err := os.CreateTemp(dir, departedPrefix()+strings.Join(p.departedKeys(), "-")+"-")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(note), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), file.Name()+".json"), vfs.OS(dir).SyncDir("."))
}

// cancelEarlier gives an empty value to each record that an earlier note has, and that is public now. One that is gone may have been hidden.
func (p *plan) cancelEarlier(ctx context.Context, note *departed) error {
	ids := slices.DeleteFunc(slices.Clone(p.lacking), func(id string) bool {
		_, wasNoted := p.departed[xxh3.HashString(id)]
		_, isNoted := note.Records[xxh3.HashString(id)]
		return !wasNoted || isNoted
	})
	return p.to.fetch(ctx, client.Selection{Source: p.load.Source, IDsOnly: true}, ids, func(part []sources.Listed) {
		for _, held := range part {
			note.Records[xxh3.HashString(held.ID)], note.Own[xxh3.HashString(held.ID)] = sources.Access{}, sources.Access{}
		}
	})
}

// noteNeighbours sets a note's Rows and Beside from the last file that was loaded. That a hidden record is older than this sync
// would prove nothing, since an interrupted run may have added it.
func (p *plan) noteNeighbours(ctx context.Context, note *departed) error {
	stood := func(id string) bool { return p.order.earlier.has(orderKey(id)) }
	rows := slices.DeleteFunc(slices.Clone(p.lacking), func(id string) bool { return !stood(id) || !p.mayBeDerived(id) })
	if !p.load.saves() || len(rows) == 0 {
		return nil
	}
	hidden := map[string][]string{} // by time
	err := p.to.List(ctx, client.Selection{Source: p.load.Source, Search: client.Search{Filter: sources.MayHideItself}}, func(held sources.Listed) {
		if stood(held.ID) && p.rows.standsFor(held.ID) {
			hidden[held.Datetime] = append(hidden[held.Datetime], held.ID)
		}
	})
	if err != nil || len(hidden) == 0 {
		return err
	}
	note.Rows, note.Beside = map[uint64]bool{}, map[uint64]bool{}
	return p.to.fetch(ctx, client.Selection{Source: p.load.Source}, rows, func(part []sources.Listed) {
		for _, held := range part {
			ids, has := hidden[held.Datetime]
			for _, id := range ids {
				note.Beside[xxh3.HashString(id)] = true
			}
			if has {
				note.Rows[xxh3.HashString(held.ID)], hidden[held.Datetime] = true, nil
			}
		}
	})
}

// stoodTogether reports whether a deleted record and a hidden one were rows of one file.
func (p *plan) stoodTogether(deleted, hidden string) bool {
	row, beside := xxh3.HashString(deleted), xxh3.HashString(hidden)
	return slices.ContainsFunc(p.neighbours, func(note departed) bool { return note.Rows[row] && note.Beside[beside] })
}

// readDeparted sets p.departed and p.neighbours from the notes.
func (p *plan) readDeparted() error {
	dir := stateDir()
	expire(dir, departedPrefix()+"*")
	notes, _ := copiesIn(dir, departedPrefix())
	keys := p.departedKeys()
	notes = slices.DeleteFunc(notes, func(note fs.FileInfo) bool {
		return !slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(note.Name(), "-"+key+"-") })
	})
	p.departed = map[uint64]sources.Access{}
	for _, info := range notes {
		text, err := os.ReadFile(filepath.Join(dir, info.Name()))
		if errors.Is(err, fs.ErrNotExist) || filepath.Ext(info.Name()) != ".json" {
			continue
		}
		var note departed
		if err = errors.Join(err, json.Unmarshal(text, &note)); err != nil {
			return fmt.Errorf("%s, which says which deleted records were hidden, cannot be read: %w", filepath.Join(dir, info.Name()), err)
		}
		if note.Source != xxh3.HashString(p.load.Source) {
			maps.Copy(p.departed, note.Records)
		} else {
			maps.Copy(p.departed, note.Own)
			if p.isBackup && len(note.Rows) > 0 {
				p.neighbours = append(p.neighbours, note)
			}
		}
	}
	return nil
}

// readSuccessors sets p.successors for a saved copy, whose row with no id may have been edited and hidden since.
func (p *plan) readSuccessors(ctx context.Context) error {
	if !p.isBackup {
		return nil
	}
	p.successors = map[uint64][]successor{}
	hidden, now := client.Selection{Source: p.load.Source, Whole: true, Search: client.Search{Filter: sources.MayHideItself}}, surelyPast()
	return p.to.List(ctx, hidden, func(held sources.Listed) {
		facts := sources.FactsOf(held.ID, held.Record)
		p.successors[facts.Time] = append(p.successors[facts.Time], successor{held.ID, facts, sources.Own(held.Record).Hiding(now)})
	})
}

// successor is a stored record that may be hidden by values of its own.
type successor struct {
	id    string
	facts sources.Facts
	own   sources.Access
}

// coverMoved gives the new rows of a batch the values of their successors, and of the departed records with their ids, where they have none.
func (p *plan) coverMoved(ctx context.Context, b *batch) (covered int, _ error) {
	var moved wishes
	for i := 0; i < len(b.rows) && len(p.departed) > 0; i++ {
		moved.add(b.rows[i].Label, p.departed[xxh3.HashString(b.rows[i].Label)])
	}
	if len(p.successors) > 0 {
		for i, line := range slices.Collect(bytes.Lines(b.lines)) {
			row := sources.FactsOf(b.rows[i].Label, line)
			for _, s := range p.successors[row.Time] {
				if s.facts.MayCorrect(row) && !p.stoodTogether(b.rows[i].Label, s.id) {
					moved.add(b.rows[i].Label, s.own)
				}
			}
		}
	}
	err := p.to.fetch(ctx, client.Selection{IDsOnly: true}, slices.Collect(maps.Keys(moved)), func(part []sources.Listed) {
		for _, held := range part {
			delete(moved, held.ID)
		}
	})
	if err != nil || len(moved) == 0 {
		return 0, err
	}
	var lines []byte
	at := 0
	for line := range bytes.Lines(b.lines) {
		if was, has := moved[b.rows[at].Label]; has {
			before := len(line)
			if line = withDefault(withDefault(line, property.VisibilityName, was.Visibility), property.EmbargoName, was.Embargo); len(line) != before {
				covered++
			}
		}
		lines, at = append(lines, line...), at+1
	}
	b.lines = lines
	return covered, nil
}

// withDefault gives a line of a batch a property that it lacks, or has as null.
func withDefault(line []byte, name, value string) []byte {
	const end = "}}\n"
	switch is := gjson.GetBytes(line, "properties."+gjson.Escape(name)); {
	case value == "" || is.Type != gjson.Null:
		return line
	case is.Exists():
		return slices.Concat(line[:is.Index], appendString(nil, value), line[is.Index+len(is.Raw):])
	}
	return slices.Concat(line[:len(line)-len(end)], appendString(appendKey(nil, name), value), []byte(end))
}
