package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAMachineThatIsCutOffGivesWayToABetterAnswer(t *testing.T) {
	machine := func(status int, coverage string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprintf(w, `{"features":[],"coverage":%s}`, coverage)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	cutOff := machine(http.StatusOK, `{"status":"partial","answered":0,"missing":[{"archive":"a","reason":"recovering"},{"archive":"b","reason":"unreachable"}]}`)
	for lacks, other := range []string{
		machine(http.StatusOK, `{"status":"complete","answered":2,"missing":[]}`),
		machine(http.StatusOK, `{"status":"partial","answered":1,"missing":[{"archive":"b","reason":"recovering"}]}`),
		machine(http.StatusUnauthorized, "null"),
	} {
		if page, err := (Client{URL: cutOff + "," + other}).Search(t.Context(), Search{}); err != nil || len(page.Coverage.Missing) != lacks {
			t.Errorf("want %d missing, got %+v: %v", lacks, page, err)
		}
	}
}
