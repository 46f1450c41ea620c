package api

import (
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/bucket"
)

func TestATableHasABoundOnlyIfItMayHideALargerBucket(t *testing.T) {
	for _, c := range []struct {
		limit  int
		beyond int64
		want   string
	}{{1, 0, ""}, {1, 5, ""}, {1, 6, "6"}, {2, 0, ""}, {2, 1, "1"}} {
		table := bucket.Table{Buckets: []bucket.Bucket{{Key: bucket.Key{Text: "dune"}, Count: 5}}, Overflow: 9, Beyond: c.beyond}
		text := append(appendTable([]byte(`{"name":""`), &bucket.Grouping{Kind: bucket.Keyword, Limit: c.limit}, table), '}')
		if got := gjson.GetBytes(text, "hidden_up_to").Raw; got != c.want || !gjson.ValidBytes(text) {
			t.Errorf("%+v: %s", c, text)
		}
	}
}
