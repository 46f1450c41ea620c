package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/index"
	"tidewater/internal/testing/tidebench/mix"
)

var (
	warm    = flag.Int("warm", 30_000, "asks before those that are timed")
	evict   = flag.Bool("evict", true, "first drop these files from the kernel's cache")
	blocks  = flag.Int("blocks", 1, "how many times to time so many asks")
	offered = flag.Int("offered", 0, "asks to offer afterwards, each with a deadline")
	rate    = flag.Float64("rate", 250, "of those, a second")
	meeting = flag.String("meet", "", "an empty folder, shared with one other process that runs beside this one on the same files")
	workers = flag.Int("workers", 8, "for the warming")
)

func init() { commands["run"] = run }

// cost is what some asks have taken: CPU, that in the kernel and wall time in µs, pages from the disk, and the cache's reads and waits.
type cost struct{ asks, cpu, kernel, wall, pages, reads, rounds float64 }

func costSoFar() cost {
	var u unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &u))
	reads, rounds, pages := cacheCounts()
	if !*model {
		pages = float64(u.Inblock) / 8
	}
	return cost{0, float64(u.Utime.Nano()+u.Stime.Nano()) / 1e3, float64(u.Stime.Nano()) / 1e3, float64(time.Since(began)) / 1e3, pages, reads, rounds}
}

var began = time.Now()

func (c cost) plus(from, to cost) cost {
	return cost{c.asks + 1, c.cpu + to.cpu - from.cpu, c.kernel + to.kernel - from.kernel, c.wall + to.wall - from.wall,
		c.pages + to.pages - from.pages, c.reads + to.reads - from.reads, c.rounds + to.rounds - from.rounds}
}

// run is a real process that asks real files. It is meant for a memory cgroup.
func run(c *corpus.Corpus) {
	for _, name := range segmentNames() {
		if fd := must(unix.Open(name, unix.O_RDONLY, 0)); *evict && !*model {
			must(0, unix.Fsync(fd))
			must(0, unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED))
		}
	}
	segments, m := openSegments(), must(mix.New(c, *recipe, *seed))
	plans := slices.Clone(load[[]planned](*recipe + ".plan")[:*warm+*blocks**asks+*offered])
	if startCache(context.Background()); *shelves > 0 {
		head = newHead(segments)
	}
	var next atomic.Int64
	var warmers sync.WaitGroup
	for range *workers {
		warmers.Go(func() {
			var r index.Result
			for n := next.Add(1) - 1; n < int64(*warm); n = next.Add(1) - 1 {
				a := plans[n].ready(m, segments)
				if must(a.run(&r, nil)); n == 100 {
					preload()
				}
			}
		})
	}
	warmers.Wait()
	for plans = plans[*warm:]; len(plans) > *offered; plans = plans[*asks:] {
		meet(len(plans))
		timeEach(plans[:*asks], m, segments)
	}
	if *offered > 0 {
		meet(0)
		offer(plans, m, segments)
	}
}

// meet waits for the other process of a comparison, so that both meet the same noise.
func meet(step int) {
	if *meeting == "" {
		return
	}
	prefix := filepath.Join(*meeting, fmt.Sprint(step, "-"))
	must(0, os.WriteFile(fmt.Sprint(prefix, os.Getpid()), nil, 0o600))
	for len(must(filepath.Glob(prefix+"*"))) < 2 {
		time.Sleep(100 * time.Millisecond)
	}
}

// timeEach runs one ask at a time.
func timeEach(plans []planned, m *mix.Mix, segments []*index.Segment) {
	var r index.Result
	if head != nil {
		head.counts = counts{}
		defer func() { head.print(float64(len(plans))) }()
	}
	byKind, rounds, digest := map[string]cost{}, map[string][]float64{}, int64(0)
	for _, p := range plans {
		a := p.ready(m, segments)
		blaming = strings.ReplaceAll(a.kind, " ", "-")
		before := costSoFar()
		digest = digest*31 + must(a.run(&r, func() bool { return false }))
		after := costSoFar()
		for _, kind := range []string{"ALL", blaming} {
			byKind[kind], rounds[kind] = byKind[kind].plus(before, after), append(rounds[kind], after.rounds-before.rounds)
		}
	}
	s := byKind["ALL"]
	fmt.Printf("digest %x: CPU %.0f µs (kernel %.0f), wall %.0f µs, %.1f pages, %.1f reads, %.1f rounds%s | CPU/pages/reads/rounds/their p99", uint32(digest),
		s.cpu/s.asks, s.kernel/s.asks, s.wall/s.asks, s.pages/s.asks, s.reads/s.asks, s.rounds/s.asks, cacheSize())
	for _, kind := range slices.Sorted(maps.Keys(byKind))[1:] {
		s := byKind[kind]
		slices.Sort(rounds[kind])
		fmt.Printf(" %s(%.0f) %.0f/%.1f/%.1f/%.1f/%.0f", kind, s.asks, s.cpu/s.asks, s.pages/s.asks, s.reads/s.asks, s.rounds/s.asks, rounds[kind][int(s.asks*0.99)])
	}
	fmt.Println()
	printBlame(s.asks)
}

// offer runs each ask in a goroutine at its time, up to 64 at once, and stops it at its deadline.
func offer(plans []planned, m *mix.Mix, segments []*index.Segment) {
	ready := make([]ask, len(plans))
	for n, p := range plans {
		ready[n] = p.ready(m, segments)
	}
	fmt.Println("offering")
	time.Sleep(time.Second) // for a script to cap the disk
	var all sync.WaitGroup
	var digest atomic.Int64
	before := costSoFar()
	start, slots, took := time.Now(), make(chan struct{}, 64), make([]time.Duration, len(plans))
	for n, a := range ready {
		due := start.Add(time.Duration(float64(n) / *rate * 1e9))
		time.Sleep(time.Until(due))
		all.Go(func() {
			slots <- struct{}{}
			if late := func() bool { return time.Since(due) >= deadline }; !late() {
				answer, _ := a.run(new(index.Result), late) // one that is stopped counts by its time
				digest.Add(answer)
			}
			took[n] = time.Since(due)
			<-slots
		})
	}
	all.Wait()
	s, n := cost{}.plus(before, costSoFar()), float64(len(plans))
	fmt.Printf("digest %x: CPU %.0f µs (kernel %.0f), %.1f pages, %.1f reads, %.1f rounds%s; ", uint32(digest.Load()), s.cpu/n, s.kernel/n, s.pages/n, s.reads/n, s.rounds/n, cacheSize())
	fmt.Printf("%.0f asks/s: %s\n", *rate, lateness(slices.Clone(took)))
	for part := range slices.Chunk(took, int(*rate*15)) {
		fmt.Println("  in the next 15 s:", lateness(part))
	}
}

const deadline = 750 * time.Millisecond

// lateness sorts some times, and describes them.
func lateness(took []time.Duration) string {
	slices.Sort(took)
	good, _ := slices.BinarySearch(took, deadline)
	ms := func(percent int) float64 { return took[(len(took)-1)*percent/100].Seconds() * 1e3 }
	return fmt.Sprintf("%.2f%% within 750 ms, p50 %.1f, p99 %.0f, slowest %.0f ms", 100*float64(good)/float64(len(took)), ms(50), ms(99), ms(100))
}
