package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"time"
)

// readCertificate reads a chain and its key. Alone, crypto/tls would pass over a damaged link, which clients need.
func readCertificate(chainPath, keyPath string) (*tls.Certificate, error) {
	chain, err := os.ReadFile(chainPath)
	if err != nil {
		return nil, err
	}
	key, err := os.ReadFile(keyPath)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	whole := 0
	block, rest := pem.Decode(chain)
	for ; block != nil; block, rest = pem.Decode(rest) {
		whole++
	}
	if whole != bytes.Count(chain, []byte("-----BEGIN")) || whole != bytes.Count(chain, []byte("-----END")) || bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) {
		return nil, fmt.Errorf("%s has a part that is cut short or damaged", chainPath)
	}
	for _, link := range certificate.Certificate {
		if _, err := x509.ParseCertificate(link); err != nil {
			return nil, fmt.Errorf("%s: %w", chainPath, err)
		}
	}
	return &certificate, nil
}

// checkReplacement refuses a new certificate that is not valid now. The one in use may have expired:
// that must keep neither the node from starting and answering other members, nor tokens from being replaced.
func checkReplacement(old, next *tls.Certificate, now time.Time) error {
	leaf := next.Leaf
	if (old == nil || !leaf.Equal(old.Leaf)) && (now.Before(leaf.NotBefore) || now.After(leaf.NotAfter)) {
		return fmt.Errorf("tls_cert is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	return nil
}
