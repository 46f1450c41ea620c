package command

import (
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestNoCommandTakesAWrongTokenForNone(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	nodes := clustertest.Start(t, 2).Nodes
	n, follower := nodes[0], nodes[1]
	clustertest.WriteSites(t, n, clustertest.Sites("dune", 20, 1, "")+clustertest.Sites("nest", 30, 1, clustertest.ForOwn))
	refused := func(args ...string) {
		t.Helper()
		if r := clustertest.Run(t, args...); r.Code == 0 || strings.Contains(r.Stdout, "dune0") || !strings.Contains(r.Stderr, "token") && !strings.Contains(r.Stderr, "401") {
			t.Errorf("%v: %+v", args, r)
		}
	}
	for _, command := range [][]string{{"export", "--format", "ndjson"}, {"search", clustertest.PatientFlag}, {"count", clustertest.PatientFlag}, {"status"}, {"delete", "--dry-run", "nest"}} {
		refused(append(command, "--url", n.URL, "--token", "mistyped")...)
		if r := clustertest.Run(t, append(command, "--url", n.URL, "--token", n.Token)...); r.Code != 0 {
			t.Errorf("%v with the right token: %+v", command, r)
		}
	}

	follow := func(password, token string) []string {
		address := strings.Replace(n.URL, "://", "://reader:"+password+"@", 1) + "/collections/" + n.Archive + "/items"
		return []string{"import", "--url", follower.URL, "--token", token, "--source", "copy", "--sync", "--delete-many", address}
	}
	if r := clustertest.Run(t, follow(n.Token, follower.Token)...); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	refused(follow("mistyped", follower.Token)...)
	refused(follow(n.Token, "mistyped")...)
	if found := clustertest.MatchesAt(t, follower.URL, follower.Token, "nest"); found != 1 {
		t.Errorf("the follower has %d copies of the hidden record", found)
	}

	if found := clustertest.MatchesAt(t, n.URL, "of-another-member", "nest"); found != 0 {
		t.Errorf("a program of release 0.3.0 is answered as the public is, but it found %d", found)
	}
}
