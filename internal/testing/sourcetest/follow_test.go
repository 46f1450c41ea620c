package sourcetest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/command"
	"tidewater/internal/local/cluster"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// Nodes keep what their sources note in a folder of the tests' own.
func TestMain(m *testing.M) {
	state, err := os.MkdirTemp("", "state")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(state)
	if err := os.Setenv("XDG_STATE_HOME", state); err != nil {
		panic(err)
	}
	clustertest.Main(m, command.Run)
}

// set adds lines to the node's settings.
func (a *archive) set(format string, args ...any) {
	path := filepath.Join(a.Folder(0), config.SettingsFile)
	settings, err := os.ReadFile(path)
	check(a.t, err)
	check(a.t, os.WriteFile(path, fmt.Appendf(settings, "\n"+format+"\n", args...), 0o600))
}

func (a *archive) state(source int) schema.Source {
	network, err := a.node.Network(a.t.Context())
	check(a.t, err)
	return network.Sources[source]
}

// await waits until the first source has some records, and fails with a problem or, if that is "", is well.
func (a *archive) await(records int, problem string) {
	a.t.Helper()
	clustertest.Eventually(a.t, fmt.Sprintf("%d records and the problem %q", records, problem), func() bool {
		s := a.state(0)
		return s.Failing == (problem != "") && strings.Contains(s.Problem, problem) && len(a.records(s.Name)) == records
	})
}

func TestAMirrorThatIsAloneShowsTheSourcesAsFailing(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	a := &archive{t, c, client.Client{URL: c.Nodes[0].MirrorURL, Token: c.Nodes[0].Token}, t.TempDir()}
	a.set("[[source]]\nname = 'log'\nevery = '1s'\nurl = %q", newSite(t, table(0, 3)).url)
	c.Up()
	clustertest.Eventually(t, "the mirror knows the source", func() bool {
		_, err := os.Stat(filepath.Join(c.Folder(c.MirrorOf(0)), "node-sources"))
		return err == nil
	})
	failing := func() bool {
		_, status := a.run("status")
		return strings.Contains(status, "FAILING: only the node follows")
	}
	c.Kill(0)
	clustertest.Eventually(t, "the source fails", failing)
	c.Launch(0)
	clustertest.Eventually(t, "the source is followed again", func() bool { return !failing() })
}

func TestAFollowedSourceThatMayLackRowsFailsAndDeletesNothing(t *testing.T) {
	t.Parallel()
	rows := numbered(feature, 0, 20)
	a, s := newArchive(t), newSite(t, collection("", rows))
	a.set("[[source]]\nname = 'layer'\nevery = '1s'\nurl = %q", s.url)
	a.Up()
	a.await(20, "")
	for problem, text := range map[string]string{
		"another page":       collection(`"exceededTransferLimit":true,`, rows),
		"20 of 5000":         collection(`"numberMatched":5000,`, rows),
		"has no id":          collection("", rows+"17"),
		"delete_many = true": collection("", numbered(feature, 0, 5)),
	} {
		s.serve(text)
		a.await(20, problem)
	}
	s.serve(collection("", numbered(feature, 0, 5)))
	a.Stop(0)
	a.set("delete_many = true")
	a.Up()
	a.await(5, "")
}
