package wire

import (
	"slices"
	"testing"
)

type recorder struct {
	nowhere
	got *[]string
}

func (r recorder) Carry(_ MachineID, _ Kind, body []byte) bool {
	*r.got = append(*r.got, string(body))
	return true
}

func TestEachLetterOfAReplyIsAMessage(t *testing.T) {
	var got []string
	net := Over(recorder{got: &got})
	net.Reply(ReturnAddress{}.InLetters(), ForProbe, AppendBytes(AppendBytes(nil, "one"), "two"))
	net.Reply(ReturnAddress{}, ForProbe, []byte("whole"))
	if !slices.Equal(got, []string{"one", "two", "whole"}) {
		t.Fatalf("the asker got %q", got)
	}
}
