package fleet

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"text/tabwriter"
	"time"

	"tidewater/internal/testing/tidebench/gauge"
	"tidewater/internal/testing/tidebench/hosts"
)

// listed is how many machines a report names for one reason.
const listed = 5

// times makes the tables of where one step's time went.
type times struct {
	began, ended *mark
	servers      []server // that are not lost
}

type server struct {
	Name  string
	Cores int
	seen
}

func (m *machine) timesOf(began, ended *mark, all []seen) *times {
	return timesOf(m.Hosts, began, ended, all, m.marks.spares()...)
}

func timesOf(list []hosts.Host, began, ended *mark, all []seen, spares ...string) *times {
	t := &times{began: began, ended: ended}
	for i, h := range list {
		if !h.Driver && len(all[i].history) > 0 && !slices.Contains(ended.Lost, h.Name) && !slices.Contains(spares, h.Name) {
			t.servers = append(t.servers, server{h.Name, h.Cores, all[i]})
		}
	}
	return t
}

// reading returns a machine's counters at some time, on a line between its two nearest reports.
func (s *seen) reading(at time.Time) gauge.Reading {
	h := s.history
	next := sort.Search(len(h), func(i int) bool { return h[i].At.After(at) })
	if next == 0 || next == len(h) {
		return h[max(next-1, 0)].Reading
	}
	a, b := h[next-1], h[next]
	return a.Plus(float64(at.Sub(a.At))/float64(b.At.Sub(a.At)), b.Plus(-1, a.Reading))
}

// between returns what the counters gained. One that began again, with its machine, gains nothing.
func (s *seen) between(from, to time.Time) gauge.Reading {
	gain := s.reading(to).Plus(-1, s.reading(from))
	for i := range gain {
		gain[i] = max(gain[i], 0)
	}
	return gain
}

func (t *times) between(from, to time.Time) (sum gauge.Reading) {
	for i := range t.servers {
		sum = sum.Plus(1, t.servers[i].between(from, to))
	}
	return sum
}

// ready returns when a server was ready for the step's end, or the end itself if it was not.
func (t *times) ready(s *server) time.Time {
	if s.At != t.ended.Name {
		return t.ended.At
	}
	return s.Since
}

func (t *times) heading(remark string) string {
	text := fmt.Sprintf("%s: %.0f s on %d servers", strings.TrimSuffix(t.ended.Name, ends), t.ended.At.Sub(t.began.At).Seconds(), len(t.servers))
	if len(t.ended.Lost) > 0 {
		text += ", without " + some(t.ended.Lost)
	}
	return strings.TrimSpace(text+". "+remark) + "\n"
}

// A phase is something that each server finishes at some time, which is zero if it did not.
type phase struct {
	name  string
	ended func(*server) time.Time
}

// phases gives the seconds until half, 90% and all of the servers had finished, and where the time went until the 90%.
func (t *times) phases(all ...phase) string {
	rows := "seconds until\thalf\t90%\tlast\t" + usageHeads + "\n"
	for _, p := range all {
		var took []time.Duration
		for i := range t.servers {
			end := p.ended(&t.servers[i])
			if end.IsZero() {
				end = t.ended.At
			}
			took = append(took, end.Sub(t.began.At))
		}
		if slices.Sort(took); len(took) == 0 {
			return ""
		}
		at := func(share float64) time.Duration { return took[int(math.Ceil(share*float64(len(took))))-1] }
		rows += fmt.Sprintf("%s\t%.0f\t%.0f\t%.0f\t%s\n", p.name, at(0.5).Seconds(), at(0.9).Seconds(), at(1).Seconds(),
			usage(t.between(t.began.At, t.began.At.Add(at(0.9))), at(0.9)*time.Duration(len(took))))
	}
	return align(rows)
}

const usageHeads = "prog%\tkern%\tnet%\tdisk%\tidle%\tstolen%\treads/s\tMB/s w\tMbit/s\tkpkt in\tout\tresent%\t"

// usage gives the columns of usageHeads, for so much time of single machines.
func usage(r gauge.Reading, in time.Duration) (text string) {
	for counter := range gauge.Shares {
		text += fmt.Sprintf("%.0f\t", r.Percent(counter))
	}
	seconds := max(in.Seconds(), 1e-3)
	return text + fmt.Sprintf("%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%.1f\t", r[gauge.Reads]/seconds, r[gauge.BytesWritten]/1e6/seconds, 8*r[gauge.BytesSent]/1e6/seconds,
		r[gauge.PacketsReceived]/1e3/seconds, r[gauge.PacketsSent]/1e3/seconds, 100*r[gauge.Resent]/max(r[gauge.Segments], 1))
}

// last says why the last servers were last.
func (t *times) last(why func(*server) string) (text string) {
	servers := slices.SortedFunc(slices.Values(t.servers), func(a, b server) int { return t.ready(&b).Compare(t.ready(&a)) })
	for _, s := range servers[:min((len(servers)+2)/3, listed)] {
		used := s.between(t.began.At, t.ready(&s))
		text += fmt.Sprintf("  %s took %.0f s: %.0f%% idle, %.0f%% waiting for the disk, %.0f%% stolen", s.Name, t.ready(&s).Sub(t.began.At).Seconds(),
			used.Percent(gauge.Idle), used.Percent(gauge.Disk), used.Percent(gauge.Stolen))
		if why != nil {
			text += "; " + why(&s)
		}
		if s.At != t.ended.Name {
			text += "; NOT DONE, but " + s.Doing
		}
		if strings.HasPrefix(s.Trouble, s.Step) {
			text += "; a fault in " + s.Trouble
		}
		text += "\n"
	}
	return text
}

// byMinute gives the mean server's usage in each minute, after some other columns.
func (t *times) byMinute(from, to time.Time, heads string, columns func(minute int, used gauge.Reading) string) string {
	rows := "minute\t" + heads + usageHeads + "\n"
	for minute := 0; from.Before(to); minute, from = minute+1, from.Add(time.Minute) {
		length := min(time.Minute, to.Sub(from))
		used := t.between(from, from.Add(length))
		rows += fmt.Sprintf("%d\t%s%s\n", minute+1, columns(minute, used), usage(used, length*time.Duration(len(t.servers))))
	}
	return align(rows)
}

func align(rows string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprint(table, rows) // a Builder takes everything
	_ = table.Flush()
	return text.String()
}

// some lists the first few names.
func some(names []string) string {
	const most = 3 * listed
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
