package sourcetest

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestASyncFailsIfARestartKeepsItsDeletesFromCounting(t *testing.T) {
	t.Parallel()
	a, proxy := start(t), newSite(t, "")
	node, err := url.Parse(a.node.URL)
	check(t, err)
	a.load(0, "20 added", a.file("log", table(0, 20)))
	restart := sync.OnceFunc(func() {
		a.Kill(0)
		a.Up()
	})
	proxy.set(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/delete") {
			restart()
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	})
	a.node.URL = proxy.url
	a.load(1, "kept 2 records", "--sync", a.file("log", table(2, 20)))
	a.load(0, "2 deleted", "--sync", "log")
}

func TestAPageAmongSeveralFilesHidesNoFailure(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.load(3, "only 1 of 9", "--bulk", a.file("page", collection(`"numberMatched":9,`, numbered(feature, 0, 1))), a.file("log", table(1, 3)))
	a.load(1, "only 1 of 9", "--bulk", "page", "absent")
}
