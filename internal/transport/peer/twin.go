package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/mtls"
)

// twinTimeout is what a start loses where a machine cannot reach its own public address.
const twinTimeout = time.Second

// CheckAlone returns an error if another process answers with this key at the node's address in the
// roster. Call it before New: a copy of a node's folder that went on to dial the members would take their links from the original.
func CheckAlone(ctx context.Context, key ed25519.PrivateKey, chain *roster.Chain) error {
	r := chain.Current()
	id, err := ownID(r, key)
	if err != nil {
		return err
	}
	self, _ := r.ByID(id.Member())
	addr, _ := r.Machine(id)
	config, err := (&Mesh{cfg: Config{Key: key, Chain: chain}}).newTLSConfig()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil //nolint:nilerr // nobody answers there
	}
	defer conn.Close()
	if !mtls.Key(conn.(*tls.Conn).ConnectionState()).Equal(key.Public()) {
		return nil
	}
	return fmt.Errorf("%s is already running at %s, its address in the roster, so this folder is a copy of it. "+
		"If the node has moved, delete this copy; to move it here, stop it there and copy its folder again", self.Archive, addr)
}
