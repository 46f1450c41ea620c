package command

import (
	"fmt"
	"io"
	"strings"

	"tidewater/internal/membership/roster"
	"tidewater/internal/model/schema"
)

// A link is called slow from slowMS of round trip and queue, since two requests in a row then take most of the default
// deadline, or if the member is sending at least fullUplink of what its line carries.
const (
	slowMS     = 350
	fullUplink = 0.9
)

func describeRoundTrip(m schema.Member) string {
	if m.Link != "up" || m.RoundTripMS == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f ms", m.RoundTripMS)
}

func describeUplink(l schema.Line) string {
	return fmt.Sprintf("%v Mbit/s, %.0f%% used", l.UplinkMbit, 100*l.UplinkUsed)
}

// printLinks says what limits the node's own line, and which of its links are relayed or slow.
func printLinks(out io.Writer, network schema.Network) {
	var relayed, slow []string
	for _, m := range network.Members {
		name := printable(m.Archive)
		if m.Relay != "" {
			relayed = append(relayed, fmt.Sprintf("%s (through %s)", name, printable(m.Relay)))
		}
		switch {
		case m.Archive == network.Archive:
			if m.OutboundOnly {
				fmt.Fprintf(out, "%s cannot be dialled. It dials the members that can be, and reaches the rest through them.\n", name)
			}
			if m.UplinkMbit > 0 {
				fmt.Fprintf(out, "The uplink of %s: %s.\n", name, describeUplink(m.Line))
			}
			if m.Halting {
				fmt.Fprintf(out, "The process of %s often stands still, so its searches end early. Check the machine's CPU and memory.\n", name)
			}
		case m.Link != "up":
		case m.Halting:
			slow = append(slow, name+" (often stands still)")
		case m.UplinkUsed >= fullUplink:
			slow = append(slow, fmt.Sprintf("%s (uplink of %s)", name, describeUplink(m.Line)))
		case m.RoundTripMS+m.LoadMS >= slowMS:
			slow = append(slow, fmt.Sprintf("%s (%.0f ms)", name, m.RoundTripMS+m.LoadMS))
		}
	}
	if len(relayed) > 0 {
		fmt.Fprintf(out, "Relayed: %s.\n", strings.Join(relayed, ", "))
	}
	if len(slow) > 0 {
		fmt.Fprintf(out, "Slow: %s.\n", strings.Join(slow, ", "))
	}
}

func describeAddr(addr string) string {
	if roster.IsNoAddr(addr) {
		return "outbound-only"
	}
	return addr
}
