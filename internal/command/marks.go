package command

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater/internal/client"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
)

// checkMark refuses a step that sets or clears a mark if a member could not read it, and a change of a mark after which too few voters would run.
func checkMark(ctx context.Context, node client.Client, r *roster.Roster, step roster.Step) error {
	changes := step.Action == roster.MakePartTime || step.Action == roster.MakeFullTime
	if !step.PartTime && !changes && step.Action != roster.MakeOrdinary {
		return nil
	}
	network, err := node.Network(ctx)
	if err != nil {
		return err
	}
	var old []string
	for _, m := range network.Members {
		if m.AgeMS != nil && !m.KnowsPartTime {
			old = append(old, printable(m.Archive))
		}
	}
	if len(old) > 0 {
		instead := ""
		if step.PartTime {
			instead = ". Or join with --part-time=false, or take part_time out of the card, and run `tidewater steward part-time` later"
		}
		return fmt.Errorf("nothing was signed, since release 0.5.0 cannot read such a step. First upgrade these, and all mirrors: %.300s%s", strings.Join(old, ", "), instead)
	}
	if !changes {
		return nil
	}
	return checkVoters(r, step, network)
}

// checkVoters refuses a change of a mark that would leave fewer than half of the voters running, unless that is so already.
func checkVoters(r *roster.Roster, step roster.Step, network schema.Network) error {
	enough := func(r *roster.Roster) bool {
		running := 0
		for _, seen := range network.Members {
			if m, ok := r.ByArchive(seen.Archive); ok && seen.NodeRuns() && (seen.Link != "down" || seen.Unreachable) && !r.Excused(m.ID) {
				running++
			}
		}
		return running >= r.Half()
	}
	if next, err := r.Marked(step.Archive, step.Action == roster.MakePartTime); err != nil || enough(next) || !enough(r) {
		return err
	}
	return fmt.Errorf("nothing was signed, since that would stop searches: fewer than half of the members that then count are running. "+
		"Part-time members count too unless %d others are full-time", roster.LeastFullTime)
}

var idleMarks = fmt.Sprintf("Until %d members are full-time, the part-time ones are witnesses too, and the others wait for them.", roster.LeastFullTime)

func printIdleMarks(out io.Writer, r *roster.Roster) {
	if slices.ContainsFunc(r.Members, func(m roster.Member) bool { return m.PartTime && !r.Excused(m.ID) }) {
		fmt.Fprintln(out, idleMarks)
	}
}

func printPartTime(out io.Writer, network schema.Network) {
	partTime := 0
	for _, m := range network.Members {
		if m.PartTime {
			partTime++
		}
	}
	switch {
	case partTime == 0:
	case len(network.Members)-partTime < roster.LeastFullTime:
		fmt.Fprintln(out, idleMarks)
	default:
		fmt.Fprintf(out, "Part-time members, for which nobody waits: %d.\n", partTime)
	}
}

const onceAloneAdvice = "While %[1]s is down, no search is complete: it was once alone, or its only partner has left, and a snapshot from then would take writes unseen.\n" +
	"If no snapshot of its disk from then will ever be started, a steward ends that with: tidewater steward make-ordinary %[1]s\n"

func printOnceAlone(out io.Writer, r *roster.Roster) {
	for _, m := range r.Members {
		if m.OnceAlone {
			fmt.Fprintf(out, onceAloneAdvice, m.Archive)
		}
	}
}

// notePartTime says if the roster that a newcomer has stored does not do what it asked for.
func (j *joiner) notePartTime(out io.Writer) {
	file, _ := os.ReadFile(filepath.Join(j.dir, config.RosterFile))
	r, err := roster.ParseFile(file)
	if err != nil || !j.partTime {
		return
	}
	if m, ok := r.ByKey(j.card.Key); ok && !m.PartTime {
		fmt.Fprintf(out, "It was admitted as full-time. A steward changes that with: tidewater steward part-time %s\n", m.Archive)
		return
	}
	printIdleMarks(out, r)
}
