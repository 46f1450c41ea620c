package hiddentest

import (
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestNoCommandIgnoresOrPrintsAToken(t *testing.T) {
	t.Parallel()
	const wrong = "secret0123456789"
	c := clustertest.Start(t, 1)
	n := nodeOf(t, c, 0)
	n.write(http.StatusOK, http.MethodPost, "/bulk", ownNest)
	host := strings.TrimPrefix(n.URL, "http://")
	if out := clustertest.MustRun(t, "search", clustertest.PatientFlag, "--url", "http://me:"+n.Token+"@"+host); !strings.Contains(out, "nest") {
		t.Errorf("a right token in the URL finds: %s", out)
	}
	refused := func(args ...string) {
		t.Helper()
		if r := clustertest.Run(t, args...); r.Code == 0 || strings.Contains(r.Stdout+r.Stderr, wrong) {
			t.Errorf("%v: %+v", args, r)
		}
	}
	for _, command := range []string{"search", "count", "export", "status"} {
		refused(command, "--url", n.URL, "--token", "")
		refused(command, "--url", "http://me:"+wrong+"@"+host)
	}
	c.Stop(0)
	for _, user := range []string{"http://me:" + wrong, "http://" + wrong, "me:" + wrong, "http://me:" + wrong + "/x", "http://me:%" + wrong} {
		refused("search", "--url", user+"@"+host)
	}
}
