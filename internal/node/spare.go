package node

import (
	"tidewater/internal/base/cpu"
	"tidewater/internal/base/memory"
	"tidewater/internal/storage/store"
)

// spareMerges returns how a store may use idle cores. One core is for the first long merge, and one is left free.
func spareMerges() store.Spare {
	const (
		most      = 5
		bytesEach = 2 << 30 // a merge takes a few hundred megabytes, and searches need the rest

		widestCut, bytesPerInput = 64, 256 << 20
	)
	return store.Spare{
		Merges: max(min(cpu.Cores-2, int(memory.Usable()/bytesEach), most), 0), GiveWay: cpu.GiveWay,
		CutSegments: min(int(memory.Usable()/bytesPerInput), widestCut), Memory: memory.Usable() / 4,
	}
}
