package command

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestStatusSaysWhyNeitherANodeNorItsMirrorAnswers(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 4, Mirrors: true})
	c.Up()
	newLedger(t, c.Nodes[0]).write("r", 1)
	shows := func(state string) {
		clustertest.Eventually(t, "the node is shown as down, and its mirror as "+state, func() bool {
			return regexp.MustCompile(`(?m)^a0000 .* down +` + state).MatchString(clustertest.Run(t, "status", "--url", c.Nodes[1].URL).Stdout)
		})
	}
	c.Stop(0)
	shows("answers")
	c.Stop(c.MirrorOf(0))
	check(t, os.RemoveAll(filepath.Join(c.Folder(c.MirrorOf(0)), config.DataDir)))
	c.Launch(c.MirrorOf(0))
	shows("NO ANSWER")

	check(t, os.WriteFile(filepath.Join(c.Folder(0), config.DataDir, "store", "catalogue"), []byte("damaged"), 0o600))
	removeSpares(t, c.Folder(0))
	c.Launch(0)
	clustertest.Eventually(t, "status names the damaged file", func() bool {
		return strings.Contains(clustertest.Run(t, "status", "--url", c.Nodes[0].URL).Stderr, "catalogue")
	})
}

func TestANodeIsRemovedThroughItselfWhileAnotherIsOff(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 5)
	c.Settle()
	clustertest.MustRun(t, "steward", "remove", "--dir", c.Dir, "a0004", "--url", c.Nodes[4].URL)
	c.Kill(2)
	// Two of four do not settle a step, but they go on writing.
	wantFailure(t, exitFailure, "--url of another member", "steward", "remove", "--dir", c.Dir, "a0003", "--url", c.Nodes[3].URL, "--wait", "1s")
	newLedger(t, c.Nodes[0]).write("later", 1)
}

// slowRelay passes connections on to addr, at about 200 KB a second each, and returns its own address.
func slowRelay(t *testing.T, addr string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		for piece := make([]byte, 10_000); err == nil; time.Sleep(50 * time.Millisecond) {
			n, readErr := near.Read(piece)
			_, err = far.Write(piece[:n])
			err = errors.Join(err, readErr)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

func TestALoneNodeWaitsForAMirrorBehindASlowLink(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	settings, err := config.LoadSettings(c.Folder(0))
	check(t, err)
	path := filepath.Join(c.Folder(0), config.SettingsFile)
	text, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, []byte(strings.Replace(string(text), settings.Mirror, slowRelay(t, settings.Mirror), 1)), 0o600))
	c.Up()
	newLedger(t, c.Nodes[0]).write("small", 1)
	_, err = client.Client{URL: c.Nodes[0].URL, Token: c.Nodes[0].Token}.Bulk(t.Context(), "a0000",
		[]byte(`{"type":"Feature","id":"large","properties":{"datetime":"2020-01-01T00:00:00Z","noise":"`+noise(1_200_000)+`"}}`))
	check(t, err)
}

// noise returns text that does not compress.
func noise(bytes int) string {
	var text strings.Builder
	for text.Len() < bytes {
		text.WriteString(rand.Text())
	}
	return text.String()
}
