package index

// pollEvery is how many docs, terms or leaves are handled between calls of a stop function.
const pollEvery = 1024

// poller rations the calls of a stop function, which may be nil.
type poller struct {
	stop  func() bool
	total int   // steps so far
	last  int   // the total at the last poll
	err   error // why to give up
	// costly, if not nil, shares out its work once the steps come to costlySteps.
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
