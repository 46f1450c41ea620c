package answer

import "math"

const (
	// proofSeconds is the most of its uplink's spare time that a keeper gives to one probe. The planner gets the rest from another.
	proofSeconds = 0.2
	// leastProofs is the bytes that a keeper sends however full its line is. They prove a few silent archives.
	leastProofs = 2000
)

// roomForProofs returns how many bytes the reply to a probe may have.
func (a *Answerer) roomForProofs() int {
	line := a.cfg.Net.Path(a.cfg.Admission.Self().FirstMachine())
	if line.Rate == 0 {
		return math.MaxInt
	}
	// The last quarter is left for the archive's own answers.
	return max(int(float64(line.Rate)*(0.75-float64(line.Used)/100)*proofSeconds), leastProofs)
}
