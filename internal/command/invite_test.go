package command

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/replication/placement"
	"tidewater/internal/testing/clustertest"
)

// openInvitation is a `steward invite` that has printed its code.
type openInvitation struct {
	code string
	cmd  *exec.Cmd
	said *bufio.Reader
}

func startInvitation(t *testing.T, c *clustertest.Cluster, args ...string) openInvitation {
	t.Helper()
	if !slices.Contains(args, "--dial") {
		args = append(args, "--addr", "127.0.0.1:0")
	}
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), append([]string{"steward", "invite", "--dir", c.Dir, "--url", c.Nodes[0].URL}, args...)...)
	out, err := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	check(t, errors.Join(err, cmd.Start()))
	for said, all := bufio.NewReader(out), ""; ; {
		line, err := said.ReadString('\n')
		if all += line; err != nil {
			t.Fatalf("no code in: %s", all)
		}
		if code, ok := strings.CutPrefix(line, "tidewater join "); ok {
			return openInvitation{code, cmd, said}
		}
	}
}

func (v openInvitation) wantEnd(t *testing.T, code int, text string) {
	t.Helper()
	said, _ := io.ReadAll(v.said)
	if _ = v.cmd.Wait(); v.cmd.ProcessState.ExitCode() != code || !strings.Contains(string(said), text) {
		t.Errorf("the invitation ended with %v, want %d and %q in: %s", v.cmd.ProcessState, code, text, said)
	}
}

// spareAddrs returns addresses that are the test's own.
func spareAddrs(t *testing.T, n int) (addrs []string) {
	ports, err := cluster.ReservePorts(n, 0)
	check(t, err)
	t.Cleanup(ports.Release)
	for i := range n {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", ports.Base+i))
	}
	return addrs
}

func TestMembersAndAMirrorJoinAtOnce(t *testing.T) {
	t.Parallel()
	c, addrs, home := clustertest.New(t, cluster.Spec{Nodes: 7}), spareAddrs(t, 4), t.TempDir()
	const places = `{"type":"FeatureCollection","features":[{"type":"Feature","properties":{"name":"Bluff"},"geometry":{"type":"Point","coordinates":[-76,37]}}]}`
	settings, err := config.LoadSettings(c.Folder(0))
	settings.Places, settings.Thesaurus = "bay.json", "terms.csv"
	const terms = `"bluff","cliff"` + "\n"
	check(t, os.WriteFile(filepath.Join(c.Folder(0), "terms.csv"), []byte(terms), 0o600))
	check(t, errors.Join(err, config.SaveSettings(c.Folder(0), settings), os.WriteFile(filepath.Join(c.Folder(0), "bay.json"), []byte(places), 0o600)))
	c.Up()
	var joins sync.WaitGroup
	var said [3]string
	for i, j := range []struct{ invite, join []string }{
		{[]string{"skiff"}, []string{"--dir", home + "/skiff", "--outbound-only", "--listen", addrs[0]}},
		{[]string{"office", "--dial", addrs[2]}, []string{"--dir", home + "/office", "--listen", addrs[1]}},
		{[]string{"a0001", "--mirror"}, []string{"--dir", home + "/mirror", "--addr", addrs[3]}},
	} {
		v := startInvitation(t, c, j.invite...)
		joins.Go(func() {
			said[i] = clustertest.MustRun(t, append([]string{"join", v.code[:50], v.code[50:]}, j.join...)...)
			v.wantEnd(t, 0, "has joined")
		})
	}
	if joins.Wait(); t.Failed() {
		return
	}
	for i, archive := range []string{"skiff", "office"} {
		dir := filepath.Join(home, archive)
		serveFolder(t, dir)
		token, err := config.ReadWriteToken(dir)
		check(t, err)
		l := newLedger(t, cluster.Node{Archive: archive, URL: "http://" + addrs[i], Token: token})
		l.write("r", 1)
		if got, err := (client.Client{URL: l.node.URL}).Places(t.Context()); string(got) != places {
			t.Errorf("the places of %s: %s, %v", archive, got, err)
		}
		if got, err := (client.Client{URL: l.node.URL}).Thesaurus(t.Context()); string(got) != terms {
			t.Errorf("the thesaurus of %s: %s, %v", archive, got, err)
		}
		clustertest.Eventually(t, "a founder finds the record", func() bool {
			r := clustertest.Run(t, "search", "--url", c.Nodes[2].URL)
			return regexp.MustCompile(archive + `\b.*r0`).MatchString(r.Stdout)
		})
	}
	serveFolder(t, home+"/mirror")
	clustertest.MustRun(t, "mirror", "use", regexp.MustCompile(`mirror use (\S+)`).FindStringSubmatch(said[2])[1], "--dir", c.Folder(1))
	clustertest.AwaitStatus(t, c.Nodes[1].URL, "its mirror is in step")
}

