package simulation

import (
	"fmt"

	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/links"
)

// causes counts the searches that were not good, by the state of their planner or else by their first missing archive.
func (a *Alliance) causes(searches []*search) map[string]int {
	numbers, counts := map[string]int{}, map[string]int{}
	for number, archive := range a.corpus.Names() {
		numbers[archive] = number
	}
	for _, s := range searches {
		c := &s.result.Coverage
		switch late := s.ended == 0 || s.ended-s.sent > ask.DefaultDeadline; {
		case !late && c.Status == coverage.Complete:
		case late || len(c.Missing) == 0 || a.world.Machines[s.planner].Health != links.Sound:
			counts["the planner is "+a.describe(s.planner)]++
		default:
			counts[fmt.Sprintf("%s: the archive's node is %s, and the planner is %s", c.Missing[0].Reason, a.describe(numbers[c.Missing[0].Archive]), a.describe(s.planner))]++
		}
	}
	return counts
}

// describe names the worst thing about a machine.
func (a *Alliance) describe(number int) string {
	switch m := &a.world.Machines[number]; {
	case a.machines[number].ended:
		return "down"
	case m.Health == links.Slow:
		return "slow"
	case m.Health == links.Stalling:
		return "stalling"
	default:
		return "of class " + m.Class.String()
	}
}
