package config

import (
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"

	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/transport/dial"
)

func newFolder(t *testing.T, s Settings) string {
	t.Helper()
	dir := t.TempDir()
	s.Archive = "harbor"
	if _, _, err := Create(dir, s); err != nil {
		t.Fatal(err)
	}
	write(t, dir, RosterFile, "roster")
	return dir
}

func write(t *testing.T, dir, name, content string) {
	t.Helper()
	if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestSettingsSurviveTheFile(t *testing.T) {
	want := Settings{Archive: "harbor", Listen: ":1", PeerListen: "[::1]:2", Public: true, BaseURL: "https://example.org/coast/", TLSCert: "/c", TLSKey: `/k "é"`,
		Pledge: "sealed", Places: "bays.json", KeptMiB: 3, LogLevel: slog.LevelWarn, Line: Line{UplinkMbit: 2.5}}
	dir := newFolder(t, want)
	want.Places = filepath.Join(dir, "bays.json")
	c, err := LoadSettings(dir)
	if err != nil || !reflect.DeepEqual(c, want) {
		t.Fatalf("got %+v, %v", c, err)
	}
}

func TestABaseURLIsPlainAndNeedsTokens(t *testing.T) {
	dir := newFolder(t, Defaults())
	for url, cause := range map[string]string{"https://example.org/a": ReaderTokensFile, "example.org": "plain", "http://example.org/?a": "plain"} {
		write(t, dir, SettingsFile, "archive = 'harbor'\nbase_url = '"+url+"'")
		if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func TestTheArchiveMustBeTheOneThatTheKeyBelongsTo(t *testing.T) {
	dir, alliance := newFolder(t, Defaults()), rostertest.New(2, 1)
	der, _ := x509.MarshalPKCS8PrivateKey(alliance.Keys[0])
	write(t, dir, KeyFile, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})))
	write(t, dir, RosterFile, string(alliance.Seed))
	for _, name := range []string{"a0000", "a0001", "nobody"} {
		write(t, dir, SettingsFile, "archive = '"+name+"'")
		if _, err := LoadSettings(dir); (err == nil) != (name == "a0000") || err != nil && !strings.Contains(err.Error(), `belongs to "a0000"`) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDefaultsAreSafe(t *testing.T) {
	dir := newFolder(t, Defaults())
	c, err := Load(dir)
	if err != nil || c.Public || !dial.IsLoopback(c.Listen) || len(c.Exposed) > 0 {
		t.Fatalf("got %+v, %v", c, err)
	}
	if _, _, err := Create(dir, c.Settings); err == nil {
		t.Error("Create overwrote a key")
	}
	if err := os.Chmod(filepath.Join(dir, KeyFile), 0o644); err != nil {
		t.Fatal(err)
	}
	write(t, dir, SettingsFile, "archive = 'a'\nlisten = ':80'")
	write(t, dir, ReaderTokensFile, "# analysts\n0123456789abcdef # Ana\r\n")
	if c, err = Load(dir); err != nil || len(c.ReaderTokens) != 1 || len(c.Exposed) != 1 {
		t.Fatalf("got %+v, %v", c, err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ file, content, want string }{
		{SettingsFile, "archive = 'a'\npubilc = true", `unknown setting "pubilc"`},
		{SettingsFile, "archive = 'a'\nlisten = '0.0.0.0:80'", "public = true"},
		{SettingsFile, "archive = 'a'\nlisten = ':80'", "public = true"},
		{SettingsFile, "archive = 'a'\nlisten = '80'", "HOST:PORT"},
		{SettingsFile, "archive = 'a'\ntls_key = 'k'", "together"},
		{SettingsFile, "archive = 'a'\npledge = 'some'", "sealed"},
		{SettingsFile, "", "archive name"},
		{WriteTokenFile, "", "one token"},
		{ReaderTokensFile, "\nshort", "line 2"},
		{KeyFile, "junk", "not an Ed25519"},
	} {
		dir := newFolder(t, Defaults())
		write(t, dir, c.file, c.content)
		if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.content, err, c.want)
		}
	}
}

func TestSetMirrorKeepsTheRestOfTheFile(t *testing.T) {
	for text, editable := range map[string]bool{
		"# mine\r\narchive = 'harbor'\r\n mirror_key=''\r\nmirror = ''":    true,
		"archive = 'harbor' # mine":                                        true,
		"archive = 'harbor' # mine\ndescription = '''\nmirror = no\n'''\n": false,
	} {
		dir := newFolder(t, Defaults())
		write(t, dir, SettingsFile, text)
		err := SetMirror(dir, "spare:7702", PublicKey{1})
		s, _ := LoadSettings(dir)
		file, _ := os.ReadFile(filepath.Join(dir, SettingsFile))
		if set := s.Mirror == "spare:7702" && s.MirrorKey == (PublicKey{1}); set != editable || (err == nil) != editable || !strings.Contains(string(file), "# mine") {
			t.Errorf("%q became %q: %v", text, file, err)
		}
	}
}

// That release refuses a file with a setting that it does not know.
func TestANewFileHasOnlySettingsThatTheLastReleaseKnows(t *testing.T) {
	known := strings.Fields("archive title description contact license credit listen public base_url tls_cert tls_key peer_listen pledge places kept_mib mirror mirror_key log_level")
	var written map[string]any
	if _, err := toml.DecodeFile(filepath.Join(newFolder(t, Defaults()), SettingsFile), &written); err != nil {
		t.Fatal(err)
	}
	for _, name := range known {
		delete(written, name)
	}
	if len(written) > 0 {
		t.Errorf("0.5.0 cannot read %v", written)
	}
}
