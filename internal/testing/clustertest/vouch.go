package clustertest

import (
	"strings"

	"tidewater/internal/client"
)

// VouchOnceAsked waits until node i is not ready for this reason, and vouches for it.
func (c *Cluster) VouchOnceAsked(i int, why string) {
	c.t.Helper()
	node := client.Client{URL: c.Nodes[i].URL}
	Eventually(c.t, "the node says: "+why, func() bool {
		err := node.Ready(c.t.Context())
		return err != nil && strings.Contains(err.Error(), why)
	})
	MustRun(c.t, "vouch", "--dir", c.Folder(i))
}
