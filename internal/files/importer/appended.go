package importer

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
)

// partNote remembers that a file with derived ids was loaded into a source. Such a row has the id of any equal row in
// another part, so only this tells a part that is loaded again from one that would be swallowed by another.
//
// It is a file in the state folder, in a folder for the source. Its name stands for the part's, and it has the part's
// size and hash. A failure to read or write it costs only a question.
type partNote struct{ path, text string }

func (p *plan) fingerprint(size int64) (string, error) {
	hash := xxh3.New()
	_, err := io.Copy(hash, io.NewSectionReader(p.file, 0, size))
	return fmt.Sprintf("%d %x", size, hash.Sum128().Bytes()), err
}

// notePart sets p.part. A pipe has no name, so it is known by its content.
func (p *plan) notePart() (err error) {
	if p.derived == 0 {
		return nil
	}
	p.part.text, err = p.fingerprint(p.size)
	name, errName := SourceOf(p.load.Name, p.options.Sheet)
	if errName != nil {
		name = p.part.text
	}
	folder := fmt.Sprintf("tidewater-parts-%d-%s", os.Getuid(), sourceKey(p.to.Archive, p.load.Source))
	p.part.path = filepath.Join(stateDir(), folder, sourceKey(name, p.options.IDPrefix))
	return err
}

func (n partNote) save() {
	if n.path != "" && os.MkdirAll(filepath.Dir(n.path), 0o700) == nil {
		_ = os.WriteFile(n.path, []byte(n.text), 0o600)
	}
}

// swallowed refuses a part that has rows with no id which the source holds already, unless they must be the same rows.
func (p *plan) swallowed() error {
	stored := p.derived - p.newDerived
	if stored == 0 || p.load.Replace {
		return nil
	}
	_, errNotes := os.Stat(filepath.Dir(p.part.path))
	if errNotes != nil && p.shared == p.rows.summary.Records {
		return nil
	}
	if earlier, err := os.ReadFile(p.part.path); err == nil {
		var size int64
		_, _ = fmt.Sscan(string(earlier), &size) // a damaged note matches nothing
		// A log that rolls on keeps some rows. Only in a table that has equal rows could those be others.
		if start, _ := p.fingerprint(size); start == string(earlier) || p.rows.summary.Repeated == 0 {
			return nil
		}
	}
	return fmt.Errorf("%d rows have no id, and equal records that the source has, perhaps from another part. If they are further rows, "+
		"add an --id-prefix of this part's own. If they are the same rows, add --replace", stored)
}
