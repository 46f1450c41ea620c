package command

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/testing/clustertest"
)

func TestDeleteObeysOrRefusesEveryCondition(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, 1).Nodes[0]
	var lines []byte
	for i, tag := range []string{"oil, crude", "oil", "crude", "1,2-dichloroethane", "1"} {
		lines = fmt.Appendf(lines, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","title":"spill","keywords":[%q]}}`+"\n", i, tag)
	}
	_, err := client.Client{URL: n.URL, Token: n.Token}.Bulk(t.Context(), n.Archive, lines)
	check(t, err)
	deleting := func(args ...string) []string {
		return append([]string{"delete", "--url", n.URL, "--token", n.Token}, args...)
	}
	wantFailure(t, exitUsage, "is not syntax", deleting("spill !(oil OR crude)")...)
	wantFailure(t, exitUsage, "is not syntax", deleting("spill - oil")...)
	wantFailure(t, exitUsage, "one tag or several", deleting("--keyword", "oil, crude")...)
	wantFailure(t, exitUsage, "one tag or several", deleting("--keyword", "1,2-dichloroethane")...)
	wantFailure(t, exitUsage, "--until is given twice", deleting("--until", "2019", "--until=2024")...)
	wantFailure(t, exitUsage, "--dry-run is given twice", deleting("--all", "--dry-run", "--dry-run=false")...)
	for _, c := range []struct{ keyword, want string }{{`"oil, crude"`, "Deleted 1 record"}, {"oil,crude", "Deleted 2 records"}} {
		if out := clustertest.MustRun(t, deleting("--keyword", c.keyword, "--keyword", "none", "--until", "2024", "--until", "2024")...); !strings.Contains(out, c.want) {
			t.Errorf("--keyword %s: %s", c.keyword, out)
		}
	}
}
