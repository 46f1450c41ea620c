// Command pause measures how late searches are around a pause of a tenth of a cluster's nodes.
//
//	go -C experiments run ./pause -dir ../net -rate 300 -pause 20s
//
// The cluster must be loaded and run on this machine. Searches are of the standard mix, with min_coverage 0.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/testbed"
)

const (
	limit  = 850 * time.Millisecond
	margin = 3 * time.Second // of load before and after the pause
)

var (
	dir   = flag.String("dir", "net", "the cluster's folder")
	rate  = flag.Float64("rate", 300, "searches a second")
	pause = flag.Duration("pause", 20*time.Second, "how long the nodes are paused")
	seed  = flag.Uint64("seed", 1, "of the searches")
)

// group is the replies to one kind of search.
type group struct {
	times         []time.Duration
	asks, records int64
}

func main() {
	flag.Parse()
	cluster := must(testbed.Open(*dir))
	corpus, _, err := cluster.Corpus()
	searches := must(mix.New(must(corpus, err), "standard", *seed))
	paused := make([]int, len(cluster.Nodes)/10)
	for i := range paused {
		paused[i] = must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(*dir, cluster.Nodes[i].Dir, "pid")))))))
	}
	signal := func(s syscall.Signal) {
		for _, pid := range paused {
			must(0, syscall.Kill(pid, s))
		}
	}
	began := time.Now()
	stop, resume := began.Add(margin), began.Add(margin+*pause)
	time.AfterFunc(margin, func() { signal(syscall.SIGSTOP) })
	time.AfterFunc(margin+*pause, func() { signal(syscall.SIGCONT) })

	client := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}
	random := rand.New(rand.NewPCG(*seed, 0))
	groups := map[string]*group{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for due := began; due.Before(resume.Add(margin)); due = due.Add(time.Duration(random.ExpFloat64() / *rate * float64(time.Second))) {
		time.Sleep(time.Until(due))
		node, body := random.IntN(len(cluster.Nodes)), searches.Query(random.Uint64()).AppendJSON(nil, `,"min_coverage":0`)
		all.Go(func() {
			sent := time.Now()
			response, err := client.Post(cluster.Nodes[node].URL+"/search", "application/json", bytes.NewReader(body))
			if err != nil {
				log.Print(err) // ending here would leave the nodes paused
				return
			}
			defer response.Body.Close()
			reply, _ := io.ReadAll(response.Body) // one that is cut short counts as empty
			done, name := time.Now(), "to a running node"
			switch {
			case node < len(paused) && sent.Before(resume) && done.After(stop):
				name, sent = "held by the pause, timed from its end", resume
			case node < len(paused) && sent.After(resume):
				name = "to a node that has woken"
			case sent.After(resume):
				name = "to another after that"
			}
			mu.Lock()
			defer mu.Unlock()
			if groups[name] == nil {
				groups[name] = new(group)
			}
			g := groups[name]
			g.times = append(g.times, done.Sub(sent))
			g.asks += gjson.GetBytes(reply, "coverage.asked").Int()
			g.records += gjson.GetBytes(reply, "numberReturned").Int()
		})
	}
	all.Wait()
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		g := groups[name]
		slices.Sort(g.times)
		onTime, _ := slices.BinarySearch(g.times, limit)
		fmt.Printf("%-38s %5d searches, %4d late, p50 %4d ms, max %4d ms, %5d asks, %5d records\n", name, len(g.times),
			len(g.times)-onTime, g.times[len(g.times)/2].Milliseconds(), slices.Max(g.times).Milliseconds(), g.asks, g.records)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
