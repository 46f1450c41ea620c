package driver

// Lateness divides the late searches of a run by where their time went.
type Lateness struct {
	ByCause   map[string]int
	ByPlanner map[int]map[string]int // and by cause, but for those that the driver made late
	BySecond  map[int]int
}

// The causes of lateness. What no other explains was spent on the way: in lost packets, in queues, or in the driver's reading.
const (
	sentLate   = "sent late"
	heldLate   = "held by the planner"
	unanswered = "with no reply"
	askedAgain = "asked again"
	onTheWay   = "on the way"
)

// Lateness sums up a log.
func (s Standard) Lateness(log *Log) Lateness {
	l := Lateness{map[string]int{}, map[int]map[string]int{}, map[int]int{}}
	for _, outcomes := range log.Searches {
		for _, o := range outcomes {
			if !s.IsLate(o.Latency) {
				continue
			}
			cause, planner := s.whyLate(o), int(o.Planner)
			l.ByCause[cause]++
			if l.BySecond[int(o.Second)]++; cause == sentLate {
				continue
			}
			if l.ByPlanner[planner] == nil {
				l.ByPlanner[planner] = map[string]int{}
			}
			l.ByPlanner[planner][cause]++
		}
	}
	return l
}

func (s Standard) whyLate(o Outcome) string {
	switch {
	case !s.IsLate(o.Latency - o.Delay):
		return sentLate
	case o.Status == failed:
		return unanswered
	case o.Again:
		return askedAgain
	case 2*(o.Held-s.Limit) > o.Latency-o.Delay-s.Limit: // most of the time past the deadline
		return heldLate
	}
	return onTheWay
}
