package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
)

// partNote remembers which derived ids a file has given to a source. Such a row has the id of any equal row in
// another part, so only this tells a part that is loaded again from one that would be swallowed by another.
//
// It names two files in the state folder, in a folder for the source, with 8 bytes of hash for each id.
type partNote struct {
	own string // the ids that the part last had, in order
	all string // those that any part has had
}

// grownRun is how many stored rows must stand together at one end of a file before that is no chance.
const grownRun = 10

// notePart sets p.part. A pipe has no name, so it is known by its content.
func (p *plan) notePart() error {
	if len(p.derived) == 0 {
		return nil
	}
	name, err := SourceOf(p.load.Name, p.Sheet)
	prefix := ""
	if err != nil {
		prefix = pipePrefix
		hash := xxh3.New()
		_, err = io.Copy(hash, p.Content())
		name = fmt.Sprint(hash.Sum128())
	}
	dir := filepath.Join(stateDir(), fmt.Sprintf("tidewater-parts-%d-%s", os.Getuid(), sourceKey(p.to.Archive, p.load.Source)))
	p.part = partNote{filepath.Join(dir, prefix+sourceKey(name, p.IDPrefix)), filepath.Join(dir, "all")}
	if prefix == pipePrefix {
		p.part.own = cmp.Or(p.grownPipe(dir), p.part.own)
	}
	return err
}

// pipePrefix begins the names of the notes of pipes.
const pipePrefix = "pipe-"

// grownPipe returns the path of the note of an earlier pipe from which this one has grown, or "".
func (p *plan) grownPipe(dir string) string {
	if len(p.storedDerived) < grownRun && (len(p.lacking) > 0 || len(p.storedDerived) < 2) {
		return ""
	}
	notes, _ := copiesIn(dir, pipePrefix)
	for _, note := range notes {
		if path := filepath.Join(dir, note.Name()); note.Size() == int64(8*len(p.storedDerived)) {
			if earlier := readHashes(path); startsWith(p.derived, earlier) || endsWith(p.derived, earlier) {
				return path
			}
		}
	}
	return ""
}

func (p *plan) savePart() {
	if len(p.derived) == 0 || os.MkdirAll(filepath.Dir(p.part.own), 0o700) != nil {
		return
	}
	if p.load.Sync { // it is the only part
		writeHashes(p.part.all, os.O_TRUNC, p.derived)
	} else {
		writeHashes(p.part.all, os.O_APPEND, slices.DeleteFunc(slices.Clone(p.derived), among(readHashes(p.part.own))))
	}
	writeHashes(p.part.own, os.O_TRUNC, p.derived)
}

// writeHashes ignores a failure, which leaves a part as one that was never noted.
func writeHashes(path string, flag int, hashes []uint64) {
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600); err == nil {
		_ = binary.Write(file, binary.LittleEndian, hashes)
		file.Close()
	}
}

func readHashes(path string) []uint64 {
	data, _ := os.ReadFile(path) // there may be none
	hashes := make([]uint64, len(data)/8)
	_, _ = binary.Decode(data, binary.LittleEndian, hashes) // they fit
	return hashes
}

// among returns a test for being one of some hashes.
func among(hashes []uint64) func(uint64) bool {
	sorted := slices.Clone(hashes)
	slices.Sort(sorted)
	return func(hash uint64) bool {
		_, found := slices.BinarySearch(sorted, hash)
		return found
	}
}

// swallowed refuses a part that has rows with no id which the source holds already, unless they must be the same rows.
func (p *plan) swallowed() error {
	if len(p.storedDerived) == 0 || p.load.Replace || p.repeatsItsOwnRows() {
		return nil
	}
	return fmt.Errorf("%d rows have no id, and equal records that the source has, perhaps from another part. If they are the same rows, add --replace. "+
		"If they are further rows, import those that were never loaded with an --id-prefix of their own", len(p.storedDerived))
}

func (p *plan) repeatsItsOwnRows() bool {
	if earlier := readHashes(p.part.own); len(earlier) > 0 {
		return p.continues(earlier)
	}
	isStored := among(p.storedDerived)
	if slices.ContainsFunc(readHashes(p.part.all), isStored) {
		return false
	}
	// No note says where these rows came from, so the file must look like one that is loaded again or has grown.
	stored := slices.DeleteFunc(slices.Clone(p.derived), func(hash uint64) bool { return !isStored(hash) })
	last := readHashes(p.order.path)
	isLong := len(p.lacking) == 0 || len(last) > 0 && len(stored) >= grownRun
	return p.shared == p.rows.Summary.Records || p.continues(last) || isLong && (startsWith(p.derived, stored) || endsWith(p.derived, stored))
}

// continues reports whether the file is an earlier one that was sorted, has grown or has rolled on, and has no other stored row.
func (p *plan) continues(earlier []uint64) bool {
	had := among(earlier)
	isNew := func(hash uint64) bool { return !had(hash) }
	kept := slices.DeleteFunc(slices.Clone(p.derived), isNew)
	switch {
	case slices.ContainsFunc(p.storedDerived, isNew):
		return false
	case slices.Equal(kept, earlier):
		return true
	case p.rows.Summary.Repeated > 0: // in a table that has equal rows, those that seem kept could be others
		return false
	}
	return len(kept) == len(earlier) && len(kept) == len(p.derived) ||
		endsWith(earlier, kept) && startsWith(p.derived, kept) || startsWith(earlier, kept) && endsWith(p.derived, kept)
}

func startsWith(all, part []uint64) bool { return slices.Equal(all[:min(len(part), len(all))], part) }

func endsWith(all, part []uint64) bool { return slices.Equal(all[max(len(all)-len(part), 0):], part) }

// followCodes has a part read some of its columns as codes if another part has shown that they are, by a leading zero.
func (p *plan) followCodes(ctx context.Context, columns []string) error {
	if !p.load.Append || len(columns) == 0 {
		return nil
	}
	var tests []string
	for _, name := range columns {
		tests = append(tests, fmt.Sprintf(`"%s" BETWEEN '00' AND '0:'`, strings.ReplaceAll(name, `"`, `""`)))
	}
	has, err := p.to.hasAny(ctx, client.Selection{Source: p.load.Source, Search: client.Search{Filter: strings.Join(tests, " OR ")}})
	refusal, _ := errors.AsType[*client.Error](err)
	switch unnamed := refusal != nil && refusal.Status == http.StatusBadRequest; { // a filter cannot name every column
	case len(columns) > 1 && (has || unnamed):
		return cmp.Or(p.followCodes(ctx, columns[:len(columns)/2]), p.followCodes(ctx, columns[len(columns)/2:]))
	case has:
		p.TakeAsCodes(columns[0])
	case !unnamed:
		return err
	}
	return nil
}
