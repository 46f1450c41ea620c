package roster

import (
	"crypto/ed25519"
	"encoding/hex"
	"strings"
)

// noAddrSuffix ends a name that no name server knows (RFC 6761).
const noAddrSuffix = ".outbound.invalid:1"

// NoAddr returns what the roster has in place of the address of a machine that nobody can dial. It is in the form of one, since
// a member of 0.3.0 refuses a step with none. Each machine's differs, since members with one host are taken to share a machine.
func NoAddr(key ed25519.PublicKey) string { return hex.EncodeToString(key[:8]) + noAddrSuffix }

// IsNoAddr reports whether NoAddr made addr.
func IsNoAddr(addr string) bool { return strings.HasSuffix(addr, noAddrSuffix) }