func TestAJoinThatWasCutShortIsFinishedByAnotherCode(t *testing.T) {
	t.Parallel()
	c, dir := clustertest.Start(t, 3), t.TempDir()
	invite := []string{"steward", "invite", "--dir", c.Dir, "--url", c.Nodes[0].URL, "--addr", "127.0.0.1:0"}
	wantFailure(t, exitFailure, "already a member", append(invite, "a0000")...)
	wantFailure(t, exitFailure, "not a member", append(invite, "crew", "--mirror")...)
	wantFailure(t, exitFailure, "expired: nobody was admitted", append(invite, "crew", "--expires", "1ms")...)

	v := startInvitation(t, c, "crew")
	wantFailure(t, exitUsage, "mistyped", "join", v.code[1:], "--dir", dir, "--outbound-only")
	wantFailure(t, exitUsage, "give either --addr", "join", v.code, "--dir", dir)
	wantFailure(t, exitFailure, "already belongs", "join", v.code, "--dir", c.Folder(1), "--outbound-only")
	obstacle := filepath.Join(dir, config.RosterFile+vfs.DraftSuffix)
	check(t, os.MkdirAll(obstacle+"/full", 0o700))
	wantFailure(t, exitFailure, config.RosterFile, "join", v.code, "--dir", dir, "--outbound-only")
	check(t, errors.Join(os.RemoveAll(obstacle), v.cmd.Process.Signal(os.Interrupt)))
	v.wantEnd(t, exitInterrupted, "Invite it again")

	v, other := startInvitation(t, c, "crew"), filepath.Join(t.TempDir(), "other")
	if wantFailure(t, exitFailure, "works only once", "join", v.code, "--dir", other, "--outbound-only"); !isAbsent(other) {
		t.Error("a refused join left a folder")
	}
	wantFailure(t, exitFailure, "another address", "join", v.code, "--dir", dir, "--addr", spareAddrs(t, 1)[0])
	for range 2 {
		clustertest.MustRun(t, "join", v.code, "--dir", dir, "--outbound-only")
	}
	v.wantEnd(t, 0, "has joined")
}

func TestAStewardsCommandsTakeTurns(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, steward.InTurn(t.Context(), dir, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		root := newRootCommand()
		root.SetArgs([]string{"steward", "remove", "crew", "--dir", dir})
		if err := root.ExecuteContext(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it did not wait: %v", err)
		}
		return nil
	}))
}

func TestNoAdmissionIsSignedThatWouldStopSearches(t *testing.T) {
	t.Parallel()
	r := rostertest.New(20, 1).Roster
	for _, c := range []struct {
		witnesses, others int
		version           uint64 // of those that do not run
		room              bool
	}{{6, 5, 0, true}, {6, 4, 0, false}, {5, 14, 0, true}, {4, 14, 0, false}, {4, 14, 1, true}, {3, 14, 1, false}} {
		var network schema.Network
		left := map[bool]int{true: c.witnesses, false: c.others}
		for _, m := range r.Members {
			drawn := slices.Contains(placement.OfNewcomer(r), m.ID)
			network.Members = append(network.Members, schema.Member{Archive: m.Archive, Fresh: left[drawn] > 0, ManifestVersion: c.version})
			left[drawn]--
		}
		if err := checkRoom(r, network); (err == nil) != c.room {
			t.Errorf("%+v: %v", c, err)
		}
		for i := range network.Members {
			m := &network.Members[i]
			m.Fresh, m.ByMirror = true, !m.Fresh
		}
		if err := checkRoom(r, network); (err == nil) != c.room {
			t.Errorf("%+v, with mirrors that lead for the others: %v", c, err)
		}
	}
}

func TestAFolderIsFilledByOneAttemptWhereverTheLastOneDied(t *testing.T) {
	t.Parallel()
	fill := func(dir, text string, names ...string) error {
		check(t, os.MkdirAll(filepath.Join(dir, filepath.Dir(names[0])), 0o700))
		for _, name := range names {
			check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		}
		return nil
	}
	for left, want := range map[string]string{
		".draft/key": "new new", ".draft/key .draft/card": "old old", ".draft/card key": "old old", "card key": "old old", "key": "old ",
	} {
		dir := t.TempDir()
		check(t, fill(dir, "old", strings.Fields(left)...))
		_, err := fillOnce(dir, "card", func(draft string) error { return fill(draft, "new", "key", "card") })
		key, _ := os.ReadFile(dir + "/key")
		card, _ := os.ReadFile(dir + "/card")
		if got := fmt.Sprintf("%s %s", key, card); got != want || (err != nil) != (left == "key") || !isAbsent(filepath.Join(dir, draftFolder)) {
			t.Errorf("after %s: %q, %v", left, got, err)
		}
	}
}

func TestAFolderThatWasRemovedDoesNotJoinAndLeavesTheCodeUnused(t *testing.T) {
	t.Parallel()
	c, dir := clustertest.Start(t, 3), t.TempDir()
	v := startInvitation(t, c, "crew")
	clustertest.MustRun(t, "join", v.code, "--dir", dir, "--outbound-only")
	v.wantEnd(t, 0, "has joined")
	clustertest.MustRun(t, "steward", "remove", "crew", "--dir", c.Dir, "--url", c.Nodes[0].URL)
	v = startInvitation(t, c, "crew")
	wantFailure(t, exitFailure, "removed this folder's key", "join", v.code, "--dir", dir, "--outbound-only")
	clustertest.MustRun(t, "join", v.code, "--dir", t.TempDir(), "--outbound-only")
	v.wantEnd(t, 0, "has joined")
}
