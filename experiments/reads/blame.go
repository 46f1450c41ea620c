package main

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
)

var model = flag.Bool("model", false, "with -frames and GOMAXPROCS=1: take the kernel's cache for the disk, and say where reads are waited for")

// modelled is a file whose reads are counted as the disk's, and cost little.
type modelled struct {
	vfs.DiskMapping
	file *os.File
}

func through(m vfs.Mapping, path string) vfs.Mapping {
	if *model {
		return modelled{m.(vfs.DiskMapping), must(os.Open(path))}
	}
	if *meeting != "" && *evict {
		return unshared{m.(vfs.DiskMapping)}
	}
	return m
}

// unshared is a file that gains nothing from the pages that the other process has had the kernel read.
type unshared struct{ vfs.DiskMapping }

func (m unshared) Resident(at, n uint64) []byte {
	m.DiskMapping.Resident(at, n) // for its cost
	return nil
}

func (m modelled) Descriptor() (int, bool) { return int(m.file.Fd()), false }

type share struct{ reads, rounds float64 }

var (
	blaming    string // the kind of the ask that is being timed
	blamed     = map[string]share{}
	lastMisses uint64
)

// Resident is called by the asker, once for each read.
func (modelled) Resident(_, _ uint64) []byte {
	if blaming == "" {
		return nil
	}
	var callers [24]uintptr
	place := []string{blaming}
	for frames, more := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])]), true; more && len(place) < 5; {
		var f runtime.Frame
		if f, more = frames.Next(); strings.Contains(f.Function, "/index.") && !strings.Contains(f.Function, "(*pages)") {
			place = append(place, f.Function[strings.LastIndex(f.Function, ".")+1:])
		}
	}
	key := strings.Join(place, " ")
	s := blamed[key]
	if misses := pagecache.Shared().Stats().Misses; misses != lastMisses {
		lastMisses, s.rounds = misses, s.rounds+1
	}
	blamed[key] = share{s.reads + 1, s.rounds}
	return nil
}

func printBlame(asks float64) {
	keys := slices.SortedFunc(maps.Keys(blamed), func(a, b string) int {
		return cmp.Compare(blamed[b].reads+blamed[b].rounds, blamed[a].reads+blamed[a].rounds)
	})
	for _, key := range keys[:min(len(keys), 28)] {
		fmt.Printf("%6.2f reads %6.2f rounds  %s\n", blamed[key].reads/asks, blamed[key].rounds/asks, key)
	}
}
