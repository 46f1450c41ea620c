package meaningtest

import (
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestADeleteByAPrefixSparesRecordsThatHaveItsWordsApart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	n := c.Nodes[0]
	write(t, n, feature("2a", `"title":"Sentinel-2A scene"`), feature("1", `"title":"Sentinel-1 scene of 2019"`),
		feature("wall", `"title":"Sea wall repairs"`), feature("level", `"title":"Sea level at the wall"`))
	for _, words := range []string{"Sentinel-2*", `"sea wal*"`} {
		clustertest.MustRun(t, "delete", "--url", n.URL, "--token", n.Token, words)
	}
	if left := get(t, n.URL+"/search?"+clustertest.PatientParam).Get("features.#.id").Raw; left != `["1","level"]` {
		t.Errorf("%s are left", left)
	}
}
