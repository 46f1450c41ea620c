package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Credentials are the secrets of the client port, which can be replaced while a node runs.
type Credentials struct {
	WriteToken string
	// ReaderTokens is nil without their file. Otherwise, even if it is empty, reading from a node that is not Public needs a token.
	ReaderTokens []string
	Certificate  *tls.Certificate // nil without tls_cert
}

// Current returns the credentials as they were last read.
func (c *Config) Current() *Credentials {
	if reloaded := c.reloaded.Load(); reloaded != nil {
		return reloaded
	}
	return &c.Credentials
}

// Reload reads the credentials again. If any of them is unfit, all stay as they were.
func (c *Config) Reload() error {
	read, err := c.readCredentials()
	if err == nil && read.Certificate != nil {
		err = checkReplacement(c.Current().Certificate, read.Certificate, time.Now())
	}
	if err == nil {
		c.reloaded.Store(&read)
	}
	return err
}

func (c *Config) readCredentials() (read Credentials, err error) {
	if read.WriteToken, err = ReadWriteToken(c.Dir); err != nil && (!c.OfMirror || !errors.Is(err, fs.ErrNotExist)) {
		return read, err
	}
	readers := filepath.Join(c.Dir, ReaderTokensFile)
	if _, absent := os.Lstat(readers); !errors.Is(absent, fs.ErrNotExist) { // a link to a file that is away still asks for tokens
		if read.ReaderTokens, err = readTokens(readers); err != nil {
			return read, err
		}
	}
	if c.OfMirror {
		c.closeMirror(&read)
	} else if opening := c.opening(); opening != "" && !c.Public && read.ReaderTokens == nil {
		return read, fmt.Errorf("%s would let other machines search the whole alliance: put tokens for them in %s, or set public = true in %s",
			opening, readers, SettingsFile)
	}
	if c.TLSCert != "" {
		if read.Certificate, err = readCertificate(c.TLSCert, c.TLSKey); err != nil {
			return read, fmt.Errorf("loading tls_cert and tls_key: %w", err)
		}
	}
	return read, nil
}
