package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/base/vfs"
)

// minTokenLength keeps out tokens that could be guessed.
const minTokenLength = 16

// CreateKey writes a new Ed25519 key to path as PKCS #8, which must not exist.
func CreateKey(path string) (ed25519.PublicKey, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, err
	}
	return public, createFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
}

// ReadKey reads what CreateKey wrote.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the key: %w", err)
	}
	if block, _ := pem.Decode(file); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM form", path)
}

func createToken(path string) (string, error) {
	token := rand.Text()
	return token, createFile(path, []byte(token+"\n"))
}

// ReadWriteToken returns the write token of the node in dir.
func ReadWriteToken(dir string) (string, error) {
	return ReadToken(filepath.Join(dir, WriteTokenFile))
}

// ReadToken returns the token of a file that has just one.
func ReadToken(path string) (string, error) {
	tokens, err := readTokens(path)
	if err != nil {
		return "", err
	}
	if len(tokens) != 1 {
		return "", fmt.Errorf("%s must hold one token, not %d (a word that starts with # is a comment)", path, len(tokens))
	}
	return tokens[0], nil
}

// readTokens reads one token a line. A word that starts with # starts a comment. The list of a file that could be read is never nil.
func readTokens(path string) ([]string, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read tokens: %w", err)
	}
	tokens := []string{}
	for i, line := range strings.Split(strings.TrimPrefix(string(file), "\ufeff"), "\n") {
		words := strings.Fields(line)
		if comment := slices.IndexFunc(words, func(word string) bool { return word[0] == '#' }); comment >= 0 {
			words = words[:comment]
		}
		switch {
		case len(words) == 0:
		case len(words) > 1 || len(words[0]) < minTokenLength:
			return nil, fmt.Errorf("%s, line %d: a token is at least %d characters with no spaces, and a comment needs a space before its #", path, i+1, minTokenLength)
		case strings.ContainsFunc(words[0], func(r rune) bool { return !unicode.IsPrint(r) }):
			return nil, fmt.Errorf("%s, line %d: the token has an invisible character; save the file as plain UTF-8", path, i+1)
		default:
			tokens = append(tokens, words[0])
		}
	}
	return tokens, nil
}

// createFile durably writes a new file, and its folders, that only its owner can
// read. A key that a power cut took would take the node's membership with it.
func createFile(path string, content []byte) error {
	err := vfs.CreateOnce(path, content)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists already, and is never overwritten", path)
	}
	return err
}
