package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/testing/tidebench/gauge"
	"tidewater/internal/testing/tidebench/hosts"
	"tidewater/internal/testing/tidebench/load"
	"tidewater/internal/testing/tidebench/sorted"
	"tidewater/internal/testing/tidebench/testbed"
)

// load ends when every archive is ready or can get no further, or at its limit.
func (m *machine) load(ctx context.Context, step string) error {
	began, err := m.begin(ctx, step, m.planLoad)
	if err != nil {
		return err
	}
	at := meeting{deadline: began.At.Add(m.LoadLimit), decide: func(ended *mark, all []seen) error {
		for _, archive := range began.Loading {
			if !slices.ContainsFunc(all, func(s seen) bool { return slices.Contains(s.Whole, archive) }) {
				ended.Unloaded = append(ended.Unloaded, archive)
			}
		}
		ended.Text = m.loadTable(ctx, began, ended, all)
		return nil
	}}
	_, err = m.end(ctx, step, at, func(ctx context.Context, ready func(bool)) error { return m.fill(ctx, began.Loading, ready) })
	if err != nil {
		return err
	}
	m.loader.Store(nil)
	debug.FreeOSMemory() // for the page cache
	return m.noteLoaded()
}

// noteLoaded tells the oracle when the load ended, and which archives may lack records: those that it left, and any that
// were emptied between then and the first trial.
func (m *machine) noteLoaded() error {
	ended := m.marks.latest("load", ends)
	unloaded := ended.Unloaded
	if trials := m.trials(begins); trials != nil {
		unloaded = slices.Compact(slices.Sorted(slices.Values(slices.Concat(unloaded, trials[0].Emptied))))
	}
	return m.cluster().SetLoaded(m.Alliance.Corpus, testbed.Load{Loaded: ended.At, Unloaded: unloaded})
}

// emptied returns the archives that have begun again with no records, on machines that have taken part in no load.
func emptied(nodes []testbed.Node, list []hosts.Host, all []seen, lost []string) (archives []int) {
	isNew := map[string]bool{}
	for i, h := range list {
		isNew[h.Name] = !all[i].Filled && !slices.Contains(lost, h.Name)
	}
	for archive, n := range nodes {
		if isNew[n.Host()] && n.MirrorURL == "" {
			archives = append(archives, archive)
		}
	}
	return archives
}

// planLoad chooses the archives. A further try has those that the last left unloaded, and those that had anything on a machine
// which is lost, or is new and empty.
func (m *machine) planLoad(began *mark, all []seen) error {
	if m.trials(begins) != nil {
		return errors.New("a load would undo the writes of the trials")
	}
	last, suspect := m.marks.latest("load", ends), slices.Clone(began.Lost)
	for i, h := range m.Hosts {
		if !all[i].Filled {
			suspect = append(suspect, h.Name)
		}
	}
	isSuspect := func(n testbed.Node) bool { return slices.Contains(suspect, n.Host()) }
	for archive, n := range m.cluster().Nodes {
		if last == nil || slices.Contains(last.Unloaded, archive) || isSuspect(n) && n.MirrorURL == "" || slices.ContainsFunc(n.Shelves, isSuspect) {
			began.Loading = append(began.Loading, archive)
		}
	}
	return nil
}

// fill loads this machine's share of some archives. Until the step ends it then builds its part of any shelf that is lost.
func (m *machine) fill(ctx context.Context, archives []int, ready func(bool)) error {
	m.update(func(own *report) { own.Filled, own.Records, own.Built, own.Whole = true, 0, time.Time{}, nil })
	p := m.processes.Load()
	if len(p.dirs) == 0 {
		return nil
	}
	c, _, err := p.cluster.Corpus()
	if err != nil {
		return err
	}
	m.revive(ctx)
	if all, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil { // builders make much garbage
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(all/5*2))))
	}
	options := load.Defaults()
	dealt := m.layout()
	options.Skips = func(archive int) bool { return !slices.Contains(archives, archive) }
	options.Host, options.Peers, options.Reserves, options.Disks = m.Host, m, dealt.Loads[m.Host].Reserves, dealt.Disks
	options.Progress = func(records int) { m.update(func(own *report) { own.Records += int64(records) }) }
	loader, err := load.New(ctx, p.cluster, c, options)
	if err != nil {
		return err
	}
	m.loader.Store(loader)
	built := make(chan struct{})
	go func() {
		m.note(loader.Fill(ctx))
		m.update(func(own *report) { own.Built = time.Now() })
		close(built)
		for debug.FreeOSMemory(); clock.Sleep(ctx, m.beat()); {
			m.note(loader.BuildPieces(ctx))
		}
	}()
	go func() {
		for clock.Sleep(ctx, m.beat()) {
			loader.PassOn(ctx)
		}
	}()
	for building := true; clock.Sleep(ctx, m.beat()); {
		select {
		case <-built:
			building = false
		default:
		}
		m.revive(ctx)
		ready(m.noteStates(loader.States(ctx), building))
	}
	return nil
}

// noteStates reports how far this machine's archives are, and whether it is ready.
func (m *machine) noteStates(states []load.State, building bool) (ready bool) {
	var whole, unready []int
	var waiting load.State
	for _, s := range states {
		if m.noteHead(s); s.Whole {
			whole = append(whole, s.Archive)
		}
		if s.Awaits != "" {
			unready = append(unready, s.Archive)
		}
		if waiting.Awaits == "" {
			waiting = s
		}
	}
	disk, free := diskUseOf(m.processes.Load().dirs...), int64(math.MaxInt64)
	for _, dir := range m.dirs() {
		free = min(free, vfs.OS(dir).Room())
	}
	m.update(func(own *report) {
		own.Whole, own.Disk, own.PeakBytes, own.Free = whole, disk, max(own.PeakBytes, disk.all()), min(cmp.Or(own.Free, free), free)
		if own.Waiting = unready; building {
			own.Doing = "building"
		} else if waiting.Awaits != "" {
			own.Doing, own.Awaited = "awaiting "+waiting.Awaits, fmt.Sprintf("%s, which awaited %s", m.cluster().Nodes[waiting.Archive].Archive, waiting.Awaits)
		}
	})
	return !building && waiting.Awaits == ""
}

