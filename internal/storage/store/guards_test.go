package store

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/sources"
)

func TestAFullDiskTakesTheNotesThatPrecedeADelete(t *testing.T) {
	disk := vfs.NewMem()
	reserve := vfs.NewReserve(disk, "reserve")
	if err := reserve.Fill(1 << 20); err != nil {
		t.Fatal(err)
	}
	s := mustOpen(t, reserve.Backing(disk, func(name string) (int64, bool) { return 0, TakesDeletes(name) }))
	disk.SetCapacity(disk.Used())
	var err error
	for i := 0; err == nil && i < math.MaxInt16; i++ { // the log has some room of its own
		_, err = s.Apply([]Op{SettingOp(fmt.Sprint(i), property.Access{})})
	}
	if !vfs.NoRoom(err) {
		t.Fatalf("another note got %v", err)
	}
	guard := GuardOp("log", func(g sources.Guard) sources.Guard { return g })
	for i, note := range []Op{guard, SurveyOp(1), DeleterOp("log")} {
		if _, err := s.Apply([]Op{note}); err != nil {
			t.Errorf("note %d: %v", i, err)
		}
	}
}

func TestTheHiddenIDsOfAPurgeOutlastAReleaseThatDropsTheirField(t *testing.T) {
	disk := vfs.NewMem()
	saved := catalogue{past: past{purged: appendGone(nil, 7, property.Own, strings.Repeat("h", 8))}, senders: senders{"boat": {seq: 3}}}
	if err := saved.save(disk); err != nil {
		t.Fatal(err)
	}
	file, err := vfs.ReadFile(disk, catalogueName)
	if err != nil {
		t.Fatal(err)
	}
	body, err := vfs.Unwrap(catalogueName, file, catalogueFormat)
	if err != nil {
		t.Fatal(err)
	}
	before, after, found := bytes.Cut(body, wire.AppendBlob(nil, tagPurged, saved.past.purged))
	read, err := decodeCatalogue(append(before, after...))
	if !found || err != nil || !bytes.Equal(read.past.purged, saved.past.purged) || len(read.senders) != 1 {
		t.Errorf("the field was found: %v; read %+v: %v", found, read, err)
	}
}
