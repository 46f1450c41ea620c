package sourcetest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func (a *archive) publish(source, says string, args ...string) string {
	a.t.Helper()
	return a.expect(0, says, append([]string{"publish", "--source", source}, args...)...)
}

func TestNoEditOfAHiddenRowPublishesIt(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	tests := map[string]func(*archive){}
	for name, c := range map[string]struct{ first, edited, flag string }{
		"an id and two values": {"id,date,title\nA17,2024,nest\n", "id,date,title\nB3,2023,turtle nest\n", "--whole"},
		"a part":               {"date,title\n2024,nest\n", "date,title\n2023,turtle nest\n", "--append"},
		"a sync":               {"date,title\n2024,nest\n", "date,title\n2023,turtle nest\n", "--sync"},
		"a blank cell":         {"date,title\n2024,nest\n", "date,title,tidewater:visibility\n2023,turtle nest,\n", "--append"},
	} {
		tests[name] = func(a *archive) {
			a.loadAs(name, 0, "", c.first)
			a.hideTitled(name, "nest")
			a.loadAs(name, 0, "Held back 1 new row", c.edited, c.flag, "--whole", "--visibility", "public")
			if hidden := a.hidden(name); len(hidden) != len(a.records(name)) || hidden[len(hidden)-1] != "turtle nest" {
				a.t.Errorf("only %q are hidden", hidden)
			}
		}
	}
	onOneNode(t, tests)
}

func TestPublishingTakesOnlyWhatIsHeldBack(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	rows := withWishes + "0,2024,nest,own\n1,2024,pier,\n"
	a.loadAs("log", 0, "", rows)
	a.hides("log", "nest")
	rows += "2,2024,dock,public\n3,2024,den,members\n" + numbered("#,2024,new #,", 4, 9)
	a.loadAs("log", 0, "Held back 5 new rows", rows, "--dry-run")
	a.loadAs("log", 0, "publish --source 'log' --dry-run", rows)
	a.loadAs("log", 0, "9 unchanged", rows)
	a.hide("log4")
	a.patch("log5", `"title":"edited"`)
	a.loadAs("log", 0, "", strings.NewReplacer("new 5", "edited", "new 6,", "new 6,own", "new 7,", "new 7,public", "new 8", "renamed").Replace(rows))
	a.publish("log", "would publish 2 records", "--dry-run")
	a.hides("log", "den", "edited", "nest", "new 4", "new 6", "renamed")
	a.publish("log", "Published 1 record", "--where", "title = 'edited' OR title = 'nest'")
	a.publish("log", "Published 1 record")
	a.loadAs("log", 0, "", rows, "--sync")
	a.hides("log", "den", "nest", "new 4", "new 6")
}

func TestANewRowTakesAnEmbargoAndOutlastsItsSourcesSetting(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("log", 0, "", nestsFrom(7), "--visibility", "own")
	a.patch("log7", `"tidewater:embargo_until":"2999-01-01"`)
	a.loadAs("log", 0, "Held back 1 new row", nestsFrom(6))
	a.loadAs("log", 0, "", nestsFrom(6), "--visibility", "public")
	a.hides("log", "nest 6", "nest 7")
	if got := a.records("log")["log6"].Get("properties"); got.Get("tidewater:embargo_until").Str != "2999-01-01T00:00:00Z" || got.Get("tidewater:visibility").Exists() {
		t.Errorf("the new record has %s", got)
	}
}

func TestAFilesOwnHiddenRowsHoldBackNoneOfItsFirstImport(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.loadAs("log", 0, "", "id,date,title,pad,tidewater:visibility\n0,2024,nest,,own\n"+numbered("#,2024,pier,"+strings.Repeat("x", 50_000)+",", 1, 400))
	if out := a.publish("log", "", "--dry-run"); !strings.Contains(out, "would publish 0 records") {
		t.Error(out)
	}
}

func TestNewRowsCanBeLetThroughAndHeldBackAgain(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("log", 0, "", nestsFrom(8))
	a.hide("log8")
	a.publish("log", "are not held back", "--new-rows", "public")
	a.loadAs("log", 0, "1 added", nestsFrom(7))
	a.publish("log", "are held back", "--new-rows", "held")
	a.loadAs("log", 0, "1 added", nestsFrom(6))
	a.hides("log", "nest 6", "nest 8")
}

func TestHidingIsRememberedThroughADeleteAPurgeAndARestore(t *testing.T) {
	t.Parallel()
	a, backup := start(t), filepath.Join(t.TempDir(), "backup")
	a.loadAs("open", 0, "", nestsFrom(7))
	a.hide("open7")
	a.expect(0, "", "delete", "--all")
	clustertest.MustRun(t, "purge", "--dir", a.Folder(0))
	clustertest.MustRun(t, "backup", "--dir", a.Folder(0), "--to", backup)
	a.Kill(0)
	clustertest.MustRun(t, "restore", "--dir", a.Folder(0), "--from", backup)
	a.Up()
	a.dir = t.TempDir()
	a.loadAs("open", 0, "Held back 1 new row", "date,title\n2025,turtle\n")
	a.loadAs("closed", 0, "Held back 1 new row", nestsFrom(7), "--id-prefix", "open")
	a.hides("", "nest 7", "turtle")
}

