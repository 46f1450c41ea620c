package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
)

// A node sends its tokens to its mirror. Once they have changed it also keeps their digests in the archive's log, so that
// the witnesses tell a mirror which it cannot reach. A mirror takes a token only while it hears from one or the other.

const (
	// firstTokensFile has the digests of the first tokens that a mirror took from this folder. The log need not list those.
	firstTokensFile = "first-tokens"
	// firstTokensWait is how long a leading node waits for a connected mirror to take those, before it logs them after all.
	firstTokensWait = 3 * time.Second
	// tokenLease is how long a mirror goes on taking tokens after it last could have heard of a change.
	tokenLease = 45 * time.Second
)

var errTokensUnconfirmed = errors.New("this mirror takes no token until it has heard from its node or the archive's witnesses, since the token may have been revoked")

func digestOf(token string) string {
	sum := sha256.Sum256([]byte("tidewater token " + token))
	return fmt.Sprintf("%x\n", sum[:8])
}

func digestsOf(c *config.Credentials) string {
	var all strings.Builder
	for _, token := range append([]string{c.WriteToken}, c.ReaderTokens...) {
		all.WriteString(digestOf(token))
	}
	return all.String()
}

// tokenSharer returns a function that sends the node's tokens to its mirror, unless that has them. After a reload,
// a mirror that the settings may no longer name gets an empty body instead. Taken is set to those that it last took.
func tokenSharer(cfg *config.Config, errands *mirror.Errands, taken *atomic.Pointer[config.Credentials], log *slog.Logger) func() {
	type sharing struct {
		link   uint64
		tokens *config.Credentials
	}
	var shared atomic.Value
	return func() {
		next, tokens := sharing{errands.Link(), cfg.Current()}, cfg.Tokens() // before the settings, which are then no older
		if shared.Load() == next {
			return
		}
		var body []byte
		switch now, err := config.LoadSettings(cfg.Dir); {
		case cfg.Current() == &cfg.Credentials, err == nil && now.MirrorKey == cfg.MirrorKey:
			body, _ = cbor.Marshal(tokens) // strings always encode
		case err != nil:
			log.Warn("the mirror gets the node's tokens only once the settings can be read", "error", err)
			next = sharing{}
		}
		errands.Call(mirror.ShareTokens, func(_ []byte, err error) {
			if err == nil {
				shared.Store(next)
			}
			if err == nil && body != nil {
				taken.Store(next.tokens)
			}
		}, body)
	}
}

// mirrorIsAway reports whether neither link to the mirror is up.
func (n *Node) mirrorIsAway() bool { return !n.partner.entries.Up() && !n.partner.errands.Up() }

// Write is that of a host. But a new folder that leads without its mirror logs its tokens before it acknowledges a write,
// since that mirror may have those of the folder before.
func (n *Node) Write(ctx context.Context, ops []store.Op) (core.Ack, error) {
	ack, err := n.host.Write(ctx, ops)
	if err != nil || len(ops) == 0 || !n.tokensUnshared.Load() || !n.mirrorIsAway() {
		return ack, err
	}
	logged, _ := splitLogged(n.member.Store.Tokens())
	if digests := digestsOf(n.cfg.Current()); n.Pairing() != nil && logged != digests && n.checkTokens() == nil {
		n.writeTokens(ctx, digests)
	}
	return ack, nil
}

// writeTokens reports whether the log took the digests.
func (n *Node) writeTokens(ctx context.Context, digests string) bool {
	first, _ := vfs.ReadFile(vfs.OS(n.cfg.Dir), firstTokensFile) // a new folder has none
	_, err := n.host.Write(ctx, []store.Op{store.TokensOp(withRevoked(cmp.Or(n.member.Store.Tokens(), string(first)), digests))})
	if err == nil {
		n.log.Info("the witnesses have stored the change of tokens")
	} else if ctx.Err() == nil {
		n.noisy.Warn("the witnesses have not stored the change of tokens, so a mirror that is out of reach may still take the old ones", "error", err)
	}
	return err == nil
}

