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
	judge := func(parts ...Part) ([]Verdict, error) {
		var shares []io.Reader
		for _, part := range parts {
			var b bytes.Buffer
			if err := o.ScanShare(&b, searches, part); err != nil {
				t.Fatal(err)
			}
			shares = append(shares, &b)
		}
		return o.JudgeShares(searches, shares)
	}
	got, err := judge(Part{0, 3}, Part{2, 3}, Part{1, 3})
	if want := o.Judge(searches); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("got %v, %v; want %v", got, err, want)
	}
	for i, want := range []string{"", "lacks", "the count is"} {
		wantVerdict(t, "shares", got[i], want)
	}
	if _, err := judge(Part{0, 3}, Part{2, 3}); err == nil {
		t.Error("a part that nobody scanned went unnoticed")
	}
	if _, err := judge(Part{0, 2}, Part{0, 2}); err == nil {
		t.Error("a part that was scanned twice went unnoticed")
	}
}
