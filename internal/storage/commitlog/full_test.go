package commitlog

import (
	"testing"

	"tidewater/internal/base/vfs"
)

func TestZerosTakeNoneOfTheReserveThatFramesCouldUse(t *testing.T) {
	const size, leave = 900 << 10, 250 << 10
	disk := vfs.NewMem()
	reserve := vfs.NewReserve(disk, "reserve")
	w, err := Create(reserve.Backing(disk, func(string) (int64, bool) { return leave, true }), "log")
	if err != nil || reserve.Fill(size) != nil {
		t.Fatal(err)
	}
	disk.SetCapacity(disk.Used())
	taken, read := 0, 0
	for w.Append([]byte("a delete")) == nil {
		taken++
	}
	content, err := vfs.ReadFile(disk, "log")
	if err == nil {
		_, err = Read(content, func([]byte) error { read++; return nil })
	}
	if taken < (size-leave)/sectorSize+minRoom/sectorSize || read != taken || err != nil {
		t.Errorf("the log took %d frames, and has %d: %v", taken, read, err)
	}
}
