package manifest_test

import (
	"testing"
	"time"
)

func TestNoMatchIsEliminatedByAFollowerWithAWriteThatItsLeaderLacks(t *testing.T) {
	p := newPair()
	p.follower.write(notes("own", 1))
	p.leader.write(notes("new", 25_000))
	p.leader.settle()
	p.follower.write(notes("other", 25_000)) // so its store is as long as the leader's tiers require
	p.follower.run(time.Minute)
	for _, word := range []string{"old7", "own0", "other7"} {
		if p.follower.JudgeSelf(prunerOf(wordQuery(word))).RuledOut() {
			t.Errorf("%s is ruled out", word)
		}
	}
}
