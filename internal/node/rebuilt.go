package node

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
)

// A folder that was made anew has tokens and settings from some earlier time. They must not undo what the log and the roster know.

// isNewFolder reports whether no mirror has taken tokens from a node's folder.
func isNewFolder(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, firstTokensFile))
	return errors.Is(err, fs.ErrNotExist)
}

// checkMirror fails if a new folder would send its records and tokens to a mirror that a steward has removed.
func checkMirror(dir string, cfg *config.Config) error {
	key := cfg.MirrorKey.Key()
	if key == nil || !isNewFolder(dir) {
		return nil
	}
	members, err := roster.Peek(vfs.OS(dir), cfg.Roster)
	if err != nil {
		return nil //nolint:nilerr // the opening of the node reports it
	}
	for i := range members.Members {
		m := &members.Members[i]
		if m.Archive == cfg.Archive && !key.Equal(m.Mirror().Key) && slices.ContainsFunc(m.FormerMirrors, func(former ed25519.PublicKey) bool { return key.Equal(former) }) {
			return fmt.Errorf("%s names a mirror that a steward has removed or replaced, and this folder has never used it. Empty or change `mirror` and `mirror_key`. "+
				"To use that mirror after all, have it admitted again, and copy in the steward's current %s", config.SettingsFile, config.RosterFile)
		}
	}
	return nil
}

// In the log, the revoked tokens follow the last line of digests, the oldest first. Each is a letter for its role, its digest and a space.
// So a mirror of 0.6.0, which looks for whole lines, finds none of them.
const (
	asWriter, asReader = "w", "r"
	mostRevoked        = 500
)

func splitLogged(logged string) (digests, revoked string) {
	end := strings.LastIndexByte(logged, '\n') + 1
	return logged[:end], logged[end:]
}

func hasRevoked(logged, role, token string) bool {
	_, revoked := splitLogged(logged)
	return revoked != "" && strings.Contains(revoked, role+strings.TrimSpace(digestOf(token)))
}

// rolesOf returns what digestsOf gave, in the form of revoked tokens.
func rolesOf(digests string) (roles []string) {
	role := asWriter
	for digest := range strings.FieldsSeq(digests) {
		roles, role = append(roles, role+digest+" "), asReader
	}
	return roles
}

// withRevoked returns what the log is to have once the tokens have changed to some digests.
func withRevoked(logged, digests string) string {
	former, revoked := splitLogged(logged)
	current := rolesOf(digests)
	all := slices.DeleteFunc(append(strings.SplitAfter(revoked, " "), rolesOf(former)...), func(role string) bool { return role == "" || slices.Contains(current, role) })
	return digests + strings.Join(all[max(len(all)-mostRevoked, 0):], "")
}

// checkTokens fails if a new folder has started with a token that the log has as revoked.
func (n *Node) checkTokens() error {
	_, revoked := splitLogged(n.member.Store.Tokens())
	if revoked == "" || n.cfg.Current() != &n.cfg.Credentials || !isNewFolder(n.cfg.Dir) {
		return nil
	}
	var stale []string
	for i, role := range rolesOf(digestsOf(&n.cfg.Credentials)) {
		switch {
		case !strings.Contains(revoked, role):
		case i == 0:
			stale = append(stale, "the token in "+config.WriteTokenFile)
		default:
			stale = append(stale, fmt.Sprintf("token %d in %s", i, config.ReaderTokensFile))
		}
	}
	if stale == nil {
		return nil
	}
	return fmt.Errorf("this folder has files from before a change of tokens, which revoked %s. Put in the current files, or new tokens", strings.Join(stale, " and "))
}
