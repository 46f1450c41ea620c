package config

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/membership/pledge"
)

func TestSettingsThatNameNoPledgeGetTheDefault(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, SettingsFile), []byte(`archive = "harbor"`), 0o600); err != nil {
		t.Fatal(err)
	}
	if s, err := LoadSettings(dir); err != nil || s.PledgeKind() != pledge.Manifest {
		t.Errorf("the pledge is %q: %v", s.Pledge, err)
	}
}
