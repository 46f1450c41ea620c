package clustertest

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/local/cluster"
)

// NewOnPorts is New, but waits for the ports from spec.BasePort where New would take others.
func NewOnPorts(t testing.TB, spec cluster.Spec) (c *Cluster) {
	t.Helper()
	Eventually(t, "the cluster's ports are free", func() bool {
		temporary, err := cluster.NewTemporary(Binary(t), spec)
		if err == nil && temporary.Ports.Base == spec.BasePort {
			c = adopt(t, temporary, realServers{temporary})
		} else if err != nil || temporary.Close() != nil {
			t.Fatal("make a cluster:", err)
		}
		return c != nil
	})
	return c
}

// Copy is NewOnPorts with the files of an earlier cluster of the same spec.
func Copy(t testing.TB, files fs.FS, spec cluster.Spec) *Cluster {
	t.Helper()
	c := NewOnPorts(t, spec)
	c.check(os.RemoveAll(c.Dir))
	c.check(os.Mkdir(c.Dir, 0o700))
	c.check(os.CopyFS(c.Dir, files))
	copied, err := cluster.Load(c.Dir)
	c.check(err)
	c.Cluster = copied
	return c
}

// CopyOfFolder returns the path of a copy that ends with the test.
func CopyOfFolder(t *testing.T, dir string) string {
	to := filepath.Join(t.TempDir(), "copy")
	Check(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}
