package fleet

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater/internal/testing/tidebench/gauge"
)

// publish writes the files for people: the status, and on a driver the report so far.
func (m *machine) publish() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	status := fmt.Sprintf("%s %s: %s\n", time.Now().Format(time.TimeOnly), m.own.Step, m.own.Doing)
	if m.isDriver() {
		status += m.overview()
	}
	m.mu.Unlock()
	err := replace(filepath.Join(m.Out, "status"), status)
	if all := m.marks.all(); m.isDriver() && len(all) > m.published {
		var text strings.Builder
		for _, mark := range all {
			if mark.Text != "" {
				fmt.Fprintf(&text, "%s %s\n", mark.At.Format(time.TimeOnly), mark.Text)
			}
			if err := mark.failure(); err != nil {
				fmt.Fprintln(&text, "FAILED:", err)
			}
		}
		m.published, err = len(all), errors.Join(err, replace(filepath.Join(m.Out, "report"), text.String()))
	}
	return err
}

// replace writes a file whole, with no sync, which a capped disk would have to pay for.
func replace(path, text string) error {
	if err := os.WriteFile(path+".new", []byte(text), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// overview is a few lines on all machines, of a length that does not grow with their number.
func (m *machine) overview() string {
	const lately = 10 * time.Second
	var text strings.Builder
	last, lost := m.marks.last(), m.unheard()
	if chair := m.chair(); chair >= 0 && last.Name != "" {
		fmt.Fprintf(&text, "%.0f s since %q; the chair is %s\n", time.Since(last.At).Seconds(), last.Name, m.Hosts[chair].Name)
	}
	if lost != nil {
		fmt.Fprintf(&text, "LOST: %s\n", some(lost))
	}
	doing, pairs := map[string][]string{}, len(m.Hosts)
	var troubles []string
	var minutes []tally
	var records int64
	for i, h := range m.Hosts {
		s := &m.seen[i]
		if records += s.Records; slices.Contains(lost, h.Name) || m.isSpare(i) {
			continue
		}
		what := s.Step + ": " + s.Doing
		if s.heard.IsZero() {
			what = "not heard yet"
		}
		if doing[what], pairs = append(doing[what], h.Name), min(pairs, s.Pairs); s.Trouble != "" {
			troubles = append(troubles, h.Name+" in "+s.Trouble)
		}
		for minute, n := range s.Minutes {
			if minute == len(minutes) {
				minutes = append(minutes, tally{})
			}
			minutes[minute] = tally{minutes[minute].Sent + n.Sent, minutes[minute].Good + n.Good, minutes[minute].Late + n.Late}
		}
	}
	for _, what := range slices.Sorted(maps.Keys(doing)) {
		fmt.Fprintf(&text, "%5d x %s, such as %s\n", len(doing[what]), what, strings.Join(doing[what][:min(len(doing[what]), 3)], ", "))
	}
	used := m.timesOf(last, &mark{Lost: lost}, m.seen).between(time.Now().Add(-lately), time.Now())
	if kindOf(m.own.Step) == "load" {
		fmt.Fprintf(&text, "%.1f%% of the records are loaded. ", 100*float64(records)/float64(m.Alliance.Corpus.Records))
	}
	if !m.pairsAreKept() {
		fmt.Fprintf(&text, "Each machine hears %d or more. ", pairs)
	}
	text.WriteString("Lately")
	for counter, name := range gauge.Shares {
		fmt.Fprintf(&text, " %s %.0f%%", name, used.Percent(counter))
	}
	text.WriteString("\n")
	for minute, n := range minutes {
		if n.Sent > 0 {
			fmt.Fprintf(&text, "minute %d: %d searches, %.2f%% good, %d late\n", minute+1, n.Sent, 100*float64(n.Good)/float64(n.Sent), n.Late)
		}
	}
	if troubles != nil {
		fmt.Fprintf(&text, "troubles on %d machines:\n  %s\n", len(troubles), strings.Join(troubles[:min(len(troubles), listed)], "\n  "))
	}
	return text.String()
}
