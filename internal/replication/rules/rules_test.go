package rules

import (
	"testing"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
)

func TestQuorumsOverlap(t *testing.T) {
	for n := 1; n <= pledge.MaxWitnesses; n++ {
		liar, leaseLiar := 0, 0
		if n >= 4 {
			liar = 1
		}
		if n == 4 || n == 5 {
			leaseLiar = 1
		}
		for name, c := range map[string]struct{ a, b, shared int }{
			"a read and a write":                  {ReadQuorum(n), WriteQuorum(n), 1 + liar},
			"a read and a write of 0.4.0":         {ReadQuorum(n), LeastHolders(n), 1},
			"two reads":                           {ReadQuorum(n), ReadQuorum(n), 1},
			"a read and a lease":                  {ReadQuorum(n), LeaseQuorum(n), 1},
			"a claim and a lease":                 {ClaimQuorum(n), LeaseQuorum(n), 1 + leaseLiar},
			"the second machine's and any write":  {SecondQuorum(n), LeastHolders(n), 1},
			"the second machine's and any lease":  {SecondQuorum(n), LeaseQuorum(n), 1},
			"two quorums of the second machine's": {SecondQuorum(n), SecondQuorum(n), 1},
		} {
			if c.a+c.b-n < c.shared {
				t.Errorf("among %d witnesses, %s share fewer than %d", n, name, c.shared)
			}
		}
	}
}

func TestAClosingBearsTwoFaultyWitnessesAndTwoFaultyJurors(t *testing.T) {
	if ClosingQuorum+WriteQuorum(pledge.MaxWitnesses)-pledge.MaxWitnesses < 3 {
		t.Error("a closing and a write share fewer than three witnesses")
	}
	for n := LeastJurors; n <= MostJurors; n++ {
		if CarryingQuorum(n)+AssentQuorum(n)-n < 3 || CarryingQuorum(n) > n-3 {
			t.Errorf("of %d jurors, %d carry and %d assent", n, CarryingQuorum(n), AssentQuorum(n))
		}
		if MostStrays()+2 >= CarryingQuorum(n) {
			t.Errorf("of %d jurors, %d strays and two liars carry a closing", n, MostStrays())
		}
	}
}

func TestAShrunkSetBearsOneMoreLoss(t *testing.T) {
	for n := LeastWitnesses; n <= pledge.MaxWitnesses; n++ {
		for running := range LeastWitnesses {
			if size := ShrunkSize(n, running); size != LeastWitnesses {
				t.Errorf("%d witnesses of which %d run become %d", n, running, size)
			}
		}
		for running := LeastWitnesses; running <= n; running++ {
			size := ShrunkSize(n, running)
			if size < running || size > n || running-1 < max(WriteQuorum(size), LeaseQuorum(size)) {
				t.Errorf("%d witnesses of which %d run become %d", n, running, size)
			}
			if size < n && running-1 >= WriteQuorum(n) {
				t.Errorf("%d witnesses of which %d run shrink without need", n, running)
			}
		}
	}
}

func TestEachWaitOutlastsWhatItWaitsFor(t *testing.T) {
	for name, holds := range map[string]bool{
		"a witness that catches up, its last replies": AbstainTime-AbstainTime/32 >= ReplyTime,
		"a witness that merges, its last replies":     MergeWait-MergeWait/32 >= ReplyTime,
		"a successor, a lease and a search under it":  TakeoverWait >= KeyLease+SearchTime,
		"a key's lease, the round that proves it":     KeyLease-LeaseMargin > ReplyTime,
		"a leader's lease, its first part":            LeaseTime > LeadTime,
		"a juror's bar, an assent and a beat":         BarTime-BarTime/32 >= AssentTime+manifest.Lease,
		"a drop, a planner's lease and its search":    DropWait >= manifest.Lease+SearchTime,
	} {
		if !holds {
			t.Errorf("%s: it does not outlast that", name)
		}
	}
}
