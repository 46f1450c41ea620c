//go:build linux

// Command sync compares ways to make small appends durable: a file that grows with
// each append, one whose space is reserved by fallocate, and commitlog's zeroed room.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
)

var (
	dir     = flag.String("dir", os.TempDir(), "a folder on the disk to measure")
	writers = flag.Int("writers", 200, "logs written at once")
	appends = flag.Int("appends", 100, "appends of 600 bytes to each")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func plain(reserve bool) func(dir, name string) func([]byte) error {
	return func(dir, name string) func([]byte) error {
		f, err := os.Create(dir + "/" + name)
		check(err)
		if reserve {
			check(syscall.Fallocate(int(f.Fd()), 0, 0, 1<<20))
		}
		return func(p []byte) error {
			_, err := f.Write(p)
			check(err)
			return syscall.Fdatasync(int(f.Fd()))
		}
	}
}

func zeroed(dir, name string) func([]byte) error {
	w, err := commitlog.Create(vfs.OS(dir), name)
	check(err)
	return w.Append
}

func cpu() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measure(name string, open func(dir, name string) func([]byte) error) {
	scratch, err := os.MkdirTemp(*dir, "sync")
	check(err)
	defer os.RemoveAll(scratch)
	logs := make([]func([]byte) error, *writers)
	for i := range logs {
		logs[i] = open(scratch, fmt.Sprint(i))
	}
	waits := make([]time.Duration, *writers**appends)
	began, before := time.Now(), cpu()
	var group sync.WaitGroup
	for i, appendTo := range logs {
		group.Go(func() {
			for j := range *appends {
				start := time.Now()
				check(appendTo(slices.Repeat([]byte{1}, 600)))
				waits[i**appends+j] = time.Since(start)
			}
		})
	}
	group.Wait()
	slices.Sort(waits)
	n := len(waits)
	fmt.Printf("%-9s %6.0f appends/s  p50 %v  p99 %v  CPU %v each\n", name, float64(n)/time.Since(began).Seconds(),
		waits[n/2].Round(time.Microsecond), waits[n*99/100].Round(time.Microsecond), ((cpu() - before) / time.Duration(n)).Round(time.Microsecond))
}

func main() {
	flag.Parse()
	for range 3 {
		measure("growing", plain(false))
		measure("fallocate", plain(true))
		measure("zeroed", zeroed)
	}
}