func TestAHiddenSourcesRowIsHeldBackInAnotherAndNotInItsOwn(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	for _, source := range []string{"nests", "cores"} {
		a.loadAs(source, 0, "", nestsFrom(7), "--visibility", "own")
		a.expect(0, "", "delete", "--source", source)
		a.loadAs(source, 0, "", nestsFrom(7), "--visibility", "own")
	}
	a.loadAs("nests", 0, "1 deleted", nestsFrom(8), "--sync", "--whole")
	a.loadAs("cores", 0, "Held back 1 new row", "id,date,title\n7,2024,moved\n", "--append", "--id-prefix", "nests")
	a.loadAs("cores", 0, "", "id,date,title\n7,2024,moved\n", "--append", "--id-prefix", "nests", "--visibility", "public")
	a.loadAs("cores", 0, "", nestsFrom(7), "--append", "--visibility", "public")
	a.hides("cores", "moved")
}

func TestAFileThatMovesPublishesNoEditedRow(t *testing.T) {
	t.Parallel()
	a := start(t)
	const rest = "2024,pier\n2024,dock\n"
	a.loadAs("before", 0, "", "date,title\n2024,nest\n"+rest, "--id-prefix", "")
	a.hideTitled("before", "nest")
	a.loadAs("after", 0, "Held back 1 new row", "date,title\n2023,turtle\n"+rest, "--id-prefix", "", "--replace")
	a.loadAs("other", 0, "", "date,title\n2020,buoy\n")
	a.hides("", "nest", "turtle")
}

func TestAMirrorThatLeadsHoldsBackNewRows(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 4, Mirrors: true})
	c.Up()
	clustertest.AwaitStatus(t, c.Nodes[0].MirrorURL, "The node leads a0000")
	a := &archive{t, c, client.Client{URL: c.Nodes[0].URL, Token: c.Nodes[0].Token}, t.TempDir()}
	a.loadAs("log", 0, "", nestsFrom(8))
	a.hide("log8")
	a.expect(0, "", "delete", "--all")
	c.Kill(0)
	a.node.URL = c.Nodes[0].MirrorURL
	a.loadAs("log", 0, "Held back 1 new row", "date,title\n2025,turtle\n")
	a.publish("log", "Published 1 record")
}

func TestAFollowedSourceHoldsBackItsNewRows(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := newArchive(t), newSite(t, "date,title\n2024,nest\n2024,pier\n")
	a.set("[[source]]\nname = 'log'\nevery = '1s'\nwhole = true\nurl = %q", s.url)
	a.Up()
	a.await(2, "")
	a.hideTitled("log", "nest")
	s.serve("date,title\n2023,turtle\n2024,pier\n2025,dock\n")
	a.await(3, "")
	a.hides("log", "dock", "turtle")
}

func TestNothingThatABoatSaysPublishesARowThatTheShoreHides(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	const head = "date,title,tidewater:visibility\n"
	shore.hideTitled(boat.syncAndForward(shore, head+"2024,nest,public\n"), "nest")
	shore.hides(boat.syncAndForward(shore, head+"2023,turtle,public\n"), "turtle")

	// The new record is forwarded before the old one is deleted.
	boat.loadAs("log", 0, "1 added", head+"2022,turtle nest,\n", "--append")
	boat.forward(shore, 0, "Held back 1 new row")
	source := boat.syncAndForward(shore, head+"2022,turtle nest,\n")
	shore.hides(source, "turtle nest")
	shore.publish(source, "Published 1 record")
	shore.hides(source)
}

func TestNoHiddenRowLeavesOrReturnsAtANodeThatHoldsNoneBack(t *testing.T) {
	t.Parallel()
	a := start(t)
	node, err := url.Parse(a.node.URL)
	check(t, err)
	a.node.URL = clustertest.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/publish") {
			http.NotFound(w, r)
			return
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	})
	a.loadAs("nests", 0, "2 added", nestsFrom(7), "--visibility", "own")
	a.loadAs("nests", 1, "runs 0.5.0", nestsFrom(8), "--sync", "--whole")
	a.loadAs("open", 1, "runs 0.5.0", nestsFrom(8))
	a.hides("", "nest 7", "nest 8")

	a.expect(0, "", "delete", "--all")
	a.loadAs("open", 0, "1 added", nestsFrom(8))
	key := sha256.Sum256([]byte(a.Nodes[0].Archive + "\x00" + a.node.Token))
	a.file(fmt.Sprintf("tidewater/tidewater-hidden-0-%.8x-1.json", key), "{}")
	a.loadAs("open", 1, "runs 0.5.0", nestsFrom(7))

	// The other machine is upgraded, and a sync there deletes the last hidden record.
	old := a.node.URL
	a.dir, a.node.URL = t.TempDir(), node.String()
	a.hide("open8")
	a.loadAs("open", 0, "1 deleted", withWishes+"9,2024,pier,public\n", "--sync", "--delete-many", "--new-layout")
	a.node.URL = old
	a.loadAs("open", 1, "runs 0.5.0", nestsFrom(8))
}
