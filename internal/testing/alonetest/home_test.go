package alonetest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func withHomeLease(s *config.Settings) { s.HomeLease = new(10 * time.Minute) }

func (p *pair) read(want int, path string) gjson.Result {
	p.t.Helper()
	status, reply := clustertest.Request(p.t, "GET", p.office.URL+path, p.office.Token, "")
	if status != want {
		p.t.Fatalf("%s: got %d, and not %d: %s", path, status, want, reply)
	}
	return gjson.Parse(reply)
}

func TestAnOfficeWhosePartnerIsOffWorksOnAndIsToldSo(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, withHomeLease)
	sync := func(rows string) []string {
		return []string{"import", "--source", "log", "--sync", "--whole", "--retry-for", "0s", table(t, rows)}
	}
	p.run(0, "2 added", sync("1,2024-03-14,erosion\n2,2024-03-15,erosion\n")...)
	p.cutOff()

	edited := sync("1,2024-03-14,sheen\n3,2024-03-16,erosion\n")
	p.run(4, "NOT YET SAVED: queued 2 records into a0000: 1 added, 1 replaced, 0 unchanged, 1 deleted", edited...)
	p.run(4, "NOT YET SAVED: queued the delete of 1 record", "delete", "--retry-for", "0s", "--where", "id = 'pier0'")
	p.run(3, "UNCONFIRMED: this node has been cut off", "search", "--archive", "a0000", "sheen")
	p.run(3, "UNCONFIRMED", "count")
	p.run(1, "UNCONFIRMED: a0000 has been cut off", "status")
	page := p.read(200, "/search?collections=a0000&min_coverage=0.5&count=true&sortby=-relevance&q=pier,sheen")
	if page.Get("numberMatched").Int() != 3 || page.Get("coverage.status").Str != "partial" || time.Since(page.Get("coverage.unconfirmed_since").Time()) > time.Minute {
		t.Error(page)
	}
	p.read(503, "/search?collections=a0000")
	p.read(503, "/collections/a0000/items/pier1")
	p.read(503, "/readyz")
	if page := p.read(200, "/changes?collections=a0000&min_coverage=0&cursor=start"); page.Get("features.#").Int() > 0 {
		t.Error(page)
	}

	time.Sleep(10 * time.Minute)
	if page := p.read(200, "/search?collections=a0000&min_coverage=0"); page.Get("features.#").Int() > 0 {
		t.Error("after its home lease:", page)
	}
	p.run(1, "shows none of its records", edited...)
	p.Up()
	p.partnerFinds(map[string]int64{"erosion": 1, "sheen": 1, "pier": 2})
	p.run(0, "Loaded 2 records", edited...)
}

// takeOtherData starts the office on the records pier0 to pier8, which were written under another key.
func (p *pair) takeOtherData(flags ...string) {
	other := clustertest.Start(p.t, 1)
	clustertest.WriteSites(p.t, other.Nodes[0], clustertest.Sites("pier", 1, 9, ""))
	p.takeDataOf(other, flags...)
}

func (p *pair) takeDataOf(other *clustertest.Cluster, flags ...string) {
	other.Stop(0)
	p.Stop(0)
	p.putBack(other.Folder(0))
	clustertest.MustRun(p.t, append([]string{"accept-loss", "--dir", p.Folder(0)}, flags...)...)
	p.Up()
	clustertest.WriteSites(p.t, p.office, clustertest.Sites("reef", 1, 1, ""))
}

func TestDataUnderANewKeyOwesUnlessItsOperatorSawTheOldNodeEnd(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, withHomeLease)
	p.takeOtherData()
	header, reply := p.queue(202, "DELETE", "/items/pier0", "")
	if !strings.Contains(reply.Get("description").Str, "vouch --ended") {
		t.Error(reply)
	}
	p.queue(503, "DELETE", "/items/pier0", "")
	p.queue(202, "POST", "/bulk", clustertest.Sites("pier", 1, 1, clustertest.ForOwn))
	p.partnerFinds(map[string]int64{"pier": 8})
	p.run(0, "Deletes and hidings take effect at once, but are only queued for another", "status")
	p.queue(202, "GET", header.Get("Location"), "")
	clustertest.MustRun(t, "vouch", "--ended", "--dir", p.Folder(0))
	time.Sleep(5 * time.Second)
	p.queue(200, "GET", header.Get("Location"), "")

	p.takeOtherData("--ended")
	p.queue(204, "DELETE", "/items/pier0", "")
}

func TestOnlyAConfirmedNodeAsksForTheWordThatEndsItsDebt(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, withHomeLease)
	p.takeOtherData()
	p.run(0, "vouch --ended", "status")
	doesNotAsk := func(state string) {
		t.Helper()
		r := clustertest.Run(t, "status", "--url", p.office.URL, "--token", p.office.Token)
		if out := r.Stdout + r.Stderr; !strings.Contains(out, state) || strings.Contains(out, "--ended") {
			t.Errorf("want %q, and no advice that would vouch for this disk: %s", state, out)
		}
	}
	p.cutOff()
	doesNotAsk("cut off from its witnesses")
	p.Stop(0)
	p.Launch(0)
	time.Sleep(5 * time.Second)
	doesNotAsk("recovering")
}

func TestABadHomeLeaseIsRefused(t *testing.T) {
	for _, value := range []string{`"-1h"`, `"7d"`, `168`, `"9000h"`} {
		dir := t.TempDir()
		clustertest.Check(t, os.WriteFile(filepath.Join(dir, config.SettingsFile), []byte("archive = \"a\"\nhome_lease = "+value), 0o600))
		if _, err := config.LoadSettings(dir); err == nil || !strings.Contains(err.Error(), "home_lease") {
			t.Errorf("%s: %v", value, err)
		}
	}
}
