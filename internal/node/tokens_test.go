package node

import (
	"bytes"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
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
		tokenSharer(cfg, errands)()
		if bytes.Contains(conn.sent, []byte(token)) != (edit == "none") {
			t.Errorf("%s: the mirror was sent %q", edit, conn.sent)
		}
	}
}
