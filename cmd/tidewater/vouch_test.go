package main

import (
	"testing"

	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/vfs"
)

func TestVouchWorksOnAFullDisk(t *testing.T) {
	home := vfs.NewMem()
	data := vfs.Sub(home, "data")
	check(t, vfs.NewReserve(data, datadir.ReserveFile).Fill(datadir.ReserveSize(0)))
	check(t, vfs.WriteFile(home, "mark", nil))
	home.SetCapacity(home.Used())
	check(t, vouchFor(home, data))
}
