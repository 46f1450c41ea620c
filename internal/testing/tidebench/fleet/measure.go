package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/gauge"
	"tidewater/internal/testing/tidebench/hosts"
	"tidewater/internal/testing/tidebench/sorted"
)

// measure has every machine build for a third of the time, and work in short spells for the rest. The chair then decides.
func (m *machine) measure(ctx context.Context, step string, decide func(began, ended *mark, all []seen) error) error {
	began, err := m.begin(ctx, step, nil)
	if err != nil {
		return err
	}
	at := meeting{deadline: began.At.Add(m.Measure + 2*m.Patience), decide: func(ended *mark, all []seen) error { return decide(began, ended, all) }}
	_, err = m.end(ctx, step, at, func(context.Context, func(bool)) error {
		disks, err := m.measureDisks()
		if err != nil {
			return err
		}
		stolen := measureStolen(m.Measure * 2 / 3)
		speed, err := measureSpeed(m.Alliance.Corpus.Name, m.Measure/3)
		m.update(func(own *report) {
			own.Measured, own.Disks = own.Measured+1, disks
			own.Speed += (speed - own.Speed) / float64(own.Measured)
			own.Stolen += (stolen - own.Stolen) / float64(own.Measured)
		})
		return err
	})
	return err
}

// measureStolen returns the share of its time that this machine loses while each core wakes thousands of times a second, as it
// does for searches. A core that never sleeps loses far less, and machines that spoil a trial then look sound.
func measureStolen(duration time.Duration) float64 {
	const spell = 200 * time.Microsecond
	var cores sync.WaitGroup
	before, began := gauge.Read(), time.Now()
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			for time.Since(began) < duration {
				for woke := time.Now(); time.Since(woke) < spell; {
					continue
				}
				pause := unix.NsecToTimeval(spell.Nanoseconds())
				_, _ = unix.Select(0, nil, nil, nil, &pause) // time.Sleep takes a millisecond at least; a signal only shortens this
			}
		})
	}
	cores.Wait()
	return gauge.Read().Plus(-1, before).Percent(gauge.Stolen) / 100
}

// measured returns the machines that have ended a measurement, with what it found.
func (m *machine) measured(ended *mark, all []seen) (found []hosts.Host) {
	for i, h := range m.Hosts {
		if s := all[i]; s.At == ended.Name && s.Speed > 0 && !slices.Contains(ended.Lost, h.Name) {
			h.Speed, h.Stolen, h.Disks = s.Speed, s.Stolen, s.Disks
			found = append(found, h)
		}
	}
	return found
}

// unfit is the share of stolen time from which a machine is better replaced.
const unfit = 1.0 / 3

// speeds sums a measurement up, and names the machines that are better replaced.
func (m *machine) speeds(ended *mark, found []hosts.Host) string {
	if len(found) == 0 {
		return "no machine was measured\n"
	}
	var speeds, stolen []float64
	var worst, drivers []string
	for _, h := range hosts.Worst(found) {
		speeds, stolen = append(speeds, 1e6*float64(h.Cores)/h.Speed), append(stolen, 100*h.Stolen)
		if described := fmt.Sprintf("%s %.0f%%", h.Name, 100*h.Stolen); h.Driver {
			drivers = append(drivers, described)
		} else if h.Stolen > unfit && !slices.Contains(ended.Spares, h.Name) {
			worst = append(worst, described)
		}
	}
	slices.Sort(speeds)
	slices.Sort(stolen)
	n := len(found)
	text := fmt.Sprintf("%s: a core built a record in %.1f µs on the fastest of %d machines, %.1f on the median and %.1f on the slowest. "+
		"The median lost %.0f%% of its time, and a tenth over %.0f%%. The drivers lost: %s\n",
		strings.TrimSuffix(ended.Name, ends), speeds[0], n, speeds[n/2], speeds[n-1], stolen[n/2], stolen[n*9/10], some(drivers))
	if worst != nil {
		text += fmt.Sprintf("WORST: %s\n", some(worst))
	}
	return text
}

// spareBytes of each disk are not dealt. They are for logs, and for the writes of trials.
const spareBytes = 400e6

func (m *machine) dirs() []string { return append([]string{m.Dir}, m.SpareDirs...) }

// measureDisks returns the bytes that may be dealt in each folder. Those on one file system share its room.
func (m *machine) measureDisks() (disks []int64, _ error) {
	taken, most := map[any]int64{}, m.Hosts[m.self].Disks
	for i, dir := range m.dirs() {
		var stat syscall.Stat_t
		if err := errors.Join(os.MkdirAll(dir, 0o750), syscall.Stat(dir, &stat)); err != nil {
			return nil, err
		}
		room := max(vfs.OS(dir).Room()-spareBytes-taken[stat.Dev], 0)
		if i < len(most) {
			room = min(room, most[i])
		}
		disks, taken[stat.Dev] = append(disks, room), taken[stat.Dev]+room
	}
	return disks, nil
}

// measureSpeed returns how many records all cores make into small segments in a second. They are the same on every machine.
func measureSpeed(name string, duration time.Duration) (float64, error) {
	records := max(int(20_000*duration.Seconds()), 1000) // as many as time allows, since larger segments cost less a record
	c, err := corpus.New(corpus.Spec{Name: name, Seed: 1, Archives: 1, Records: int64(records)})
	if err != nil {
		return 0, err
	}
	piece := make([]uint32, records)
	for i := range piece {
		piece[i] = uint32(i)
	}
	var builders errgroup.Group
	var speed atomic.Int64
	began := time.Now()
	for range runtime.GOMAXPROCS(0) {
		builders.Go(func() (err error) {
			built := 0
			for ; err == nil && (built == 0 || time.Since(began) < duration); built += records {
				err = sorted.Share{Corpus: c}.WritePiece(io.Discard, piece)
			}
			speed.Add(int64(float64(built) / time.Since(began).Seconds()))
			return err
		})
	}
	err = builders.Wait()
	return float64(speed.Load()), err
}
