package main

import (
	"strings"
	"testing"

	"tidewater/internal/replication/rules"
)

func TestTheModelHasTheQuorumsOfTheProduct(t *testing.T) {
	for members := 3; members <= 7; members++ {
		if c := alliance(members); c.write != rules.WriteQuorum(c.n) || c.read != rules.ReadQuorum(c.n) {
			t.Errorf("%d members: the model has %v", members, c)
		}
	}
}

// The other cases take a minute: run the command.
func TestThreeAndFourMembers(t *testing.T) {
	for _, c := range quickCases() {
		small := strings.Contains(c.name, "(2/1/2") || strings.Contains(c.name, "(3/2/2")
		if small && !strings.Contains(c.name, "starts=2") {
			if r := c.run(); r.verdict != c.want {
				t.Errorf("%s: %s, want %s", c.name, r.verdict, c.want)
			}
		}
	}
}
