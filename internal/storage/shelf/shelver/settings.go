package shelver

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/BurntSushi/toml"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/shelf/layout"
)

// SettingsFile is in the folder of a node that has shelves. A running node reads it every few seconds.
const SettingsFile = "shelves.toml"

const (
	// DefaultCopies is how many shelves have each segment.
	DefaultCopies = 2
	// DefaultHeadRecords lets each hand-over fill a segment.
	DefaultHeadRecords = 8_000_000
)

// Settings is what the operator wants of an archive's shelves. The leader brings the log into line with it.
type Settings struct {
	HeadRecords int64 `toml:"head_records"`
	Copies      int   `toml:"copies"`
	// Edition rises with each command that changes the shelves. An earlier one than the log has changes nothing.
	Edition uint64   `toml:"edition,omitzero"`
	Shelves []Listed `toml:"shelf"`
}

// Listed is one shelf in the settings.
type Listed struct {
	Addr    string     `toml:"addr"`
	Key     layout.Key `toml:"key"`
	Site    string     `toml:"site,omitempty"`
	Retired bool       `toml:"retired,omitempty"`
}

const settingsHead = `# The shelves of this archive. The command "tidewater shelf" rewrites this file, and a running
# node follows it within seconds. The node keeps about head_records for itself. Each segment is on as many shelves as copies says.
# A shelf that is merely left out stays in use: retire it instead.

`

// LoadSettings reads the settings in a node's folder. If there is no such file, it returns the defaults and an error that matches fs.ErrNotExist.
func LoadSettings(home vfs.FS) (Settings, error) {
	s := Settings{HeadRecords: DefaultHeadRecords, Copies: DefaultCopies}
	text, err := vfs.ReadFile(home, SettingsFile)
	if err != nil {
		return s, err
	}
	meta, err := toml.Decode(string(text), &s)
	// These two requests of 0.4.0 do not say which history they were for.
	void := func(key toml.Key) bool { return key.String() == "lose" || key.String() == "purge_after" }
	if unknown := slices.DeleteFunc(meta.Undecoded(), void); err == nil && len(unknown) > 0 {
		err = fmt.Errorf("unknown setting %q", unknown[0].String())
	}
	if err = cmp.Or(err, s.Check()); err != nil {
		return s, fmt.Errorf("%s: %w", SettingsFile, err)
	}
	return s, nil
}

// Save replaces the settings in a node's folder.
func (s *Settings) Save(home vfs.FS) error {
	text := bytes.NewBufferString(settingsHead)
	if err := cmp.Or(s.Check(), toml.NewEncoder(text).Encode(s)); err != nil {
		return err
	}
	return vfs.WriteFile(home, SettingsFile, text.Bytes())
}

// Check returns an error for settings that no archive can have.
func (s *Settings) Check() error {
	if s.Copies < 1 || s.Copies > layout.MaxCopies {
		return fmt.Errorf("copies = %d must be from 1 to %d", s.Copies, layout.MaxCopies)
	}
	if s.HeadRecords < 0 || s.HeadRecords > 1<<40 {
		return fmt.Errorf("head_records = %d is out of range", s.HeadRecords)
	}
	for i, l := range s.Shelves {
		if err := roster.CheckAddr(l.Addr); err != nil {
			return err
		}
		if l.Key == (layout.Key{}) {
			return fmt.Errorf("the shelf at %s has no key", l.Addr)
		}
		if slices.ContainsFunc(s.Shelves[:i], func(other Listed) bool { return other.Key == l.Key }) {
			return fmt.Errorf("the shelf at %s has the key of another", l.Addr)
		}
	}
	return nil
}

// Adopt makes the settings those of a setup from the log, unless that has no shelves.
func (s *Settings) Adopt(logged layout.Setup) {
	s.Shelves, s.Edition = nil, logged.Edition
	for _, known := range logged.Shelves {
		s.Copies, s.HeadRecords = logged.Copies, logged.HeadRecords
		s.Shelves = append(s.Shelves, Listed{known.Addr, known.Key, known.Site, known.Service != layout.Active})
	}
}

// Over returns the setup that follows from the settings and the one in the log, and reports whether those differ. The
// archive's other machine may have other settings, so no shelf is dropped, and none comes back from retirement.
func (s *Settings) Over(logged layout.Setup) (next layout.Setup, differs bool) {
	if s.Edition < logged.Edition {
		logged.Shelves = slices.Clone(logged.Shelves)
		return logged, false
	}
	next = layout.Setup{Shelves: slices.Clone(logged.Shelves), Copies: s.Copies, HeadRecords: s.HeadRecords, Edition: s.Edition}
	for _, l := range s.Shelves {
		at := slices.IndexFunc(next.Shelves, func(known layout.Shelf) bool { return known.Key == l.Key })
		if at < 0 {
			at, next.Shelves = len(next.Shelves), append(next.Shelves, layout.Shelf{Key: l.Key})
		}
		shelf := &next.Shelves[at]
		if shelf.Addr, shelf.Site = l.Addr, l.Site; l.Retired {
			shelf.Service = max(shelf.Service, layout.Retiring)
		}
	}
	return next, next.Edition != logged.Edition || next.Copies != logged.Copies || next.HeadRecords != logged.HeadRecords || !slices.Equal(next.Shelves, logged.Shelves)
}
