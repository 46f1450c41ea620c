package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// A node is killed at each moment in turn, and must not spoil a search that it could not match.
func TestANodeThatStopsAtABadMomentIsRuledOut(t *testing.T) {
	t.Parallel()
	const restart = "kill n0; start n0"
	for name, start := range map[string]string{
		"from old sealed to manifest": "found size=3; set n0 pledge=old-sealed; restart n0; advance by=15s; set n0 pledge=manifest; " + restart,
		"from old sealed to sealed":   "found size=7; set n0 pledge=old-sealed; restart n0; advance by=15s; set n0 pledge=sealed; " + restart,
		"from manifest to sealed":     "found size=7; set n0 pledge=sealed; " + restart,
		"from sealed to manifest":     "found size=3 pledge=sealed empty; set n0 pledge=manifest; " + restart,
		"to a wider manifest":         "found size=4; write n0 id=a text=erosion at=-100,10 unheard",
		"a mirror is dropped":         "found size=4 mirrors=1; kill m0; unmirror n0; " + restart,
		"a joint restart of three":    "found size=3; kill n0 n1 n2; start n0 n1 n2",
		"a loss of power to three":    "found size=3; cut n0 / n2; write n0 id=a text=erosion; crash n0 n1 n2; heal; start n0 n1 n2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			judged := 0
			for ms := 2; ms < 120; ms += 2 {
				s := tell(t, fmt.Sprintf("%s; advance by=%dms; kill n0; advance by=50s; status n1 n2; search n1 text=dredging at=100,-20", start, ms))
				out := s.out.String()
				if s.Err() != nil || !strings.Contains(out, "answers=false") && !strings.Contains(out, "complete, 0 eligible") {
					t.Errorf("with a stop after %d ms:\n%s%v", ms, out, s.Err())
				}
				judged += strings.Count(out, "complete, 0 eligible")
			}
			if judged < 30 {
				t.Errorf("the others were ready after only %d of the stops", judged)
			}
		})
	}
}

// The witness that alone stored a write goes back to before it. Its ward's word must keep it from vouching.
func TestAWitnessOfThreeThatWentBackDoesNotVouchOnItsWardsWord(t *testing.T) {
	t.Parallel()
	for us := 4000; us < 40000; us += 250 {
		s := tell(t, fmt.Sprintf("found size=3; copy n1; cut n0 / n2; write n0 id=a text=erosion; kill n0 n2; rollback n1 machine; heal; "+
			"start n0 n1 n2; mute n0; advance by=%dus; kill n0; advance by=50s; search n2 text=erosion", us))
		if out := s.out.String(); s.Err() != nil || strings.Contains(out, "complete") {
			t.Errorf("with a stop after %d µs:\n%s%v", us, out, s.Err())
		}
	}
}

func TestANodeThatReturnsFromALongCutStaysRuledOut(t *testing.T) {
	for _, found := range []string{"found size=4", "found size=8; weather delay=20ms gossip=300ms"} {
		s := tell(t, found+"; cut n0 / others; advance by=70s; heal")
		for end := s.now + 25*time.Second; s.now < end; s.Advance(50 * time.Millisecond) {
			s.out.Reset()
			if s.do(s.parse("search n2 text=dredging")); s.Err() != nil || !strings.Contains(s.out.String(), "complete, 0 eligible") {
				t.Fatalf("%s, at %v: %s%v", found, s.now, &s.out, s.Err())
			}
		}
	}
}

// An echo that overtook another, or that no tell had asked for, once cost such a start a retry.
func TestAJointRestartNeedsNoRetry(t *testing.T) {
	t.Parallel()
	for i := range 30 {
		s := tell(t, fmt.Sprintf("found size=3; advance by=%dms; kill n0 n1 n2; start n0 n1 n2; advance by=100ms", i*700))
		if reason := s.unready(); reason != "" || s.Err() != nil {
			t.Errorf("restart %d: %s, %v", i, reason, s.Err())
		}
	}
}

// Both machines lose power in the middle of a write. The mirror must answer a search that comes before it takes the lead, after 1.5 s.
func TestAMirrorThatStartsAloneAnswersInTime(t *testing.T) {
	t.Parallel()
	for i := range 20 {
		s := tell(t, fmt.Sprintf("found size=7 mirrors=1; advance by=%dms; write n0 id=second text=survey at=0,50; write n0 id=third text=erosion at=0,50 unheard; "+
			"crash n0 m0; start m0; advance by=1s; search n1 text=survey of=a0000 after", i*137))
		if !strings.Contains(s.out.String(), "search n1: complete") || s.Err() != nil {
			t.Errorf("restart %d: %s%v", i, &s.out, s.Err())
		}
	}
}
