package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/storage/store"
)

// settle does the store's maintenance on so many goroutines, until none is left.
func settle(s *store.Store, workers int) {
	began := time.Now()
	var group sync.WaitGroup
	var busy atomic.Int64
	for range workers {
		group.Go(func() {
			for {
				busy.Add(1)
				before := s.Stats().Merges
				more, err := s.Maintain()
				if stats := s.Stats(); err != nil || more && stats.Merges > before {
					fmt.Println(time.Since(began).Round(time.Second), stats.Merges, "merges of", stats.MergedRecords, "records;", err)
				}
				if busy.Add(-1) == 0 && !more || err != nil {
					return
				}
				if !more {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	group.Wait()
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u) // fails only for bad arguments
	fmt.Println("settled in", time.Since(began).Round(time.Second), "and", u.Utime.Sec+u.Stime.Sec, "CPU s")
}
