package api

import "testing"

func TestAllIsEveryArchiveHoweverTheListIsSpaced(t *testing.T) {
	f := start(t)
	f.call(200, bulk, feature(1))
	f.want(f.call(200, "POST /search", `{"collections":["all "]}`), "features.0.id", `"r1"`)
}
