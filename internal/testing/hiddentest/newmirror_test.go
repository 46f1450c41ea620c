package hiddentest

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAMirrorThatHasYetToConnectHoldsUpNoHiddenRecord(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true, Unadmitted: true})
	for _, other := range []int{1, 2, c.MirrorOf(1), c.MirrorOf(2)} { // with no witnesses, a node waits for its mirror
		c.Launch(other)
	}
	n := nodeOf(t, c, 0)
	path := filepath.Join(n.folder, config.SettingsFile)
	withMirror, err := os.ReadFile(path)
	check(t, err)
	writeUnder := func(settings []byte, properties string) {
		check(t, os.WriteFile(path, settings, 0o600))
		c.Launch(0)
		clustertest.Eventually(t, "the node listens", func() bool {
			_, err := client.Client{URL: n.URL}.Network(t.Context())
			return err == nil
		})
		n.write(http.StatusOK, http.MethodPost, "/bulk", planted(public, 1, 2020, properties))
		c.Stop(0)
	}
	const embargo = `,"tidewater:embargo_until":"2021-01-01"`
	alone := regexp.MustCompile(`(?m)^mirror(_key)? =.*`).ReplaceAll(withMirror, nil)
	writeUnder(alone, "")
	writeUnder(withMirror, embargo)
	writeUnder(alone, embargo)
	writeUnder(withMirror, embargo)
}
