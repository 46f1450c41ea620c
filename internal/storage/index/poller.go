package index

// pollEvery is how many docs, terms or leaves are handled between calls of a stop function.
const pollEvery = 1024

// poller counts the work of a search or a merge in steps, and calls its stop function, which may be nil, once in
// pollEvery steps. Once err is set, every loop that asks is told to give up.
type poller struct {
	stop  func() bool
	total int   // steps so far
	last  int   // the total at the last poll
	err   error // why to give up
	// costly, if not nil, is the searcher whose shareOut is called when total reaches costlySteps.
	costly *searcher
}

// step counts one unit of work and reports whether to give up.
func (p *poller) step() bool { return p.spend(1) }

func (p *poller) spend(steps int) bool {
	if p.total += steps; p.total-p.last >= pollEvery && p.err == nil {
		if p.last = p.total; p.stop != nil && p.stop() {
			p.err = ErrStopped
		} else if s := p.costly; s != nil && p.total >= costlySteps {
			p.costly = nil
			s.shareOut()
		}
	}
	return p.err != nil
}
