package command

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/testing/clustertest"
)

// mailedCard returns a copy of the node's card as it is now.
func (o outsider) mailedCard(t *testing.T) string {
	card, err := os.ReadFile(o.card())
	check(t, err)
	path := filepath.Join(t.TempDir(), "card.json")
	check(t, os.WriteFile(path, card, 0o600))
	return path
}

func allianceID(t *testing.T, stewardDir string) string {
	return regexp.MustCompile(`Alliance id: (\w+)`).FindStringSubmatch(clustertest.MustRun(t, "steward", "list", "--dir", stewardDir))[1]
}

// foundAlone returns the folder of a steward who has founded an alliance of one node, and gives that its roster.
func foundAlone(t *testing.T, o outsider, card string) string {
	dir := filepath.Join(t.TempDir(), "steward")
	clustertest.MustRun(t, "steward", "init", "--dir", dir)
	clustertest.MustRun(t, "steward", "found", "--dir", dir, "--name", "Former", card)
	copyRoster(t, dir, o.dir)
	return dir
}

func TestOnlyANewcomerThatIsBoundToTheAllianceCountsAsEmpty(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 7)
	mover, released := newOutsider(t, "mover"), newOutsider(t, "released")
	local, mailed := newOutsider(t, "local"), newOutsider(t, "mailed", "--alliance", allianceID(t, c.Dir))
	oldCard := mover.mailedCard(t)
	foundAlone(t, mover, mover.card())
	stop := serveFolder(t, mover.dir)
	mover.write("r", 1)
	stop()
	card, err := os.ReadFile(released.card())
	check(t, err)
	check(t, os.WriteFile(released.card(), []byte(strings.Replace(string(card), `"unused"`, `"new"`, 1)), 0o600))
	for _, card := range []string{local.card(), mailed.mailedCard(t), oldCard, released.card()} {
		said := clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, card, "--url", c.Nodes[0].URL)
		if strings.Contains(said, "may bring records") != (card == oldCard || card == released.card()) {
			t.Errorf("the admission of %s: %s", card, said)
		}
	}

	var missing []string
	clustertest.Eventually(t, "the bound newcomers are ruled out", func() bool {
		page, err := client.Client{URL: c.Nodes[0].URL}.Search(t.Context(), client.Search{})
		check(t, err)
		missing = nil
		for _, m := range page.Coverage.Missing {
			missing = append(missing, m.Archive)
		}
		return !slices.Contains(missing, "local") && !slices.Contains(missing, "mailed")
	})
	if !slices.Contains(missing, "mover") || !slices.Contains(missing, "released") {
		t.Errorf("only %v are missing, so an archive that may bring records counts as empty", missing)
	}

	copyRoster(t, c.Dir, mover.dir)
	check(t, os.RemoveAll(filepath.Join(mover.dir, "roster")))
	serveFolder(t, mover.dir)
	clustertest.Eventually(t, "the mover is ready", func() bool { return mover.node.Ready(t.Context()) == nil })
	mover.verify("joining")
}

func TestABoundNodeGetsNoRecordsBeforeItStartsInItsAlliance(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	wantFailure(t, exitUsage, "not an alliance's id", "node", "init", "--dir", t.TempDir(), "--archive", "a", "--addr", "h:1", "--alliance", "Bay")
	other, bound := newOutsider(t, "other"), newOutsider(t, "bound")
	former, oldCard := foundAlone(t, other, other.card()), bound.mailedCard(t)
	stop := serveFolder(t, other.dir)
	other.write("r", 1)
	stop()
	clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, bound.card(), "--url", c.Nodes[0].URL)

	wantFailure(t, exitFailure, "another alliance", "steward", "admit", "--dir", former, bound.card())
	elsewhere := foundAlone(t, bound, oldCard)
	wantFailure(t, exitFailure, "was made to join", "serve", "--dir", bound.dir)

	data := filepath.Join(bound.dir, "data")
	copyRoster(t, c.Dir, bound.dir)
	check(t, os.RemoveAll(data))
	check(t, os.Rename(filepath.Join(other.dir, "data"), data))
	clustertest.MustRun(t, "accept-loss", "--dir", bound.dir)
	wantFailure(t, exitFailure, "admitted as empty", "serve", "--dir", bound.dir)

	// Once it has started there, it may change alliance like any other.
	check(t, os.RemoveAll(data))
	for _, stewardDir := range []string{c.Dir, elsewhere} {
		copyRoster(t, stewardDir, bound.dir)
		check(t, os.RemoveAll(filepath.Join(bound.dir, "roster")))
		stop := serveFolder(t, bound.dir)
		if stewardDir == elsewhere {
			bound.vouchForNewCharter(t)
		}
		clustertest.Eventually(t, "it is ready", func() bool { return bound.node.Ready(t.Context()) == nil })
		stop()
	}
}