// Hand implements load.Peers.
func (m *machine) Hand(ctx context.Context, host string, archive, slice, piece int) (sorted.Hand, error) {
	return m.get(ctx, m.Patience, host, fmt.Sprintf("/hand/%d/%d/%d", archive, slice, piece))
}

// Pass implements load.Peers.
func (m *machine) Pass(ctx context.Context, host string, pass load.Pass) (taken bool) {
	return m.exchange(ctx, m.Patience/4, host, "/pass", pass, &taken) == nil && taken
}

func (m *machine) servePass(_ *http.Request, body []byte) ([]byte, error) {
	var pass load.Pass
	if err := json.Unmarshal(body, &pass); err != nil {
		return nil, err
	}
	loader := m.loader.Load()
	return json.Marshal(loader != nil && loader.Take(pass))
}

func (m *machine) serveHand(r *http.Request, _ []byte) ([]byte, error) {
	var archive, slice, piece int
	if _, err := fmt.Sscanf(r.URL.Path, "/hand/%d/%d/%d", &archive, &slice, &piece); err != nil {
		return nil, err
	}
	for {
		if loader := m.loader.Load(); loader != nil {
			return loader.Hand(archive, slice, piece)
		}
		if !clock.Sleep(r.Context(), time.Second/10) { // another machine may begin a little sooner
			return nil, r.Context().Err()
		}
	}
}

func (m *machine) loadTable(ctx context.Context, began, ended *mark, all []seen) string {
	t, loads, records := m.timesOf(began, ended, all), m.layout().Loads, float64(m.Alliance.Corpus.Records)
	var speed, cores, work float64
	var disk diskUse
	var peaks, foreseen int64
	var fullest *server
	for i, s := range t.servers {
		speed, cores, foreseen, peaks = speed+loads[s.Name].Speed, cores+float64(s.Cores), foreseen+loads[s.Name].Bytes, peaks+s.PeakBytes
		work += loads[s.Name].Work
		disk = diskUse{disk.Segments + s.Disk.Segments, disk.Tiers + s.Disk.Tiers, disk.Kept + s.Disk.Kept, disk.Other + s.Disk.Other}
		if fullest == nil || s.PeakBytes > fullest.PeakBytes {
			fullest = &t.servers[i]
		}
	}
	if fullest == nil {
		return t.heading("")
	}
	used := t.between(began.At, ended.At)
	var text strings.Builder
	text.WriteString(t.heading(fmt.Sprintf("The limit is %.0f s, were every core to build each of %.0f records once, at its measured speed, and do nothing else", records/speed, records)))
	text.WriteString(t.phases(phase{"its share built", func(s *server) time.Time { return s.Built }}, phase{"its archives ready", t.ready}))
	fmt.Fprintf(&text, "CPU for a record: %.1f µs in tidebench, %.1f in the cluster's processes, %.1f in all. Evenly dealt, that would take %.0f s\n",
		1e6*used[gauge.Own]/records, 1e6*used[gauge.Served]/records, 1e6*used.Busy()/records, used.Busy()/cores)
	fmt.Fprintf(&text, "GB on disk: %.2f of segments, %.2f of tiers, %.2f of kept layers and %.2f of other files, for %.2f foreseen; %.2f were written\n",
		gb(disk.Segments), gb(disk.Tiers), gb(disk.Kept), gb(disk.Other), gb(foreseen), used[gauge.BytesWritten]/1e9)
	fmt.Fprintf(&text, "The machines' peaks add up to %.2f times that. The highest was %.2f GB on %s, for %.2f foreseen, which left %.1f free\n",
		float64(peaks)/float64(max(disk.all(), 1)), gb(fullest.PeakBytes), fullest.Name, gb(loads[fullest.Name].PeakBytes()), gb(fullest.Free))
	text.WriteString(t.last(func(s *server) string {
		l, mean := loads[s.Name], float64(len(t.servers))
		why := fmt.Sprintf("%.2f times the mean speed, and %.2f times the mean work", l.Speed/speed*mean, l.Work/work*mean)
		if waited := t.ready(s).Sub(s.Built); !s.Built.IsZero() && s.Awaited != "" {
			why += fmt.Sprintf("; built after %.0f s, and then waited %.0f s for %s", s.Built.Sub(began.At).Seconds(), waited.Seconds(), s.Awaited)
		}
		return why
	}))
	text.WriteString(t.byMinute(began.At, ended.At, "", func(int, gauge.Reading) string { return "" }))
	text.WriteString(m.headsTable(all))
	if len(ended.Unloaded) > 0 {
		var size int64
		c, _, _ := m.cluster().Corpus() // the load has read it
		for _, archive := range ended.Unloaded {
			if c != nil {
				size += c.Members[archive].Size
			}
		}
		fmt.Fprintf(&text, "NOT LOADED WHOLE: %s, with %.2f%% of the records\n", some(m.namesOf(ended.Unloaded)), 100*float64(size)/records)
	}
	var waiting []int
	for _, s := range t.servers {
		waiting = append(waiting, s.Waiting...)
	}
	if waiting != nil {
		fmt.Fprintf(&text, "NOT READY: %s", m.states(ctx, waiting))
	}
	return text.String()
}

func gb(bytes int64) float64 { return float64(bytes) / 1e9 }
