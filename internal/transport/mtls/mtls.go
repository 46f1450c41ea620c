// Package mtls sets up mutual TLS in which a party is its Ed25519 key. A
// certificate only carries the key, and there is no certificate authority.
package mtls

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrStranger fails the handshake of a party that is not expected.
var ErrStranger = errors.New("the other end does not have an expected key")

// Config serves both ends of connections that speak protocol, or else one of fallbacks, to the holders of the keys that accept allows.
func Config(key ed25519.PrivateKey, protocol string, accept func(ed25519.PublicKey) bool, fallbacks ...string) (*tls.Config, error) {
	protocols := append([]string{protocol}, fallbacks...)
	// With no serial number it gets a random one, by which a process knows its own certificate.
	template := &x509.Certificate{NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make a certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection pins the key
		VerifyConnection: func(state tls.ConnectionState) error {
			if shown := Key(state); !slices.Contains(protocols, state.NegotiatedProtocol) || shown == nil || !accept(shown) {
				return ErrStranger
			}
			return nil
		},
		NextProtos:             protocols,
		SessionTicketsDisabled: true,
	}, nil
}

// Key returns the key that the other end showed, or nil.
func Key(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}
