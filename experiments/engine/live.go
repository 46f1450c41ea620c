package main

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/tidebench/mix"
)

// writeLive applies the mix's writes, with their flushes and merges. Eight requests
// share a commit, as they do on a busy node. Its CPU time includes making the records.
func writeLive(stores []*store.Store, c *corpus.Corpus) error {
	const requestsPerCommit = 8
	m, err := mix.New(c, *name, *seed)
	if err != nil {
		return err
	}
	var made corpus.Record
	var line []byte
	writer, waiting, requests := m.Writer(0, 1), make([][]store.Op, len(stores)), make([]int, len(stores))
	start := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	for written := 0; written < *live && err == nil; {
		w := writer.Next(corpus.Present*1e6 + int64(written)*20)
		archive := w.Versions[0].Archive
		for _, v := range w.Versions {
			op := store.Op{Kind: store.Delete, ID: c.Members[archive].ID(v.Index), MayBeAbsent: true}
			if !w.Delete {
				c.Fill(&made, v)
				line = c.AppendJSON(line[:0], &made)
				op.Kind = store.Upsert
				if op.Record, err = record.Parse(line); err != nil {
					return err
				}
			}
			waiting[archive], written = append(waiting[archive], op), written+1
		}
		if requests[archive]++; requests[archive]%requestsPerCommit == 0 {
			_, err = stores[archive].Apply(waiting[archive])
			waiting[archive], err = nil, errors.Join(err, maintain(stores[archive]))
		}
	}
	fmt.Printf("%.1f µs of CPU a live record\n", (cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-start).Seconds()*1e6/float64(*live))
	return err
}

func maintain(s *store.Store) (err error) {
	for more := true; more && err == nil; {
		more, err = s.Maintain()
	}
	return err
}
