package driver

import "slices"

// Blame divides the searches of a run that were not good by their likeliest cause.
type Blame struct {
	Bad int
	// Each has one of these causes. Slow ones were complete, and SentLate would have been good had the driver sent them when due.
	// Unasked ones lacked only archives that their planner had no budget to ask.
	SentLate, Slow, Failed, Unasked, LackedFew, LackedMany int
	Planners                                               map[int]*Planned
	// Lacked counts, by archive and reason, the searches that lacked up to FewMissing.
	Lacked map[int]map[string]int
}

// Planned counts one node's searches. Own are the bad ones that no few archives explain.
type Planned struct{ Sent, Bad, Own int }

// Blame sums up a log.
func (s Standard) Blame(log *Log) Blame {
	b := Blame{Planners: map[int]*Planned{}, Lacked: map[int]map[string]int{}}
	for _, outcomes := range log.Searches {
		for _, o := range outcomes {
			p := b.Planners[int(o.Planner)]
			if p == nil {
				p = new(Planned)
				b.Planners[int(o.Planner)] = p
			}
			if p.Sent++; s.good(o) {
				continue
			}
			b.Bad, p.Bad = b.Bad+1, p.Bad+1
			switch {
			case o.Status == complete && o.Latency-o.Delay <= s.Limit:
				b.SentLate++
			case o.Status == complete:
				b.Slow, p.Own = b.Slow+1, p.Own+1
			case len(o.Missing) == 0:
				b.Failed, p.Own = b.Failed+1, p.Own+1
			case len(o.Missing) > FewMissing:
				b.LackedMany, p.Own = b.LackedMany+1, p.Own+1
			case !slices.ContainsFunc(o.Reasons, wasAsked):
				b.Unasked, p.Own = b.Unasked+1, p.Own+1
			default:
				b.LackedFew++
				for i, reason := range o.Reasons {
					archive := int(o.Missing[i])
					if !wasAsked(reason) {
						continue
					}
					if b.Lacked[archive] == nil {
						b.Lacked[archive] = map[string]int{}
					}
					b.Lacked[archive][reason]++
				}
			}
		}
	}
	return b
}

func wasAsked(reason string) bool { return reason != "budget" }
