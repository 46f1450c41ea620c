package command

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// Nobody listens at the roster's address of nodes 0 and 1, so they can dial and cannot be dialled, as behind NAT. No member relays.
func TestMembersBehindNATWriteAndAreSearchedThroughTheirMirrors(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 5, Mirrors: true, Adjust: func(_ int, s *config.Settings) { s.RelayMbit = 0 }})
	for i := range c.Nodes {
		path := filepath.Join(c.Folder(c.MirrorOf(i)), config.MirrorSettingsFile)
		settings, err := os.ReadFile(path)
		check(t, err)
		check(t, os.WriteFile(path, append(settings, "\nrelay_mbit = 0\n"...), 0o600))
	}
	for i := range 2 {
		settings, err := config.LoadSettings(c.Folder(i))
		check(t, err)
		host, _, err := net.SplitHostPort(c.Nodes[i].PeerAddr)
		check(t, err)
		ports, err := cluster.ReservePorts(1, 0)
		check(t, err)
		t.Cleanup(ports.Release)
		settings.PeerListen = net.JoinHostPort(host, strconv.Itoa(ports.Base))
		check(t, config.SaveSettings(c.Folder(i), settings))
	}
	c.Up()
	l, neighbour := newLedger(t, c.Nodes[0]), client.Client{URL: c.Nodes[1].URL}
	clustertest.Eventually(t, "node 1 names node 0 as out of reach, with a mirror that answers", func() bool {
		network, err := neighbour.Network(t.Context())
		return err == nil && network.Members[0].Unreachable && describeMirror(network.Members[0].Mirror) == "answers"
	})
	if out := clustertest.MustRun(t, "status", "--url", neighbour.URL); !strings.Contains(out, "a0001 has no link to these members, though they are running: a0000.") {
		t.Errorf("status does not name the two:\n%s", out)
	}

	l.write("bulk", 3000)
	l.write("small", 2)
	l.delete("bulk7")
	for _, n := range c.Nodes[1:] {
		l.node.URL = n.URL
		l.verify("asking " + n.Archive)
	}
	clustertest.Eventually(t, "gossip brings the new words, and rules out others", func() bool {
		found, absent := clustertest.Run(t, "search", "erosion", "--url", neighbour.URL), clustertest.Run(t, "search", "zqabsent", "--url", neighbour.URL)
		return found.Code == 0 && strings.Contains(found.Stdout, "a0000") && strings.Contains(absent.Stdout+absent.Stderr, "0 eligible")
	})

	c.Kill(2) // it cannot dial the two when it is back
	c.Kill(c.MirrorOf(0))
	c.Launch(2)
	l.node.URL = c.Nodes[2].URL
	clustertest.Eventually(t, "a restarted member reaches node 0 without its mirror", func() bool {
		other := client.Client{URL: l.node.URL}
		return other.Ready(t.Context()) == nil && l.item(http.MethodGet, "small0") == http.StatusOK
	})
	l.node.URL = neighbour.URL
	if got := l.item(http.MethodGet, "small0"); got != http.StatusServiceUnavailable {
		t.Errorf("with no link and no mirror, a get has status %d", got)
	}
}
