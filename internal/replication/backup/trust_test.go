package backup

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

// growLarge writes a segment of which its name covers only the end.
func (a archive) growLarge() {
	var ops []store.Op
	for i := range 400 {
		noise := make([]byte, 1500)
		_, _ = rand.Read(noise)
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d-%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","n":"%x"}}`, a.Seq(), i, noise))
		must(a.t, err)
		ops = append(ops, store.Op{Record: r})
	}
	_, err := a.Apply(ops)
	must(a.t, err)
}

// badMemory is a disk whose mapped segments each have a wrong bit.
type badMemory struct{ vfs.FS }

type badMapping struct {
	vfs.Mapping
	content []byte
}

func (m badMapping) Bytes() []byte { return m.content }

func (b badMemory) Map(name string) (vfs.Mapping, error) {
	m, err := b.FS.Map(name)
	if err != nil {
		return nil, err
	}
	content := slices.Clone(m.Bytes())
	content[len(content)-150_000] ^= 1
	return badMapping{m, content}, nil
}

func TestAWrongPageInMemoryCostsAVaultNoBackup(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	a.growLarge()
	a.addTo(disk, Options{})
	a.Data = badMemory{a.Data}
	_, _ = Vault{Folder{disk}}.Add(t.Context(), a.Source, Options{Keep: 1})
	a.wantRecords(disk, "", 400)
}

func TestABackupSharesNoDamagedFileOfAVault(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	a.growLarge()
	a.addTo(disk, Options{})
	must(t, disk.FlipBit(segmentsIn(disk)[0], 100))
	if added := a.addTo(disk, Options{Keep: 1}); added.Mended != 1 {
		t.Errorf("%+v", added)
	}
	a.wantRecords(disk, "", 400)
}

func TestVerifyNamesEachBrokenBackupOfAVault(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	a.growLarge()
	first, segment := a.addTo(disk, Options{}).Name, segmentsIn(disk)[0]
	a = newArchive(t, "a")
	a.grow()
	second := a.addTo(disk, Options{Verify: true}).Name
	must(t, disk.FlipBit(segment, 100))
	added, err := Vault{Folder{disk}}.Add(t.Context(), a.Source, Options{Verify: true})
	if text := fmt.Sprint(err); added.Name == "" || !strings.Contains(text, first) || strings.Contains(text, second) {
		t.Errorf("%+v: %v", added, err)
	}
}

func TestAStaleBackupPushesNoLaterOneOutOfAVault(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	a.grow()
	stale := a
	stale.Data, stale.Word.Stale = a.Data.(*vfs.Mem).Clone(), true
	a.grow()
	a.addTo(disk, Options{})
	for range 2 {
		a.wantRecords(disk, stale.addTo(disk, Options{Keep: 1}).Name, 100)
		a.wantRecords(disk, "", 200)
	}
	stale.Word.Stale = false // as after accept-loss
	stale.addTo(disk, Options{Keep: 1})
	a.wantRecords(disk, "", 100)
}

func TestALockFromAnotherContainerKeepsAVault(t *testing.T) {
	a := newArchive(t, "a")
	a.grow()
	host, _ := os.Hostname()
	for _, space := range []string{"another", "", processSpace()} {
		disk := vfs.NewMem()
		lock, _ := json.Marshal(holder{host, math.MaxInt32, time.Now(), space})
		must(t, vfs.WriteFile(disk, locksDir+"/other", lock))
		if _, err := (Vault{Folder{disk}}).Add(t.Context(), a.Source, Options{}); (err == nil) != (space != "" && space == processSpace()) {
			t.Errorf("beside a lock from %q: %v", space, err)
		}
	}
}

func TestACommandThatHasLostItsLockRemovesNothingFromAVault(t *testing.T) {
	for _, during := range []string{poolDir, backupsDir} {
		a, disk := newArchive(t, "a"), vfs.NewMem()
		a.grow()
		first := a.addTo(disk, Options{}).Name
		a.grow()
		unlocking := creating{disk, func(name string) {
			if locks, _ := disk.List(locksDir); strings.HasPrefix(name, during) && len(locks) > 0 {
				must(t, disk.Remove(locksDir+"/"+locks[0]))
			}
		}}
		added, _ := Vault{Folder{unlocking}}.Add(t.Context(), a.Source, Options{Keep: 1})
		if left, _ := (Vault{Folder{disk}}).Backups(t.Context(), "a"); added.Name != "" || !slices.Equal(left, []string{first}) {
			t.Errorf("it added %q, and left %v", added.Name, left)
		}
	}
}

// creating is a disk that calls a function before a file is made.
type creating struct {
	vfs.FS
	before func(name string)
}

func (c creating) Create(name string) (vfs.File, error) {
	c.before(name)
	return c.FS.Create(name)
}
