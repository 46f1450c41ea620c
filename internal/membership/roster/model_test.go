package roster_test

import (
	"flag"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

// This is a model of who may trust which roster, over the real Roster. It tries every small alliance, every short run of steps on
// one side of a fork or on both, and every way in which the members can be spread over those rosters. Removed members run on.

var deep = flag.Bool("deep", false, "give the model of voters six founders, and more steps")

// run is a charter and the rosters that follow it.
type run struct {
	rosters []*roster.Roster
	steps   string
}

func (r run) last() *roster.Roster { return r.rosters[len(r.rosters)-1] }

// charters yields alliances of three and more, with each number of part-time founders.
func charters(most int) iter.Seq2[*rostertest.Alliance, run] {
	return func(yield func(*rostertest.Alliance, run) bool) {
		for size := 3; size <= most; size++ {
			for partTime := range size {
				a := rostertest.New(size, 1)
				a.Refound(func(i int) bool { return i < partTime })
				if !yield(a, run{[]*roster.Roster{a.Roster}, fmt.Sprintf("%d founders, %d part-time", size, partTime)}) {
					return
				}
			}
		}
	}
}

// runs returns from with each sequence of one to depth more steps. Side names its newcomers.
func runs(a *rostertest.Alliance, from run, side string, depth int) (all []run) {
	r := from.last()
	name := fmt.Sprint(side, r.Number)
	newcomer := roster.Step{Action: roster.Admit, Archive: name, Key: rostertest.Public(a.MirrorKey(name, 0)), Addr: name + ":1"}
	office := newcomer
	office.PartTime = true
	steps := []roster.Step{newcomer, office}
	for _, m := range r.Members {
		steps = append(steps, roster.Step{Action: roster.Remove, Archive: m.Archive}, roster.Step{Action: roster.MakePartTime, Archive: m.Archive},
			roster.Step{Action: roster.MakeFullTime, Archive: m.Archive})
	}
	for _, step := range steps {
		if entry, err := step.Sign(a.Steward, r); err == nil {
			next, _ := r.With(entry)
			longer := run{append(slices.Clip(from.rosters), next), fmt.Sprintf("%s; %s%s", from.steps, roster.Describe(entry), strings.Repeat(", part-time", one(step.PartTime)))}
			if all = append(all, longer); depth > 1 {
				all = append(all, runs(a, longer, side, depth-1)...)
			}
		}
	}
	return all
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// spread says which roster each member stores.
type spread map[string]*roster.Roster

// spreads yields each one in which a member stores a roster that has it.
func spreads(rosters []*roster.Roster) iter.Seq[spread] {
	var names []string
	choices := map[string][]*roster.Roster{}
	for _, r := range rosters {
		for _, m := range r.Members {
			if choices[m.Archive] = append(choices[m.Archive], r); !slices.Contains(names, m.Archive) {
				names = append(names, m.Archive)
			}
		}
	}
	return func(yield func(spread) bool) {
		s := spread{}
		var fill func(int) bool
		fill = func(i int) bool {
			if i == len(names) {
				return yield(s)
			}
			return !slices.ContainsFunc(choices[names[i]], func(r *roster.Roster) bool { s[names[i]] = r; return !fill(i + 1) })
		}
		fill(0)
	}
}

func (s spread) shows(m *roster.Member) uint64 { return s[m.Archive].Version() }

func (s spread) settled(r *roster.Roster) bool {
	_, settled := r.Tally(s.shows)
	return settled
}

// trusts reports whether a planner with the roster r takes it for current, as packages planner and view decide that.
func (s spread) trusts(r *roster.Roster) bool {
	confirms := func(m *roster.Member) bool { return r.Includes(s.shows(m)) }
	confirmed := 0
	for i := range r.Members {
		confirmed += one(confirms(&r.Members[i]) && !r.Excused(r.Members[i].ID))
	}
	return confirmed >= r.Half() && (s.settled(r) || r.Unrivalled(s.shows, confirms))
}

// allows reports whether a steward could have signed each step of the run that any member stores.
func (s spread) allows(r run) bool {
	for i := 2; i < len(r.rosters); i++ {
		if roster.ActionOf(r.rosters[i].Entries(uint64(i))[0]).Waits() && !s.settled(r.rosters[i-1]) {
			return false
		}
	}
	return true
}

// secedes reports whether the run has removed every founder that does not follow it. That settles it too, which is why a steward
// may remove only members that have left.
func (s spread) secedes(r run) bool {
	return slices.ContainsFunc(r.rosters[1:], func(held *roster.Roster) bool {
		return !slices.ContainsFunc(held.Members, func(m roster.Member) bool { return !slices.Contains(r.rosters[1:], s[m.Archive]) })
	})
}

// misled returns a member of r that takes another roster for current, or "".
func (s spread) misled(r *roster.Roster) string {
	for _, m := range r.Members {
		if held := s[m.Archive]; held != r && s.trusts(held) {
			return m.Archive
		}
	}
	return ""
}

func (s spread) String() string {
	var held []string
	for name, r := range s {
		held = append(held, fmt.Sprintf("%s has %x", name, r.Version()))
	}
	slices.Sort(held)
	return strings.Join(held, ", ")
}

// A newcomer writes, and a node leaves its witnesses, once Supersedes holds.
func TestNoPlannerTrustsARosterThatIsSuperseded(t *testing.T) {
	t.Parallel()
	states, superseded := 0, 0
	for a, charter := range charters(5 + one(*deep)) {
		for _, r := range runs(a, charter, "x", 2+one(*deep && len(a.Keys) < 6)) {
			last := r.last()
			for s := range spreads(r.rosters) {
				if states++; !last.Supersedes(1, last.Number, func(m *roster.Member) uint64 { return s[m.Archive].Number }) {
					continue
				}
				if superseded++; s.misled(last) != "" {
					t.Fatalf("%s: %s is misled, where %v", r.steps, s.misled(last), s)
				}
			}
		}
	}
	if t.Logf("%d states, %d superseded", states, superseded); superseded == 0 {
		t.Error("no roster was ever superseded")
	}
}

func TestNoPlannerTrustsTheSideOfAForkThatHasLost(t *testing.T) {
	t.Parallel()
	states, settled := 0, 0
	for a, charter := range charters(5) {
		others := runs(a, charter, "y", 1+one(*deep))
		for _, won := range runs(a, charter, "x", 1+one(*deep && len(a.Keys) < 5)) {
			for _, lost := range others {
				if won.last().Includes(lost.rosters[1].Version()) {
					continue
				}
				for s := range spreads(slices.Concat(won.rosters, lost.rosters[1:])) {
					if states++; !s.settled(won.last()) || !s.allows(won) || !s.allows(lost) || *deep && s.secedes(lost) {
						continue
					}
					if settled++; s.misled(won.last()) != "" {
						t.Fatalf("%s, beside %s: %s is misled, where %v", won.steps, lost.steps, s.misled(won.last()), s)
					}
				}
			}
		}
	}
	if t.Logf("%d states, %d settled", states, settled); settled == 0 {
		t.Error("no side ever settled")
	}
}
