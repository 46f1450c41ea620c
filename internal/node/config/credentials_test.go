package config

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestATokenIsReadAsItWasMeant(t *testing.T) {
	const token = "0123456789abcdef#ghi"
	dir := newFolder(t, Defaults())
	for _, file := range []string{token, "\ufeff" + token + "\r\n", "#old\n" + token + " # Ana's"} {
		write(t, dir, WriteTokenFile, file)
		if got, err := ReadWriteToken(dir); got != token {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
	}
	write(t, dir, WriteTokenFile, token+"\u200b")
	if got, err := ReadWriteToken(dir); err == nil {
		t.Errorf("took %q", got)
	}
}

func TestAFileOfNoReaderTokensStillGuardsTheNode(t *testing.T) {
	dir := newFolder(t, Defaults())
	c, err := Load(dir)
	if err != nil || c.Current().ReaderTokens != nil {
		t.Fatal(c, err)
	}
	write(t, dir, ReaderTokensFile, "# nobody\n")
	if err := c.Reload(); err != nil || c.Current().ReaderTokens == nil {
		t.Errorf("the node is open to every local program: %v", err)
	}
	path := filepath.Join(dir, ReaderTokensFile)
	if err := errors.Join(os.Remove(path), os.Symlink("away", path)); err != nil {
		t.Fatal(err)
	}
	if err := c.Reload(); err == nil || c.Current().ReaderTokens == nil {
		t.Errorf("a link to nothing opened the node: %v", err)
	}
}

func TestTheLastReaderTokenOfAnOpenPortCanBeRevoked(t *testing.T) {
	s := Defaults()
	s.BaseURL = "https://example.org"
	dir := newFolder(t, s)
	write(t, dir, ReaderTokensFile, "0123456789abcdef\n")
	c, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	write(t, dir, ReaderTokensFile, "")
	if err := c.Reload(); err != nil || c.Current().ReaderTokens == nil || len(c.Current().ReaderTokens) > 0 {
		t.Errorf("the readers are %#v: %v", c.Current().ReaderTokens, err)
	}
}

func TestAReloadTakesNoCertificateThatClientsWouldRefuse(t *testing.T) {
	s := Defaults()
	s.TLSCert, s.TLSKey = "chain.pem", KeyFile
	dir := newFolder(t, s)
	key, err := ReadKey(filepath.Join(dir, KeyFile))
	if err != nil {
		t.Fatal(err)
	}
	valid := func(from, to int) string {
		template := &x509.Certificate{NotBefore: time.Now().Add(time.Duration(from) * time.Hour), NotAfter: time.Now().Add(time.Duration(to) * time.Hour)}
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	expired, sound := valid(-2, -1), valid(-1, 1)
	write(t, dir, "chain.pem", expired)
	c, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	for i, step := range []struct {
		chain string
		taken bool
	}{
		{expired, true}, {"subject=a\n" + sound + sound + "\n", true}, {expired, false}, {valid(1, 2), false},
		{sound + sound[:200], false}, {sound + sound[:7], false}, {sound + sound[:200] + "\n" + sound, false},
		{sound + "\ufeff" + sound, false}, {sound + sound[len("-----BEGIN CERTIFICATE-----\n"):], false},
	} {
		before := c.Current()
		write(t, dir, "chain.pem", step.chain)
		if err := c.Reload(); (err == nil) != step.taken || (c.Current() != before) != step.taken {
			t.Errorf("step %d: %v", i, err)
		}
	}
}
