package clustertest

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
)

// ForMembers and ForOwn are values of access for Sites.
const (
	ForMembers = `,"tidewater:visibility":"members"`
	ForOwn     = `,"tidewater:visibility":"own"`
)

// Sites returns records whose id, word, keyword and property are named after their kind. The first is at a place and in a
// year of that kind's own, and the rest are where and when all kinds are.
func Sites(kind string, lon, count int, access string) (lines string) {
	for i := range count {
		lines += fmt.Sprintf(`{"type":"Feature","id":"%s%d","geometry":{"type":"Point","coordinates":[%d,10]},"properties":`+
			`{"datetime":"%d-01-01T00:00:00Z","title":"%[1]s %[5]s","keywords":["%[1]s"],"%[1]s_count":1%[6]s}}`+"\n", kind, i, lon, 1900+lon, strings.Repeat("survey ", 1+i%3), access)
		lon = 50 + i%5
	}
	return lines
}

// Write stores the records that a test starts from, and returns the write's token. It sends them again after a 503, as the API
// asks, since witnesses on a slow disk can take longer than a write waits. Any other failure ends the test.
func Write(t *testing.T, n cluster.Node, lines []byte) (token string) {
	t.Helper()
	Eventually(t, "a write is acknowledged", func() bool {
		var err error
		token, err = client.Client{URL: n.URL, Token: n.Token}.Bulk(t.Context(), n.Archive, lines)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
			t.Log(err)
			return false
		}
		Check(t, err)
		return true
	})
	return token
}

// WriteSites is Write for what Sites returns.
func WriteSites(t *testing.T, n cluster.Node, lines string) {
	t.Helper()
	Write(t, n, []byte(lines))
}

// DeleteSite deletes one record, which must be acknowledged at the first try.
func DeleteSite(t *testing.T, n cluster.Node, id string) {
	t.Helper()
	if status, reply := Request(t, "DELETE", n.URL+"/collections/"+n.Archive+"/items/"+id, n.Token, ""); status/100 != 2 {
		t.Fatal(reply)
	}
}
