package sourcetest

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/model/sources"

	"tidewater/internal/testing/clustertest"
)

// overtakenAt returns a line on which another machine imports r8 as a Gull, just before the nth request that has some text.
func (a *archive) overtakenAt(n int, text string) *archive {
	newer := strings.Replace(numbered(feature, 8, 9), `"Tern"`, `"Gull","tidewater:source":"log"`, 1)
	return a.behind(func(body string) bool {
		if !strings.Contains(body, text) {
			return true
		}
		if n--; n == 0 {
			if did, err := a.node.Import(a.t.Context(), a.Nodes[0].Archive, []byte(newer), sources.Access{}, sources.Intent{}); did.Replaced != 1 {
				a.t.Errorf("the newer import did %+v: %v", did, err)
			}
		}
		return true
	})
}

func TestASyncUndoesNoLaterImportOfAnotherMachine(t *testing.T) {
	t.Parallel()
	a := start(t)
	rows := numbered(feature, 0, 8)
	edited := strings.Replace(numbered(feature, 8, 9), "Tern", "Skua", 1)
	for name, c := range map[string]struct {
		request   int
		text, row string
		flags     []string
	}{
		"before its first write":   {1, "Skua", edited, nil},
		"before it replaces":       {3, "Skua", edited, nil},
		"when it saves no copy":    {1, "Skua", edited, []string{"--no-backup"}},
		"before it lists a delete": {1, `"id":"r7"`, "", []string{"--whole"}},
	} {
		a.load(0, "", "--source", "log", a.file("log", numbered(feature, 0, 9)))
		code, out := a.overtakenAt(c.request, c.text).run(append([]string{"import", "--source", "log", "--sync", a.file("older", rows+c.row)}, c.flags...)...)
		if title := a.records("log")["r8"].Get("properties.title").Str; title != "Gull" || code != 1 || !strings.Contains(out, "another import") {
			t.Errorf("%s: r8 is %q, and the exit code %d:\n%s", name, title, code, out)
		}
	}
}

// before returns a line that takes a step before the first request that has some text.
func (a *archive) before(text string, step func()) *archive {
	step = sync.OnceFunc(step)
	return a.behind(func(body string) bool {
		if strings.Contains(body, text) {
			step()
		}
		return true
	})
}

// elsewhere returns an import by another machine, which begins now if it is a sync. It sends some rows of the source "log".
func (a *archive) elsewhere(isSync bool, access sources.Access) func(rows string) {
	var intent sources.Intent
	if isSync {
		greeting, err := a.node.Import(a.t.Context(), a.Nodes[0].Archive, nil, sources.Access{}, sources.Intent{DryRun: true})
		check(a.t, err)
		intent.Since = greeting.Moment
	}
	return func(rows string) {
		rows = strings.ReplaceAll(rows, `"Tern"`, `"Tern","tidewater:source":"log"`)
		if _, err := a.node.Import(a.t.Context(), a.Nodes[0].Archive, []byte(rows), access, intent); err != nil {
			a.t.Error(err)
		}
	}
}

func TestASyncThatIsWritingAddsNoRowThatALaterOneHasDeleted(t *testing.T) {
	t.Parallel()
	a := start(t)
	older, newer := a.file("older", table(0, 21)), a.file("newer", table(0, 20))
	a.load(0, "21 added", "--source", "log", older)
	a.before(`"id":"r20"`, func() { a.run("import", "--source", "log", "--sync", "--whole", newer) }).
		load(1, "another import", "--source", "log", "--sync", older)
	a.holds("log", 20)
}

func TestASyncStillAddsRowsBesideALaterPart(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.load(0, "", "--source", "log", "--visibility", "own", a.file("log", numbered(feature, 0, 8)))
	a.before(`"id":"r8"`, func() { a.elsewhere(false, sources.Access{})(numbered(feature, 20, 21)) }).
		load(0, "1 added", "--source", "log", "--sync", a.file("log", numbered(feature, 0, 9)))
}

func TestAnOvertakenSyncLiftsNoSetting(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		later       sources.Access
		flag, value string
	}{
		{sources.Access{Visibility: "own"}, "--visibility", "public"},
		{sources.Access{Visibility: "own"}, "--visibility", "members"},
		{sources.Access{Embargo: "2999-01-01"}, "--embargo-until", "2998-01-01"},
	} {
		a, rows := start(t), numbered(feature, 0, 8)
		a.load(0, "", "--source", "log", a.file("log", rows))
		a.before(`"id":"r8"`, func() { a.elsewhere(false, c.later)(rows) }).
			load(1, "another import", "--source", "log", "--sync", c.flag, c.value, a.file("log", numbered(feature, 0, 9)))
		a.holds("log", 8)
		for id, held := range a.records("log") {
			if is := sources.Stated([]byte(held.Raw)); is.Parsed() != c.later.Parsed() {
				t.Errorf("%s %s: %s has %v", c.flag, c.value, id, is)
			}
		}
	}
}

