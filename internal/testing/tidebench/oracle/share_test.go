package oracle

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
)

func TestSharesJudgeAsOneScanDoes(t *testing.T) {
	w := theTwin()
	o := New(w.corpus, w.names, 0, nil)
	right, all := w.answer(everything())
	lacking, miscounted := right, right
	lacking.Items = slices.Concat(right.Items[1:], all[len(right.Items):][:1])
	miscounted.Count++
	searches := []Search{right, lacking, miscounted}
	judge := func(parts ...[]int) ([]Verdict, error) {
		var shares []io.Reader
		for _, archives := range parts {
			var b bytes.Buffer
			if err := o.ScanShare(&b, searches, archives); err != nil {
				t.Fatal(err)
			}
			shares = append(shares, &b)
		}
		return o.JudgeShares(searches, shares)
	}
	got, err := judge([]int{0, 3, 5}, []int{1, 2}, []int{4, 6, 7})
	if want := o.Judge(searches); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("got %v, %v; want %v", got, err, want)
	}
	for i, want := range []string{"", "lacks", "the count is"} {
		wantVerdict(t, "shares", got[i], want)
	}
	if _, err := judge([]int{0, 1, 2, 3}, []int{5, 6, 7}); err == nil {
		t.Error("an archive that nobody scanned went unnoticed")
	}
}
