package recipes

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/testing/clustertest"
)

// admitHosted has another member host the archive's next mirror, and returns that mirror's key.
func (a *archive) admitHosted() (key string) {
	offer := a.run(0, "mirror", "host", a.node.Archive, "--dir", a.Folder(1))
	a.steward("admit-mirror", filepath.Join(a.Folder(1), config.HostedDir, a.node.Archive, steward.CardFile))
	return regexp.MustCompile(`mirror use (\S+)`).FindStringSubmatch(offer.Stdout)[1]
}

func (a *archive) useMirror(key string) {
	clustertest.Eventually(a.t, "the node knows of its next mirror", func() bool {
		return clustertest.Run(a.t, "mirror", "use", key, "--dir", a.Folder(0)).Code == 0
	})
	awaitLog(a.t, a.Folder(0), "restarting, since", 1)
	a.awaitSaves(a.node.URL)
}

func (a *archive) awaitLead() {
	a.awaitStatus("leads " + a.node.Archive + ", and its mirror is in step")
	a.awaitSaves(a.node.URL)
}

// judgeMirror judges what the mirror answers once its node is gone.
func (a *archive) judgeMirror() {
	a.awaitLead()
	a.quiet()
	a.Stop(0)
	a.judge(a.Nodes[1].URL)
}

func TestReplacingAMirrorThatLeads(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.failOver()
	key := a.admitHosted()
	a.Launch(0)
	a.useMirror(key)
	a.judgeMirror()
}

func TestWritesGoOnWhileAMirrorThatIsGoneIsReplaced(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.Kill(a.mirror)
	a.awaitSaves(a.node.URL)
	key := a.admitHosted()
	for range 4 {
		a.awaitSaves(a.node.URL)
	}
	a.useMirror(key)
	a.judgeMirror()
}

func TestWritesGoOnWhileARelayedMirrorIsReplaced(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.Stop(0)
	a.hideMirror()
	adjust(t, a.Folder(0), func(s *config.Settings) { s.PeerListen = "127.0.0.1:0" })
	a.Launch(0)
	a.awaitLead()
	a.admitHosted()
	for range 8 {
		a.awaitSaves(a.node.URL)
	}
	a.judge(a.Nodes[1].URL)
}

func TestAReplacedMirrorThatComesBackStoresWhatItMissed(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.Kill(a.mirror)
	a.admitHosted()
	for range 4 {
		a.awaitSaves(a.node.URL)
	}
	a.quiet()
	a.Launch(a.mirror)
	clustertest.Eventually(t, "the mirror is in step", func() bool {
		return clustertest.Run(t, "backup", "--dir", a.Folder(a.mirror), "--to", t.TempDir()).Code == 0
	})
	a.judge(a.Nodes[1].URL)
	a.Stop(a.mirror)
	a.judgeExport(a.run(exitPartial, "export", "--dir", a.Folder(a.mirror), "--format", "ndjson").Stdout)
}

func TestMovingAMirror(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	dir := a.Folder(a.mirror)
	vacant := a.MirrorOf(2) // whose address no other test can take
	a.Stop(vacant)
	other, err := config.LoadMirror(a.Folder(vacant))
	check(t, err)
	a.Stop(a.mirror)
	settings := filepath.Join(dir, "mirror.toml")
	text, err := os.ReadFile(settings)
	check(t, err)
	check(t, os.WriteFile(settings, regexp.MustCompile(`(?m)^listen = .*$`).ReplaceAll(text, fmt.Appendf(nil, "listen = %q", other.Listen)), 0o600))
	a.run(0, "mirror", "card", "--dir", dir, "--addr", other.Listen)
	a.Launch(a.mirror)
	a.steward("admit-mirror", filepath.Join(dir, steward.CardFile))
	a.Stop(0)
	adjust(t, a.Folder(0), func(s *config.Settings) { s.Mirror = other.Listen })
	a.Launch(0)
	a.judgeMirror()
}

func TestAReplacedMirrorIsNotInStepWhileItLacksWrites(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.Kill(a.mirror)
	a.admitHosted()
	a.awaitSaves(a.node.URL)
	a.quiet()
	a.Kill(1) // so that the node cannot close its register, which comes before it sends the writes
	a.Kill(2)
	a.Launch(a.mirror)
	awaitLog(t, a.Folder(a.mirror), "msg=started", 2)
	if r := clustertest.Run(t, "backup", "--dir", a.Folder(a.mirror), "--to", t.TempDir()); r.Code == 0 {
		a.Stop(a.mirror)
		a.judgeExport(a.run(exitPartial, "export", "--dir", a.Folder(a.mirror), "--format", "ndjson").Stdout)
	} else if !strings.Contains(r.Stderr, "not in step") {
		t.Errorf("the backup gave %+v", r)
	}
}
