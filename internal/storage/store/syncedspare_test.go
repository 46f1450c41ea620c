package store

import (
	"bytes"
	"path"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
)

func TestThePowerCannotTakeAnAcknowledgedWriteFromTheSpareOfTheLog(t *testing.T) {
	disk := vfs.NewMem()
	r, err := record.Parse([]byte(`{"type":"Feature","id":"acknowledged","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`))
	if err == nil {
		_, err = mustOpen(t, disk).Apply([]Op{{Record: r}})
	}
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(20) {
		crashed, found := disk.Crash(seed), false
		for _, name := range crashed.Names() {
			found = found || path.Ext(name) == logSuffix && bytes.Contains(readSpare(crashed, name), []byte(r.ID))
		}
		if !found {
			t.Fatalf("with the seed %d, no spare has it", seed)
		}
	}
}
