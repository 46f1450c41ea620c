package witness

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/vouching"
)

// Members count a newcomer as empty until it first starts among them (see vouching.MayBeEmpty). They cannot see what it does
// meanwhile, so they may do that only if the node is bound to their alliance: until that start it runs in no other, and
// takes in no data of another node.

// bindingFile lies beside the key, and holds the AllianceID to which the node is bound. It goes at that first start.
const bindingFile = "first-alliance"

// Bind binds the node in home, which must never have run.
func Bind(home vfs.FS, alliance roster.AllianceID) error {
	return vfs.WriteFile(home, bindingFile, []byte(alliance))
}

// binding is a running node's knowledge of its bindingFile.
type binding struct {
	cfg   *Config
	bound bool // the folder has that file
}

// open returns an error if this start would break the binding. Writer is as in the state.
func (b *binding) open(member *membership, writer ed25519.PublicKey) error {
	alliance, err := vfs.ReadFile(b.cfg.Home, bindingFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	switch b.bound = true; {
	case err != nil:
		return err
	case roster.AllianceID(alliance) != member.roster.AllianceID():
		return fmt.Errorf("this node was made to join the alliance %s, whose members may be counting it as empty, and its roster is of another. "+
			"Copy in the right %s, or make a new node with `tidewater node init`", alliance, roster.FileName)
	case b.cfg.Store.Seq() > 0 && !b.cfg.publicKey().Equal(writer) && vouching.MayBeEmpty(member.self()):
		return errors.New("this node was admitted as empty, and has been given data before its first start. " +
			"Start it without that, and import the records. Or have a steward remove it, and admit a new node that has the data")
	}
	return nil
}

// end releases a node that has passed a check, since a read quorum of its witnesses then know that it has started.
func (b *binding) end(passed uint64) error {
	if !b.bound || passed == 0 {
		return nil
	}
	err := removeFiles(b.cfg.Home, bindingFile)
	b.bound = err != nil
	return err
}

// sawAllOf reports whether this process has run since before a member was admitted, so that no earlier one can have stored a write of it.
func (w *Witness) sawAllOf(m *roster.Member) bool {
	return w.ranSince != 0 && m.Admitted > w.ranSince && vouching.MayBeEmpty(m) && w.member.roster.StewardsSet == 0 && len(w.cfg.Chain.DroppedKeys()) == 0
}

// knowsAllAdmissions reports whether other members, and not only the operator, have confirmed this process's roster.
func (w *Witness) knowsAllAdmissions() bool { return !w.vouched && w.evidence.vettedByOthers }
