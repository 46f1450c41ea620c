package command

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"tidewater/internal/model/schema"
)

// mostNamed bounds each of the lists of printHarm.
const mostNamed = 5

// printHarm names the archives that searches have most often lacked, and the members that have no witness to spare.
func printHarm(out io.Writer, network schema.Network) {
	lacked := slices.DeleteFunc(slices.Clone(network.Members), func(m schema.Member) bool { return m.MissingFrom == 0 })
	slices.SortStableFunc(lacked, func(a, b schema.Member) int { return cmp.Compare(b.MissingFrom, a.MissingFrom) })
	var names []string
	for _, m := range lacked[:min(len(lacked), mostNamed)] {
		names = append(names, fmt.Sprintf("%s from %d (%.1f%%)", m.Archive, m.MissingFrom, 100*m.MissingShare))
	}
	if len(lacked) > mostNamed {
		names = append(names, fmt.Sprintf("and %d more", len(lacked)-mostNamed))
	}
	if len(names) > 0 {
		fmt.Fprintln(out, printable(fmt.Sprintf("Most often missing from this node's searches in the last day: %s.", strings.Join(names, ", "))))
	}

	short := slices.DeleteFunc(slices.Clone(network.Members), func(m schema.Member) bool { return m.Witnesses == nil || m.Witnesses.Spare > 0 })
	slices.SortStableFunc(short, func(a, b schema.Member) int { return cmp.Compare(a.Witnesses.Spare, b.Witnesses.Spare) })
	for _, m := range short[:min(len(short), mostNamed)] {
		line := m.Archive + " stops taking writes if one more of its witnesses goes."
		if m.Witnesses.Spare < 0 {
			line = m.Archive + " has too few witnesses to take writes."
		}
		if len(m.Witnesses.Off) > 0 {
			line += " These are off: " + strings.Join(m.Witnesses.Off, ", ") + "."
		}
		fmt.Fprintln(out, printable(line))
	}
	if len(short) > mostNamed {
		fmt.Fprintf(out, "%d more members have no witness to spare; --json names them.\n", len(short)-mostNamed)
	}
}
