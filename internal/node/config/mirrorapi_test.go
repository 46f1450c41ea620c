package config

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestAMirrorStoresATokenBeforeItTakesEffect(t *testing.T) {
	c, done := &Config{Dir: t.TempDir()}, make(chan error)
	go func() { done <- c.TakeTokens(Tokens{Write: "new"}) }()
	for c.Tokens().Write != "new" {
		runtime.Gosched()
	}
	if stored, err := os.ReadFile(filepath.Join(c.Dir, WriteTokenFile)); string(stored) != "new\n" {
		t.Errorf("a restart would find %q, %v", stored, err)
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}