// logTokens keeps the digests in the log of a paired node current, until ctx ends.
func (n *Node) logTokens(ctx context.Context) {
	const poll = 100 * time.Millisecond
	home, tokens := vfs.OS(n.cfg.Dir), &n.cfg.Credentials
	digests := digestsOf(tokens)
	first, err := vfs.ReadFile(home, firstTokensFile)
	unshared, waited := &n.tokensUnshared, time.Duration(0)
	unshared.Store(errors.Is(err, fs.ErrNotExist))
	for clock.Sleep(ctx, poll) {
		if now := n.cfg.Current(); now != tokens {
			tokens, digests = now, digestsOf(now)
		}
		pair := n.Pairing() // before the log, which is current once the node leads
		if unshared.Load() && tokens == &n.cfg.Credentials {
			if err := n.checkTokens(); err != nil {
				n.stop(err)
				return
			}
			if n.mirrorTook.Load() == tokens && (pair == nil || pair.State == register.Leading) {
				if unshared.Store(false); vfs.WriteFile(home, firstTokensFile, []byte(digests)) == nil { // after any error, the log gets them
					first = []byte(digests)
				}
			}
		}
		logged, _ := splitLogged(n.member.Store.Tokens())
		if logged == digests || logged == "" && digests == string(first) || pair == nil || pair.State != register.Leading {
			continue
		}
		if waited += poll; unshared.Load() && logged == "" && waited < firstTokensWait && !n.mirrorIsAway() {
			continue
		}
		if !n.writeTokens(ctx, digests) {
			clock.Sleep(ctx, time.Second)
		}
	}
}

// tokenNews is what a mirror has heard of its tokens since it started.
type tokenNews struct {
	link  atomic.Uint64             // on which the node last sent them
	heard atomic.Pointer[time.Time] // when a change would last have been known
	// logged is what the log had when the node last sent them.
	logged atomic.Pointer[string]

	// taking is held while tokens are stored, since the reader of a link that was replaced may still be at work.
	taking sync.Mutex
	latest uint64 // the highest link that has brought any
}

func (t *tokenNews) fresh() bool {
	heard := t.heard.Load()
	return heard != nil && time.Since(*heard) < tokenLease
}

// onTokens notes what the log has before it takes the node's tokens; see Revoked.
func (m *Mirror) onTokens(body []byte, reply func([]byte, error)) {
	if records := m.core.Store(); records != nil {
		m.tokens.logged.Store(new(records.Tokens()))
	}
	m.receiveTokens(body, reply)
}

func (m *Mirror) receiveTokens(body []byte, reply func([]byte, error)) {
	link := m.core.Errands.Link()
	m.tokens.taking.Lock()
	defer m.tokens.taking.Unlock()
	if link < m.tokens.latest { // the node sends them again on each link
		reply(nil, mirror.ErrUnlinked)
		return
	}
	m.tokens.latest = link
	if len(body) == 0 {
		m.tokens.link.Store(0)
		m.tokens.heard.Store(nil)
		reply(nil, nil)
		return
	}
	err := m.takeTokens(body)
	m.tokens.heard.Store(new(time.Now()))
	m.tokens.link.Store(link)
	reply(nil, err)
}

// nodeSharesTokens reports whether the link on which the node sent its tokens is still up.
func (m *Mirror) nodeSharesTokens() bool {
	link := m.core.Errands.Link()
	return link != 0 && link == m.tokens.link.Load()
}

// awaitsTokens reports whether the node has yet to send its tokens: on this link, or ever.
func (m *Mirror) awaitsTokens() bool {
	if m.partner.errands.Up() {
		return !m.nodeSharesTokens()
	}
	return m.clients.LacksTokens() && (m.Pairing() != nil || m.core.Store() != nil)
}

// hearNode renews no lease that has run out, since a mirror that was paused reads old news first.
func (m *Mirror) hearNode() {
	if m.nodeSharesTokens() && m.tokens.fresh() {
		m.tokens.heard.Store(new(time.Now()))
	}
}

// ConfirmTokens returns nil if Revoked knows of every change but the very latest. Just after a start it waits for that.
func (m *Mirror) ConfirmTokens(ctx context.Context) error {
	const patience, poll = 4 * time.Second, 20 * time.Millisecond
	for {
		if m.tokens.fresh() {
			return nil
		}
		asked := time.Now()
		if _, err := m.awaitShownUpTo(ctx, 0); err == nil {
			m.tokens.heard.Store(&asked)
			return nil
		}
		if time.Since(m.opened) > patience || !clock.Sleep(ctx, poll) {
			return errTokensUnconfirmed
		}
	}
}

// Revoked reports whether the log says that a token which the mirror has no longer has that role at the node.
func (m *Mirror) Revoked(token string) bool {
	records := m.core.Store()
	if records == nil {
		return false
	}
	now := records.Tokens()
	logged, _ := splitLogged(now)
	role, lists := asReader, strings.Contains
	if token == m.clients.Current().WriteToken {
		role, lists = asWriter, strings.HasPrefix
	}
	if m.nodeSharesTokens() && m.tokens.fresh() { // a rebuilt node may send its tokens before it has read the log
		then := m.tokens.logged.Load()
		return then != nil && hasRevoked(*then, role, token) && hasRevoked(now, role, token) && m.Pairing() != nil
	}
	return logged != "" && !lists(logged, digestOf(token))
}
