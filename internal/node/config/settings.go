package config

import (
	"cmp"
	_ "embed" // for the settings file
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/about"
	"tidewater/internal/replication/witness"
	"tidewater/internal/transport/dial"
	"tidewater/internal/transport/link"
)

// Settings is the content of the settings file, whose comments explain each.
type Settings struct {
	Archive        string         `toml:"archive"`
	Listen         string         `toml:"listen"`
	PeerListen     string         `toml:"peer_listen"`
	Public         bool           `toml:"public"`
	BaseURL        string         `toml:"base_url"`
	TLSCert        string         `toml:"tls_cert"`
	TLSKey         string         `toml:"tls_key"`
	Pledge         string         `toml:"pledge"`
	Region         string         `toml:"region"`
	HomeLease      *time.Duration `toml:"home_lease"`
	Places         string         `toml:"places"`
	Thesaurus      string         `toml:"thesaurus"`
	KeptMiB        int64          `toml:"kept_mib"`
	Mirror         string         `toml:"mirror"`
	MirrorKey      PublicKey      `toml:"mirror_key"`
	LogLevel       slog.Level     `toml:"log_level"`
	TrustedProxies []netip.Prefix `toml:"trusted_proxies"`
	Sources        []Source       `toml:"source"`
	Line
	about.About
}

// DefaultPort is where a node listens for clients. Peers use the next.
const DefaultPort = 7700

// Defaults returns the settings of a node that chose none.
func Defaults() Settings {
	return Settings{
		Listen: fmt.Sprint("127.0.0.1:", DefaultPort), PeerListen: fmt.Sprint(":", DefaultPort+1), Pledge: pledge.Manifest.String(), KeptMiB: 16,
		Line: Line{RelayMbit: link.DefaultRelayLimit / Mbit},
	}
}

// KeptBytes is the budget for keeping other members' word filters.
func (s *Settings) KeptBytes() int64 { return s.KeptMiB << 20 }

// LoadSettings reads the settings of the node in dir.
func LoadSettings(dir string) (Settings, error) {
	s, path := Defaults(), filepath.Join(dir, SettingsFile)
	err := decode(path, &s, func() error { return cmp.Or(s.Check(), s.checkName(dir)) })
	if errors.Is(err, fs.ErrNotExist) {
		return s, fmt.Errorf("%s is not a node's folder, since it has no %s: make one with `tidewater node init`", dir, SettingsFile)
	}
	if err != nil {
		return s, err
	}
	s.resolvePaths(dir)
	return s, nil
}

func (s *Settings) resolvePaths(dir string) {
	for _, file := range []*string{&s.TLSCert, &s.TLSKey, &s.Places, &s.Thesaurus} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(dir, *file)
		}
	}
}

// decode reads a settings file into v, and then calls check.
func decode(path string, v any, check func() error) error {
	meta, err := toml.DecodeFile(path, v)
	if unknown := meta.Undecoded(); err == nil && len(unknown) > 0 {
		err = fmt.Errorf("unknown setting %q", unknown[0].String())
	}
	if err == nil {
		err = check()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Check returns an error for a setting that no node can have.
func (s *Settings) Check() error {
	if s.KeptMiB < 0 || s.KeptMiB > 1<<30 {
		return fmt.Errorf("kept_mib = %d is out of range", s.KeptMiB)
	}
	if l := s.HomeLease; l != nil && *l != 0 && (*l < time.Second || *l > witness.MaxHomeLease) {
		return fmt.Errorf(`home_lease must be "0", or from "1s" to "%.0fh", with its unit and its quotes`, witness.MaxHomeLease.Hours())
	}
	return errors.Join(s.checkLine(), checkSources(s.Sources), checkTLS(s.TLSCert, s.TLSKey), s.checkPledge(), s.CheckText(), checkBaseURL(s.BaseURL), s.checkMirror(), roster.CheckArchive(s.Archive), checkListen("listen", s.Listen), checkListen("peer_listen", s.PeerListen))
}

func checkTLS(cert, key string) error {
	if (cert == "") != (key == "") {
		return errors.New("tls_cert and tls_key must be set together")
	}
	return nil
}

func checkBaseURL(text string) error {
	u, err := url.Parse(text)
	if text != "" && (err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.User != nil || strings.ContainsAny(text, `?#"\`)) {
		return fmt.Errorf("base_url = %q must be a plain address such as https://example.org/coast", text)
	}
	return nil
}

// checkName refuses a name other than the one that the roster gives the folder's key. A folder that
// lacks either file, or cannot read it, passes: whatever needs that file reports the cause.
func (s *Settings) checkName(dir string) error {
	key, errKey := ReadKey(filepath.Join(dir, KeyFile))
	seed, errSeed := os.ReadFile(filepath.Join(dir, RosterFile))
	chain, err := roster.OpenChain(vfs.OS(dir), seed)
	if err != nil { // the stored roster may be damaged
		chain, err = roster.OpenChain(vfs.NewMem(), seed)
	}
	if cmp.Or(errKey, errSeed, err) == nil {
		if self, _ := chain.Current().Own(key); self != nil && self.Archive != s.Archive {
			return fmt.Errorf("archive = %q, but in the roster this node's key belongs to %q: set archive to that, or use the right %s", s.Archive, self.Archive, KeyFile)
		}
	}
	return nil
}

func checkListen(setting, addr string) error {
	_, port, _ := net.SplitHostPort(addr)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("%s = %q must be HOST:PORT, or :PORT for every address", setting, addr)
	}
	return nil
}

// ListenFor returns what to bind so as to be reached at addr: its port on every
// address, unless it is loopback. On its own machine a name may resolve to
// loopback, and an address may lie behind NAT.
func ListenFor(addr string) string {
	if _, port, _ := net.SplitHostPort(addr); !dial.IsLoopback(addr) {
		return ":" + port
	}
	return addr
}

func (s *Settings) homeLeaseLine() string {
	if s.HomeLease == nil {
		return `# home_lease = "168h"`
	}
	return fmt.Sprintf("home_lease = %q", s.HomeLease)
}

//go:embed settings.toml
var settingsForm string

// encode fills in the commented settings file.
func (s *Settings) encode() []byte {
	return fmt.Appendf(nil, settingsForm, s.Archive, s.Title, s.Description, s.Contact, s.License, s.Credit,
		s.Listen, s.Public, s.BaseURL, s.TLSCert, s.TLSKey, s.PeerListen, optional("uplink_mbit", s.UplinkMbit, 0), optional("relay_mbit", s.RelayMbit, Defaults().RelayMbit),
		s.Pledge, optional("region", s.Region, ""), s.homeLeaseLine(), s.Places, optional("thesaurus", s.Thesaurus, ""), s.KeptMiB, s.Mirror, s.MirrorKey, strings.ToLower(s.LogLevel.String()))
}
