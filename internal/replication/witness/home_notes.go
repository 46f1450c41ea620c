package witness

import (
	"errors"
	"io/fs"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
)

// notesFile lies beside the mark, and exists only while there is something to note.
const notesFile = "notes"

// The notes have the later format only while they tell of a home lease, so that no release which would ignore that opens the folder.
const plainNotesFormat, notesFormat = 1, 2

// notes is what a folder must remember apart from its data, and changes seldom. It is stored by vfs.SaveCBOR as a map of these fields.
type notes struct {
	// Takeover keeps a restart from cutting short the wait for a predecessor; see key_lease.go.
	Takeover takeover
	// Roster is the version of one that a process knew of after its check; see check_orphan.go.
	Roster uint64
	// Removals is how many the folder has seen; see check_removals.go.
	Removals int
	// Merge is the roster's LastMerge when the folder was last known to be current; see check_merge.go.
	Merge uint64 `cbor:",omitempty"`
	// LeftCharter says that the data had witnesses under another charter, and has passed no check since.
	LeftCharter bool
	// MovedTo is the alliance that it last came into in that way.
	MovedTo roster.Digest
	// WitnessedIn is the alliance in which the node last passed a check, if it has witnesses there. It shows a move with an emptied data folder.
	WitnessedIn roster.Digest
	// ForgotUpTo is the number of the first roster that was confirmed after the data was found old; see ward_amnesia.go.
	ForgotUpTo uint64
	Behind     behind
	// Lacks is the last entry of its register that the node has found its data to lack; see home_accept.go.
	Lacks register.Point
	Home  homeNote
}

// takeover says whether a process that was not seen to end may still be answering.
type takeover uint8

const (
	noTakeover  takeover = iota
	maybeLeased          // if today's settings have writes witnessed
	leaseOwed            // whatever they are
)

// readNotes takes damaged ones for none, but for the wait and a debt, which are safe to assume.
func readNotes(home vfs.FS) (n notes, err error) {
	if err = vfs.LoadCBOR(home, notesFile, plainNotesFormat, &n); errors.Is(err, vfs.ErrNewerFormat) {
		err = vfs.LoadCBOR(home, notesFile, notesFormat, &n)
	}
	switch {
	case errors.Is(err, vfs.ErrCorrupt):
		n = notes{Takeover: leaseOwed, Home: homeNote{Damaged: true}}
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return n, err
	}
	err = n.readReleased(home)
	return n, err
}

// update makes a change durable, unless it changes nothing. After an error the notes are as they were.
func (n *notes) update(home vfs.FS, change func(*notes)) (err error) {
	next := *n
	switch change(&next); next {
	case *n:
		return nil
	case notes{}:
		err = removeFiles(home, notesFile)
	default:
		err = vfs.SaveCBOR(home, notesFile, next.format(), next)
	}
	if err == nil {
		err = removeFiles(home, releasedNotes...)
	}
	if err == nil {
		*n = next
	}
	return err
}

func (n *notes) format() uint16 {
	if n.Home == (homeNote{}) {
		return plainNotesFormat
	}
	return notesFormat
}

// updateNotes is update for a folder that no Witness has open.
func updateNotes(home vfs.FS, change func(*notes)) error {
	n, err := readNotes(home)
	if err != nil {
		return err
	}
	return n.update(home, change)
}

// removeFiles durably removes those of some files that exist.
func removeFiles(home vfs.FS, names ...string) error {
	for _, name := range names {
		if err := home.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return home.SyncDir(".")
}

// saveNotes comes before a witness takes this process's claim, or the mark its Place, after which a restart would see nothing to wait for.
func (w *Witness) saveNotes() error {
	return w.notes.update(w.cfg.Home, func(n *notes) {
		n.Takeover = w.succession.takeover()
		w.evidence.note(n, w.phase)
		w.pairer.noteLack(n)
		n.Home = w.Home.note()
	})
}

// noteRosterFile is for a clean stop. If the operator has copied in a roster file with new stewards, the next start will
// run under that, and this process can still tell that no write came between.
func (w *Witness) noteRosterFile() error {
	file, _ := vfs.ReadFile(w.cfg.Home, roster.FileName)
	next, err := roster.ParseFile(file)
	if err != nil || !w.evidence.mayNote(w.phase) || next.Alliance() != w.member.roster.Alliance() || next.StewardsSet == 0 || w.member.roster.HasStewardsOf(next) {
		return nil //nolint:nilerr // the next start reports a bad file
	}
	return w.notes.update(w.cfg.Home, func(n *notes) { n.Roster = next.Version() })
}
