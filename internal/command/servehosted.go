package command

import (
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node"
	"tidewater/internal/node/config"
)

// A hosted mirror is one that a node runs for another member. It is a process of its own, so that neither's failure or
// memory is the other's. It ends with its standard input, and so with the node, even one that is killed.

const (
	hostedPoll = time.Second
	rosterPoll = 3 * time.Second
)

// runHosted runs the hosted mirrors of the node in dir, as they come and go, until ctx ends.
func runHosted(ctx context.Context, dir string, logTo io.Writer) {
	log := slog.New(slog.NewTextHandler(logTo, nil))
	var running sync.WaitGroup
	defer running.Wait()
	var kept sync.Map
	rescan := hangUpsUntil(ctx)
	for ctx.Err() == nil {
		entries, _ := os.ReadDir(filepath.Join(dir, config.HostedDir)) // most nodes have none
		for _, entry := range entries {
			folder := filepath.Join(dir, config.HostedDir, entry.Name())
			if strings.HasPrefix(entry.Name(), ".") {
				continue
			}
			if _, runs := kept.LoadOrStore(folder, nil); !runs {
				running.Go(func() {
					defer kept.Delete(folder)
					ctx, stop := whileMember(ctx, dir, log.With("dir", folder))
					defer stop()
					keepHosted(ctx, folder, logTo, log)
				})
			}
		}
		select {
		case <-rescan:
		case <-ctx.Done():
		}
	}
}

// whileMember returns a context that ends once the node in dir knows that a steward has removed it. Its operator could
// otherwise go on searching through a mirror that it hosts.
func whileMember(ctx context.Context, dir string, log *slog.Logger) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	look := func() {
		key, unread := config.ReadKey(filepath.Join(dir, config.KeyFile))
		if members, err := rosterIn(dir); unread == nil && err == nil && members.Removed(key.Public().(ed25519.PublicKey)) {
			log.Error("a removed member hosts no mirror: its archive must drop this one, and a steward must run remove-mirror")
			stop()
		}
	}
	look()
	go func() {
		for clock.Sleep(ctx, rosterPoll) {
			look()
		}
	}()
	return ctx, stop
}

// rosterIn returns the roster of the node in dir, which may be running.
func rosterIn(dir string) (*roster.Roster, error) {
	seed, _ := vfs.ReadFile(vfs.OS(dir), config.RosterFile) // Peek fails without it
	return roster.Peek(vfs.OS(dir), seed)
}

// keepHosted starts a mirror whenever it has ended, until ctx does or its folder is gone.
func keepHosted(ctx context.Context, folder string, logTo io.Writer, log *slog.Logger) {
	const longestPause = time.Minute
	for pause := hostedPoll; ctx.Err() == nil && config.IsMirror(folder); pause = min(2*pause, longestPause) {
		began := time.Now()
		if err := runChild(ctx, logTo, "serve", "--hosted", "--dir", folder); err != nil && ctx.Err() == nil {
			log.Error("a hosted mirror has ended, and will be started again", "dir", folder, "error", err)
		}
		if time.Since(began) > longestPause {
			pause = hostedPoll
		}
		clock.Sleep(ctx, pause)
	}
}

// runChild runs this program, and closes its standard input when ctx ends.
func runChild(ctx context.Context, logTo io.Writer, args ...string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.CommandContext(ctx, program, args...)
	input, err := child.StdinPipe()
	if err != nil {
		return err
	}
	child.Stderr, child.Cancel, child.WaitDelay = logTo, input.Close, time.Minute
	return child.Run()
}

// whileHosted returns a context that ends with the host of the mirror in dir, or once that folder has been moved away.
func whileHosted(ctx context.Context, dir string, input io.Reader) context.Context {
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		_, _ = io.Copy(io.Discard, input) // an error ends the input too
	}()
	own, _ := config.ReadKey(config.KeyPath(dir)) // the start says what is wrong
	go func() {
		defer stop()
		for clock.Sleep(ctx, hostedPoll) && config.IsMirror(dir) {
			if key, err := config.ReadKey(config.KeyPath(dir)); err == nil && !key.Equal(own) { // another has taken its place
				return
			}
		}
	}()
	return ctx
}

// hostOf returns the folder of the node that hosts the mirror in dir, if it lies where a hosted one does.
func hostOf(dir string) (host string, hosted bool) {
	dir, err := filepath.Abs(dir)
	return filepath.Dir(filepath.Dir(dir)), err == nil && filepath.Base(filepath.Dir(dir)) == config.HostedDir
}

// listenAsHost has a mirror that is hosted, and has no port of its own, use its host's present address.
func listenAsHost(dir string, m *config.Mirror) {
	hostDir, hosted := hostOf(dir)
	if _, port, _ := net.SplitHostPort(m.Listen); port != "0" || !hosted {
		return
	}
	if host, err := config.LoadSettings(hostDir); err == nil {
		ip, _, _ := net.SplitHostPort(host.PeerListen) // LoadSettings has checked it
		m.Listen = net.JoinHostPort(ip, "0")
	}
}

// learnFromHost gives the mirror in dir the rosters of its host, if it has one. It may have no link by which to hear of a step:
// before its admission, after its removal, or once the members that it can dial have moved.
func learnFromHost(ctx context.Context, dir string, m *node.Mirror) {
	hostDir, hosted := hostOf(dir)
	pause := func() time.Duration {
		if m.Admitted() {
			return rosterPoll
		}
		return hostedPoll
	}
	for hosted && clock.Sleep(ctx, pause()) {
		if members, err := rosterIn(hostDir); err == nil {
			m.CatchUp(members)
		}
	}
}
