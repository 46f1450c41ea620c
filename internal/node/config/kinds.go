package config

import (
	"fmt"
	"os"
	"path/filepath"
)

// kinds names the machine that has each file of settings.
var kinds = map[string]string{SettingsFile: "node", MirrorSettingsFile: "mirror", ShelfSettingsFile: "shelf"}

// CheckKind refuses to add a file to a folder, if it has the settings of one kind of machine and the folder is another's.
func CheckKind(dir, file string) error {
	for settings, kind := range kinds {
		if _, err := os.Stat(filepath.Join(dir, settings)); err == nil && kinds[file] != "" && file != settings {
			return fmt.Errorf("%s is a %s's folder: a %s needs its own", dir, kind, kinds[file])
		}
	}
	return nil
}
