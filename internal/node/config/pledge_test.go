package config

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/membership/pledge"
)

func TestEverySettingButAnythingPledgesTheManifest(t *testing.T) {
	for line, want := range map[string]struct {
		kind           pledge.Kind
		sealed, notice bool
	}{
		"":                    {kind: pledge.Manifest},
		`pledge = "manifest"`: {kind: pledge.Manifest},
		`pledge = "sealed"`:   {kind: pledge.Manifest, sealed: true},
		`pledge = "area"`:     {kind: pledge.Manifest, notice: true},
		`pledge = "anything"`: {kind: pledge.Anything, notice: true},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, SettingsFile), []byte("archive = 'harbor'\n"+line), 0o600); err != nil {
			t.Fatal(err)
		}
		s, err := LoadSettings(dir)
		if refused := s.CheckNewPledge() != nil; refused != (want.kind == pledge.Anything) {
			t.Errorf("%s is refused for a new node: %v", line, refused)
		}
		if err != nil || s.PledgeKind() != want.kind || s.Sealed() != want.sealed || (s.PledgeNotice() != "") != want.notice {
			t.Errorf("%s gives %v, sealed %v, and the notice %q: %v", line, s.PledgeKind(), s.Sealed(), s.PledgeNotice(), err)
		}
	}
}
