package recipes

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func awaitLog(t *testing.T, dir, text string, times int) {
	t.Helper()
	clustertest.Eventually(t, "the log says "+text, func() bool {
		log, _ := os.ReadFile(filepath.Join(dir, config.LogFile))
		return strings.Count(string(log), text) >= times
	})
}

func adjust(t *testing.T, dir string, change func(*config.Settings)) {
	settings, err := config.LoadSettings(dir)
	check(t, err)
	change(&settings)
	check(t, config.SaveSettings(dir, settings))
}

// dropByHangUp takes the mirror out of a running node's settings.
func dropByHangUp(t *testing.T, dir string) {
	check(t, config.SetMirror(dir, "", config.Defaults().MirrorKey))
	pid, err := config.Running(dir)
	if pid == 0 {
		t.Fatal("the node is not running: ", err)
	}
	check(t, syscall.Kill(pid, syscall.SIGHUP))
}

func TestARestartOntoABusyPortGoesBackToTheFormerSettings(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	busy, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer busy.Close()
	adjust(t, c.Folder(0), func(s *config.Settings) { s.Listen = busy.Addr().String() })
	dropByHangUp(t, c.Folder(0))
	awaitLog(t, c.Folder(0), "address already in use", 1)
	clustertest.Eventually(t, "the node is ready", func() bool { return client.Client{URL: c.Nodes[0].URL}.Ready(t.Context()) == nil })
}

func TestASlowUploadDoesNotHoldUpAChangeOfMirror(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	n := c.Nodes[0]
	upload, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(n.URL, "http://"))
	check(t, err)
	defer upload.Close()
	fmt.Fprintf(upload, "POST /collections/%s/bulk HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 8000000\r\n\r\n", n.Archive, n.Token)
	_, err = upload.Read(make([]byte, 1)) // so the request is under way
	check(t, err)
	go func() {
		for clock.Sleep(t.Context(), 100*time.Millisecond) {
			fmt.Fprint(upload, strings.Repeat("\n", 2000))
		}
	}()
	dropByHangUp(t, c.Folder(0))
	clustertest.Eventually(t, "the port refuses requests by a reply", func() bool {
		return strings.Contains(fmt.Sprint(client.Client{URL: n.URL}.Ready(t.Context())), "503")
	})
	awaitLog(t, c.Folder(0), "msg=started", 2)
}

func TestAHostedMirrorFollowsItsFolderAndItsHost(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 2)
	host, guest := c.Folder(0), c.Nodes[1].Archive
	started := "msg=started mirror_of=" + guest
	clustertest.MustRun(t, "mirror", "host", guest, "--dir", host)
	awaitLog(t, host, started, 1)

	folder := filepath.Join(host, config.HostedDir, guest)
	pid, err := config.Running(folder)
	if pid == 0 {
		t.Fatal("the mirror is not running: ", err)
	}
	func() {
		check(t, syscall.Kill(pid, syscall.SIGSTOP)) // so that it never sees the folder missing
		defer func() { check(t, syscall.Kill(pid, syscall.SIGCONT)) }()
		check(t, os.Rename(folder, host+"-former"))
		clustertest.MustRun(t, "mirror", "host", guest, "--dir", host)
	}()
	awaitLog(t, host, started, 2)

	c.Stop(0)
	adjust(t, host, func(s *config.Settings) { s.PeerListen = "127.0.0.1:0" })
	c.Launch(0)
	awaitLog(t, host, started+" listen=127.0.0.1:0", 1)
}

func TestHostingAMirrorEndsNoCommandThatHoldsTheFolder(t *testing.T) {
	t.Parallel()
	c, pipe := clustertest.New(t, cluster.Spec{Nodes: 2}), filepath.Join(t.TempDir(), "s3.toml")
	check(t, syscall.Mkfifo(pipe, 0o600))
	restored := make(chan clustertest.Result, 1)
	go func() {
		defer close(restored)
		restored <- clustertest.Run(t, "restore", "--dir", c.Folder(0), "--from", "s3://backups/a", "--s3", pipe)
	}()
	access, err := os.OpenFile(pipe, os.O_WRONLY, 0) // by when the restore holds the folder
	check(t, err)
	clustertest.MustRun(t, "mirror", "host", c.Nodes[1].Archive, "--dir", c.Folder(0))
	fmt.Fprintln(access, "unknown = 1")
	check(t, access.Close())
	if r := <-restored; !strings.Contains(r.Stderr, "unknown setting") {
		t.Errorf("the restore did not go on: %+v", r)
	}
}
