//go:build !linux

package node

import (
	"crypto/ed25519"

	"tidewater/internal/base/vfs"
)

// runtimeFolder returns nil, since no folder is known to be in memory.
func runtimeFolder(string, ed25519.PublicKey) vfs.FS { return nil }
