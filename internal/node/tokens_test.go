package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/mirror"
)

type tappedConn struct{ sent []byte }

func (c *tappedConn) Send(body []byte) { c.sent = append(c.sent, body...) }
func (c *tappedConn) Close()           {}

func TestNewTokensGoOnlyToAMirrorThatTheSettingsStillName(t *testing.T) {
	const token = "a-new-write-token-0123456789"
	for _, edit := range []string{"none", "dropped", "replaced", "unreadable"} {
		cfg := &config.Config{Dir: t.TempDir(), Settings: config.Defaults()}
		cfg.Archive, cfg.Mirror, cfg.MirrorKey = "harbor", "127.0.0.1:1", config.PublicKey{1}
		next, home := cfg.Settings, vfs.OS(cfg.Dir)
		switch edit {
		case "dropped":
			next.Mirror, next.MirrorKey = "", config.PublicKey{}
		case "replaced":
			next.MirrorKey = config.PublicKey{2}
		}
		must(t, config.SaveSettings(cfg.Dir, next))
		if edit == "unreadable" {
			must(t, vfs.WriteFile(home, config.SettingsFile, []byte("mirror =")))
		}
		must(t, vfs.WriteFile(home, config.WriteTokenFile, []byte(token)))
		must(t, cfg.Reload())
		errands, conn := new(mirror.Errands), new(tappedConn)
		errands.Opened(conn)
		tokenSharer(cfg, errands, &new(Node).mirrorTook, slog.New(slog.DiscardHandler))()
		if bytes.Contains(conn.sent, []byte(token)) != (edit == "none") {
			t.Errorf("%s: the mirror was sent %q", edit, conn.sent)
		}
	}
}

// errandsOf is a connection to the other end of a link.
type errandsOf struct {
	end  *mirror.Errands
	back *errandsOf
}

func (c *errandsOf) Send(body []byte) { c.end.Received(c.back, body) }
func (c *errandsOf) Close()           {}

func TestTokensAreSharedOnceUnreadableSettingsAreMended(t *testing.T) {
	const token = "a-new-write-token-0123456789"
	cfg := &config.Config{Dir: t.TempDir(), Settings: config.Defaults()}
	cfg.Archive, cfg.Mirror, cfg.MirrorKey = "harbor", "127.0.0.1:1", config.PublicKey{1}
	home := vfs.OS(cfg.Dir)
	must(t, vfs.WriteFile(home, config.SettingsFile, []byte("mirror =")))
	must(t, vfs.WriteFile(home, config.WriteTokenFile, []byte(token)))
	must(t, cfg.Reload())
	toMirror, toNode := &errandsOf{end: new(mirror.Errands)}, &errandsOf{end: new(mirror.Errands)}
	toMirror.back, toNode.back = toNode, toMirror
	toNode.end.Opened(toMirror)
	toMirror.end.Opened(toNode)
	var got []byte
	toMirror.end.Handle(mirror.ShareTokens, func(body []byte, reply func([]byte, error)) {
		got = body
		reply(nil, nil)
	})
	var logged bytes.Buffer
	share := tokenSharer(cfg, toNode.end, &new(Node).mirrorTook, slog.New(slog.NewTextHandler(&logged, nil)))
	if share(); len(got) > 0 || !bytes.Contains(logged.Bytes(), []byte(config.SettingsFile)) {
		t.Errorf("the mirror was sent %q, and the log says %q", got, &logged)
	}
	must(t, config.SaveSettings(cfg.Dir, cfg.Settings))
	if share(); !bytes.Contains(got, []byte(token)) {
		t.Errorf("once the settings were mended, the mirror was sent %q", got)
	}
}

// Both machines dial at a start, so a second link can bring the tokens while those of the first are being stored.
func TestAMirrorHasItsTokensThoughTheLinkIsReplacedMeanwhile(t *testing.T) {
	dir := t.TempDir()
	m := &Mirror{host: newHost(vfs.OS(dir), slog.New(slog.DiscardHandler)), core: new(core.Mirror), clients: &config.Config{Dir: dir}}
	receive := func(tokens config.Tokens) (failure error) {
		body, _ := cbor.Marshal(tokens)
		m.receiveTokens(body, func(_ []byte, err error) { failure = err })
		return failure
	}
	for round := range 10 {
		var first sync.WaitGroup
		token := fmt.Sprint("a-new-write-token-0123456789-", round)
		m.core.Errands.Opened(new(tappedConn))
		first.Go(func() { _ = receive(config.Tokens{Write: token, Readers: []string{"which-takes-longer-to-store"}}) })
		time.Sleep(50 * time.Microsecond) // any order must do
		m.core.Errands.Opened(new(tappedConn))
		err := receive(config.Tokens{Write: token})
		if first.Wait(); err != nil || !m.nodeSharesTokens() {
			t.Fatalf("round %d: the mirror still waits for its tokens, or could not store them: %v", round, err)
		}
	}
}
