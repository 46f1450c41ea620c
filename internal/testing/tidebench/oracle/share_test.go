package oracle

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// inShares judges as a run of several machines does. They know neither the changes nor the answers.
func inShares(t *testing.T, o *Oracle, searches []Search, of int, numbers ...int) ([]Verdict, error) {
	t.Helper()
	var questions []Search
	for _, s := range searches {
		questions = append(questions, s.Question())
	}
	other, j := New(o.corpus, o.names, o.loaded, nil), o.NewJudgement(searches, of)
	other.unloaded = o.unloaded
	for _, number := range numbers {
		share, err := other.ScanShare(questions, o.Part(number, of))
		if err != nil {
			t.Fatal(err)
		}
		if err := j.Add(share); err != nil {
			return nil, err
		}
	}
	return j.Verdicts()
}

// judgeBothWays fails the test unless shares give the verdicts of one scan.
func judgeBothWays(t *testing.T, o *Oracle, searches []Search) []Verdict {
	t.Helper()
	want := o.Judge(searches)
	same := func(a, b Verdict) bool { // of several records that a page by relevance lacks, any may be named
		why := func(v Verdict) string { return strings.Split(fmt.Sprint(v), " lacks ")[0] }
		return why(a) == why(b) && a.Thinned == b.Thinned
	}
	if got, err := inShares(t, o, searches, 3, 0, 2, 1); err != nil || !slices.EqualFunc(got, want, same) {
		t.Fatalf("shares gave %v, %v; want %v", got, err, want)
	}
	return want
}

func TestSharesJudgeAsOneScanDoes(t *testing.T) {
	w := theTwin()
	o := New(w.corpus, w.names, 0, nil)
	right, all := w.answer(everything())
	lacking, miscounted := right, right
	lacking.Items = slices.Concat(right.Items[1:], all[len(right.Items):][:1])
	miscounted.Count++
	searches := []Search{right, lacking, miscounted}
	got := judgeBothWays(t, o, searches)
	for i, want := range []string{"", "lacks", "the count is"} {
		wantVerdict(t, "shares", got[i], want)
	}
	if _, err := inShares(t, o, searches, 3, 0, 2); err == nil {
		t.Error("a part that nobody scanned went unnoticed")
	}
	if _, err := inShares(t, o, searches, 2, 0, 0); err == nil {
		t.Error("a part that was scanned twice went unnoticed")
	}
	share, _ := o.ScanShare(searches, o.Part(0, 1))
	if o.NewJudgement(searches[1:], 1).Add(share) == nil {
		t.Error("a scan for other searches went unnoticed")
	}
	if New(w.corpus, w.names, 0, []Change{{corpus.Version{Stamp: 1}, true, 10, 20}}).NewJudgement(searches, 1).Add(share) == nil {
		t.Error("a scan that counted a deleted record went unnoticed")
	}
}

func TestAnAnswerThatNeedsUnloadedRecordsIsThinned(t *testing.T) {
	w := theTwin()
	page := &mix.Query{From: mix.Dawn, To: mix.Dusk, Limit: 1}
	whole, _ := w.answer(page)
	first := slices.Index(w.names, whole.Items[0].Archive)
	without, _ := w.answer(page, w.names[first])
	without.Coverage = whole.Coverage
	counted, _ := w.answer(everything())
	searches := []Search{whole, without, counted}

	o := New(w.corpus, w.names, 0, nil)
	o.Unloaded([]int{first})
	for i, v := range judgeBothWays(t, o, searches) {
		if v.Wrong != nil || !v.Thinned {
			t.Errorf("search %d, with the page's archive not loaded: %+v", i, v)
		}
	}
	o = New(w.corpus, w.names, 0, nil)
	o.Unloaded([]int{(first + 1) % len(w.names)})
	got := judgeBothWays(t, o, searches)
	if wantVerdict(t, "with another archive not loaded", got[1], "lacks"); got[0].Thinned || !got[2].Thinned {
		t.Errorf("with another archive not loaded: %+v", got)
	}
}
