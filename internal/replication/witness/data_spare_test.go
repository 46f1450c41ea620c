package witness

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/store"
)

func TestOnlyTheLatestSpareStandsInForADamagedStateFile(t *testing.T) {
	for _, latest := range []bool{true, false} {
		net, n := witnessedNet(t, 3)
		n.insist("a", 0, 0)
		earlier, _ := vfs.ReadFile(n.data, spareFile)
		n.open()
		if net.run(3 * time.Second); !latest {
			must(t, vfs.WriteFile(n.data, spareFile, earlier))
		}
		must(t, n.data.FlipBit(StateFile, 200))
		n.open()
		net.run(5 * time.Second)
		if _, err := readState(n.data); n.Status().Writes != latest || err != nil {
			t.Errorf("latest: %v, %+v, %v", latest, n.Status(), err)
		}
	}
}

// badPages is a disk on which some files can be neither read nor changed in place, until others take their names.
type badPages struct {
	vfs.FS
	names map[string]bool
}

type badFile struct{ vfs.File }

func (badFile) Read([]byte) (int, error)           { return 0, syscall.EIO }
func (badFile) ReadAt([]byte, int64) (int, error)  { return 0, syscall.EIO }
func (badFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (b badPages) OpenRead(name string) (vfs.File, error) { return b.Open(name) }

func (b badPages) Open(name string) (vfs.File, error) {
	f, err := b.FS.Open(name)
	if b.names[name] {
		f = badFile{f}
	}
	return f, err
}

func (b badPages) Rename(from, to string) error {
	delete(b.names, to)
	return b.FS.Rename(from, to)
}

func TestAStateFileThatOnlyFailedToReadIsKept(t *testing.T) {
	net, n := witnessedNet(t, 3)
	n.insist("a", 0, 0)
	cfg := n.cfg
	cfg.Data = badPages{n.data, map[string]bool{StateFile: true, spareFile: true}}
	if _, err := Open(cfg, net.now); !errors.Is(err, syscall.EIO) {
		t.Errorf("the start gave %v", err)
	}
	n.open()
	if net.run(5 * time.Second); !n.Status().Writes {
		t.Errorf("%+v", n.Status())
	}
}

func TestAMarkOnABadPageIsWrittenElsewhere(t *testing.T) {
	net, n := witnessedNet(t, 3)
	cfg := n.cfg
	cfg.Home = badPages{n.home, map[string]bool{markFile: true}}
	_, err := Open(cfg, net.now)
	must(t, err)
}

func TestANodeThatReachesWhatItsMirrorHadShownIsNoLongerLost(t *testing.T) {
	net, n := witnessedNet(t, 3)
	n.insist("a", 0, 0)
	must(t, NoteBehind(n.home, n.cfg.Store.Seq()+1))
	n.open()
	if net.run(3 * time.Second); n.Status().Answers {
		t.Fatal("it answers without the write")
	}
	_, err := n.cfg.Store.Apply([]store.Op{{Kind: store.Delete, ID: "a"}}) // as its register would
	must(t, err)
	if net.run(5 * time.Second); !n.Status().Answers {
		t.Errorf("%+v", n.Status())
	}
}