func TestAnEarlierSyncDoesNotStopALaterOne(t *testing.T) {
	t.Parallel()
	a, rows := start(t), numbered(feature, 0, 9)
	a.load(0, "", "--source", "log", a.file("log", rows))
	earlier := a.elsewhere(true, sources.Access{})
	a.before("ids_only", func() { earlier(rows) }).
		load(0, "9 replaced", "--source", "log", "--sync", a.file("log", strings.ReplaceAll(rows, "Tern", "Skua")))
}

func TestASyncTellsOfRowsThatAnEarlierOneAddedAfterItsListing(t *testing.T) {
	t.Parallel()
	a, rows := start(t), numbered(feature, 0, 9)
	a.load(0, "", "--source", "log", a.file("log", rows))
	earlier, listings := a.elsewhere(true, sources.Access{}), 0
	a.behind(func(body string) bool {
		if strings.Contains(body, "ids_only") {
			if listings++; listings == 2 {
				earlier(numbered(feature, 9, 10))
			}
		}
		return true
	}).load(1, "kept 1 record", "--source", "log", "--sync", a.file("log", rows))
}

func TestKnownRowThatAnEarlierSyncAddsJustBeforeALaterOneWrites(t *testing.T) {
	t.Parallel()
	a, rows := start(t), numbered(feature, 0, 9)
	a.load(0, "", "--source", "log", a.file("log", rows))
	earlier := a.elsewhere(true, sources.Access{})
	code, out := a.before(`"id":"r8"`, func() { earlier(numbered(feature, 9, 10)) }).run("import", "--source", "log", "--sync", a.file("log", rows))
	if code != 0 || len(a.records("log")) != 10 {
		t.Errorf("this known bug no longer shows: make it an ordinary test\n%s", out)
	}
}

// besideAPart syncs rows over r0 to r7, while another machine appends a part before the first write.
func besideAPart(t *testing.T, rows string) (a *archive, code int, out string) {
	t.Helper()
	a = start(t)
	a.load(0, "", "--source", "log", a.file("log", numbered(feature, 0, 8)))
	code, out = a.before("ids_only", func() { a.elsewhere(false, sources.Access{})(numbered(feature, 20, 21)) }).
		run("import", "--source", "log", "--sync", a.file("log", rows))
	return a, code, out
}

func TestASyncHidesAndAddsRowsAfterAPartThatCameWhileItRead(t *testing.T) {
	t.Parallel()
	a, _, out := besideAPart(t, strings.Replace(numbered(feature, 0, 9), `"Tern"`, `"Tern","tidewater:visibility":"own"`, 1))
	if held := a.records("log"); len(held) != 10 || sources.Stated([]byte(held["r0"].Raw)).Visibility != "own" {
		t.Errorf("the source has %d records, and r0 is %s\n%s", len(held), held["r0"].Raw, out)
	}
}

func TestKnownCorrectionThatAPartHoldsUp(t *testing.T) {
	t.Parallel()
	a, code, out := besideAPart(t, strings.Replace(numbered(feature, 0, 8), "Tern", "Skua", 1))
	if code != 1 || a.records("log")["r0"].Get("properties.title").Str != "Tern" {
		t.Errorf("this known bug no longer shows: make it an ordinary test\n%s", out)
	}
}

func TestKnownNewRowThatAnOverlappingSyncHoldsUp(t *testing.T) {
	t.Parallel()
	a, rows := start(t), numbered(feature, 0, 8)
	a.load(0, "", "--source", "log", a.file("log", rows))
	code, out := a.before(`"id":"r8"`, func() { a.elsewhere(true, sources.Access{})(rows) }).
		run("import", "--source", "log", "--sync", a.file("log", numbered(feature, 0, 9)))
	if code != 1 || len(a.records("log")) != 8 {
		t.Errorf("this known bug no longer shows: make it an ordinary test\n%s", out)
	}
}

// returnsAfterARestart reports whether a sync that is held at its write adds a row which a later one has deleted before a restart.
func returnsAfterARestart(t *testing.T, meanwhile func(*archive)) bool {
	t.Parallel()
	a := start(t)
	older, newer := a.file("older", table(0, 21)), a.file("newer", table(0, 20))
	a.load(0, "21 added", "--source", "log", older)
	var deleted atomic.Bool
	_, out := a.before(`"id":"r20"`, func() {
		a.run("import", "--source", "log", "--sync", "--whole", newer)
		deleted.Store(len(a.records("log")) == 20)
		a.Stop(0)
		meanwhile(a)
		a.Up()
	}).run("import", "--source", "log", "--sync", older)
	if t.Log(out); !deleted.Load() {
		t.Fatal("the later sync has deleted nothing")
	}
	return len(a.records("log")) != 20
}

func TestASyncAddsNoDeletedRowAfterARestart(t *testing.T) {
	if returnsAfterARestart(t, func(*archive) {}) {
		t.Error("the deleted row is back")
	}
}

func TestKnownDeletedRowThatASyncAddsAfterAPurge(t *testing.T) {
	if !returnsAfterARestart(t, func(a *archive) { clustertest.MustRun(t, "purge", "--dir", a.Folder(0)) }) {
		t.Error("this known bug no longer shows: make it an ordinary test")
	}
}
