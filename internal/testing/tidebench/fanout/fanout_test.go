package fanout

import (
	"testing"
	"time"

	"tidewater/internal/local/corpus"
)

func small() Plan {
	return Plan{Corpus: corpus.Spec{Name: corpus.Field, Seed: 3, Archives: 40, Records: 40_000}, Searches: 300, Rate: 100, Writing: 20 * time.Second, Scan: 1}
}

// Count itself fails if a manifest hides a match, a reply fails the planner's check, or an answer is not complete.
func TestAPlannerAsksTheContendersAndFewerThanWithACount(t *testing.T) {
	r, err := Count(small())
	if err != nil {
		t.Fatal(err)
	}
	if all := r.Kinds[0]; all.Contenders == 0 || all.Asks < all.Contenders || all.Asks+all.Probes >= all.Counting || all.Eligible < all.Holders*0.99 || r.KeeperRate == 0 {
		t.Error(r)
	}
}

func TestAbridgedSummariesLeaveTheSameContenders(t *testing.T) {
	for _, name := range []string{"field", "survey"} {
		var contenders [2]float64
		for i := range contenders {
			plan := small()
			plan.Mix, plan.Abridge = name, i == 1
			r, err := Count(plan)
			if err != nil {
				t.Fatal(err)
			}
			contenders[i] = r.Kinds[0].Contenders
		}
		if ratio := contenders[1] / contenders[0]; ratio < 0.98 || ratio > 1.02 {
			t.Errorf("%s has %v contenders, whole and abridged", name, contenders)
		}
	}
}

func TestAPartialScanOnlyRaisesTheContenders(t *testing.T) {
	var contenders []float64
	for _, scan := range []float64{1, 0.05} {
		plan := small()
		plan.Sample, plan.Scan = 10, scan
		r, err := Count(plan)
		if err != nil {
			t.Fatal(err)
		}
		contenders = append(contenders, r.Kinds[0].Contenders)
	}
	if contenders[0] == 0 || contenders[1] <= contenders[0] {
		t.Errorf("contenders with a whole scan and a partial one: %v", contenders)
	}
}
