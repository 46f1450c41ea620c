package command

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAMemberBehindNATHostsTheMirrorOfAnother(t *testing.T) {
	t.Parallel()
	const guest, host = 0, 1
	c := clustertest.New(t, cluster.Spec{Nodes: 5})
	for _, i := range []int{guest, host} { // nobody listens at their addresses
		settings, err := config.LoadSettings(c.Folder(i))
		check(t, err)
		ip, _, _ := net.SplitHostPort(settings.PeerListen)
		settings.PeerListen = net.JoinHostPort(ip, "0")
		check(t, config.SaveSettings(c.Folder(i), settings))
	}
	c.Up()
	l := newLedger(t, c.Nodes[guest])
	l.write("before", 3000)
	refused := func(want string, args ...string) {
		t.Helper()
		if got := clustertest.Run(t, append([]string{"mirror"}, args...)...); got.Code == 0 || !strings.Contains(got.Stderr, want) {
			t.Errorf("%v: %+v", args, got)
		}
	}
	refused("no member", "host", "../a0000", "--dir", c.Folder(host))
	refused("its own node", "host", "a0001", "--dir", c.Folder(host))
	refused("not a key", "use", "a0001", "--dir", c.Folder(guest))

	offer, folder := clustertest.MustRun(t, "mirror", "host", "a0000", "--dir", c.Folder(host)), filepath.Join(c.Folder(host), config.HostedDir, "a0000")
	if again := clustertest.MustRun(t, "mirror", "host", "a0000", "--dir", c.Folder(host)); again != offer {
		t.Errorf("first:\n%s\nand then:\n%s", offer, again)
	}
	key := regexp.MustCompile(`mirror use (\S+)`).FindStringSubmatch(offer)[1]
	refused("A steward first", "use", key, "--dir", c.Folder(guest))
	clustertest.MustRun(t, "steward", "admit-mirror", filepath.Join(folder, "card.json"), "--dir", c.Dir, "--url", l.node.URL)
	for _, out := range []string{offer, clustertest.MustRun(t, "mirror", "use", key, "--dir", c.Folder(guest))} {
		if !strings.Contains(out, "fully trusted") || strings.Contains(out, "%!") {
			t.Errorf("a command printed:\n%s", out)
		}
	}
	const paired = "This node leads a0000, and its mirror is in step"
	clustertest.AwaitStatus(t, l.node.URL, paired)
	l.write("staged", 20_000)
	l.outlastWitnesses()

	c.Kill(guest)
	l.node.URL = c.Nodes[2].URL
	clustertest.Eventually(t, "the hosted mirror answers", func() bool { return l.item(http.MethodGet, "staged0") == http.StatusOK })
	l.verify("the loss of the node")
	check(t, os.RemoveAll(filepath.Join(c.Folder(guest), config.DataDir)))
	c.Launch(guest)
	l.node.URL = c.Nodes[guest].URL
	clustertest.AwaitStatus(t, l.node.URL, paired)
	l.verify("a refill through a relay")

	runs := func(want bool) {
		t.Helper()
		clustertest.Eventually(t, fmt.Sprint("the mirror runs: ", want), func() bool {
			pid, err := config.Running(folder)
			return err == nil && (pid > 0) == want
		})
	}
	c.Kill(host)
	runs(false)
	c.Launch(host)
	runs(true)
	away := filepath.Join(c.Folder(host), "no-longer-hosted")
	check(t, os.Rename(folder, away))
	folder = away
	runs(false)
}
