package command

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/about"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/backup"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

// folder is that of a node or a mirror, as a command has opened it. It is one copy of its archive, and standing says how good a one.
type folder struct {
	dir, archive, listen string
	about                about.About
	// isMirror says that the folder is a mirror's, and hasPartner that the archive has another machine.
	isMirror, hasPartner bool
	release              func() // nil unless the command has claimed the folder
}

// folderUse is what a command does with a folder.
type folderUse uint8

const (
	toRead          folderUse = iota // it changes nothing, and the machine may be running
	toHold                           // it claims the folder, whose machine must be stopped
	toHoldIfStopped                  // it otherwise leaves the work to the machine
)

// openFolder is how a command comes by the data of a node or a mirror. The caller closes it.
func openFolder(dir string, use folderUse) (*folder, error) {
	f := &folder{dir: dir, isMirror: config.IsMirror(dir)}
	err := f.readSettings()
	if err != nil || use == toRead {
		return f, err
	}
	if err := cmp.Or(refuseRoot(dir), checkFormats(dir)); err != nil {
		return nil, err
	}
	if use == toHold {
		f.release, err = claim(dir)
	} else if f.release, err = claimAtOnce(dir); errors.Is(err, config.ErrClaimed) {
		err = nil
	}
	return f, err
}

func (f *folder) readSettings() error {
	if f.isMirror {
		m, err := config.LoadMirror(f.dir)
		f.archive, f.listen, f.hasPartner = m.Archive, config.Defaults().Listen, true
		f.about, _ = core.MirrorsAbout(vfs.OS(f.dir)) // the records must be within reach without it
		return err
	}
	s, err := config.LoadSettings(f.dir)
	f.archive, f.listen, f.about, f.hasPartner = s.Archive, s.Listen, s.About, s.Mirror != ""
	return err
}

// held reports whether the command has claimed the folder, so that no machine runs there.
func (f *folder) held() bool { return f.release != nil }

func (f *folder) close() {
	if f.held() {
		f.release()
	}
}

// openStore opens the store of a folder that is held.
func (f *folder) openStore(cfg store.Config) (*store.Store, error) {
	if err := mirror.FinishCopy(dataOf(f.dir)); err != nil {
		return nil, err
	}
	cfg.FS, cfg.Archive = storeOf(f.dir), f.archive
	return store.Open(cfg)
}

func storeOf(dir string) vfs.FS { return vfs.Sub(dataOf(dir), datadir.StoreDir) }

// currency says whether a folder has every write that its archive has acknowledged.
type currency uint8

const (
	mayLag    currency = iota // nothing shows that it has
	isBehind                  // it is known to lack one, or cannot be read
	isCurrent                 // it has
)

// folderStanding is a folder's currency at one moment.
type folderStanding struct {
	currency
	why error // nil only if it is current
	// confirmed is the last write at which a running machine was heard to be in step with the other, or zero.
	confirmed uint64
	// inStep says that it was heard so.
	inStep bool
}

var (
	errMayLag       = errors.New("this machine is stopped, cut off or behind, so it may lack writes that the archive's other machine has acknowledged")
	errMirrorMayLag = errors.New("this mirror is stopped or not in step with its node, so it may lack acknowledged writes")
)

// standing may wait a few seconds for a running machine. Where the other machine can acknowledge writes alone, the folder's own
// files never show it to be current: that is so at every mirror, and while the log has an open register, under whichever key.
func (f *folder) standing(ctx context.Context) folderStanding {
	var own folderStanding
	if !f.isMirror {
		if own = f.byOwnMark(); own.currency == isBehind || !f.hasOpenRegister() {
			return own
		}
	}
	if !f.held() {
		if confirmed, heard := awaitInStep(ctx, f.dir); heard {
			return folderStanding{currency: isCurrent, confirmed: confirmed, inStep: true}
		}
	}
	if f.isMirror {
		return folderStanding{why: errMirrorMayLag}
	}
	return folderStanding{why: errors.Join(own.why, errMayLag)}
}

// hasLeft reports whether the folder's roster has removed its member, so that neither machine will lead again.
func (f *folder) hasLeft() bool {
	home := vfs.OS(f.dir)
	seed, _ := vfs.ReadFile(home, config.RosterFile) // Peek fails without it
	members, err := roster.Peek(home, seed)
	if err != nil {
		return false
	}
	key, err := nodeKeyIn(f.dir)
	return err == nil && members.Removed(key)
}

// nodeKeyIn returns the key of the node in a folder, or that of a mirror's node.
func nodeKeyIn(dir string) (ed25519.PublicKey, error) {
	if config.IsMirror(dir) {
		m, err := config.LoadMirror(dir)
		if err != nil {
			return nil, err
		}
		return m.NodeKey.Key(), nil
	}
	key, err := config.ReadKey(config.KeyPath(dir))
	if err != nil {
		return nil, err
	}
	return key.Public().(ed25519.PublicKey), nil
}

func (f *folder) hasOpenRegister() bool {
	mark, _ := store.LastMark(storeOf(f.dir)) // whoever reads the store next reports its damage
	open, _ := register.Inspect(mark)
	return open
}

// byOwnMark returns a node's standing as far as the writes go that it has acknowledged itself.
func (f *folder) byOwnMark() folderStanding {
	acknowledged, err := witness.ReadAcknowledged(vfs.OS(f.dir))
	if err != nil {
		return folderStanding{currency: isBehind, why: err}
	}
	seq, err := store.LastWrite(storeOf(f.dir))
	if err = cmp.Or(err, acknowledged.HeldBy(dataOf(f.dir), seq)); err != nil {
		return folderStanding{currency: isBehind, why: cmp.Or(checkFormats(f.dir), err)} // a newer format looks like damage
	}
	if !acknowledged.Known() {
		return folderStanding{why: backup.ErrUnchecked}
	}
	return folderStanding{currency: isCurrent}
}
