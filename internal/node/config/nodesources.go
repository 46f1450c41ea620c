package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
)

// nodeSourcesFile has, at a mirror, the name of each source that its node follows, one a line.
const nodeSourcesFile = "node-sources"

func (c *Config) sourceNames() (names []string) {
	for _, s := range c.Sources {
		names = append(names, s.Name)
	}
	return names
}

// NodeSources returns those names.
func (c *Config) NodeSources() []string {
	text, _ := os.ReadFile(filepath.Join(c.Dir, nodeSourcesFile)) // most nodes follow none
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
}

// TakeNodeSources stores them.
func (c *Config) TakeNodeSources(names []string) error {
	if slices.Equal(names, c.NodeSources()) {
		return nil
	}
	return vfs.WriteFile(vfs.OS(c.Dir), nodeSourcesFile, []byte(strings.Join(names, "\n")))
}
