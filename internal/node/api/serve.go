package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/thesaurus"
	"tidewater/internal/node/config"
	"tidewater/internal/node/follow"
	"tidewater/internal/node/port"
	"tidewater/internal/node/writeorder"
)

const (
	// A node that is stopping cuts its requests off once none has got anywhere for stillFor, which outlasts the longest search.
	// One that reopens gives them that long in all.
	stillFor = 11 * time.Second
	// longestDrain outlasts the longest upload, and its wait for witnesses.
	longestDrain = uploadTime + 2*time.Minute
)

// Port is a node's port for clients. It stays open for the life of the process, so that no start or reopening of the node
// hangs up on a client. While it has no node, it refuses each request as recovering.
type Port struct {
	// Sources are those that the node follows, once whoever opened the port runs them.
	Sources *follow.Sources

	cfg *config.Config
	why func() error
	log *slog.Logger
	// A request may have arrived under an earlier node than the one that reads it, so all share one order of writes.
	order     *writeorder.Order
	transit   *memory.Budget
	thesaurus *thesaurus.Thesaurus

	listener port.Clients
	server   *http.Server
	relay    port.Relay
	ended    chan error // takes why the server stopped
	close    func() error
}

// Listen opens the port of the node whose folder is home. Why says what keeps the node from opening, and failed is called if the port stops by itself.
func Listen(cfg *config.Config, home vfs.FS, why func() error, failed func(), log *slog.Logger) (_ *Port, err error) {
	p := &Port{Sources: follow.New(cfg, log), cfg: cfg, why: why, log: log, order: writeorder.New(), transit: memory.NewBudget(transitBudget), ended: make(chan error, 1)}
	chain, err := lastKnownChain(home, cfg)
	if err != nil {
		return nil, fmt.Errorf("reading the roster: %w", err)
	}
	if p.thesaurus, err = loadThesaurus(cfg.Thesaurus); err != nil {
		return nil, err
	}
	if p.listener, err = port.Listen(cfg.Listen); err != nil {
		return nil, fmt.Errorf("listening for clients: %w", err)
	}
	p.relay.Swap(p.newServer(nil).recovering(chain, why))
	p.server, p.close = port.NewServer(&p.relay, p.transit, log), sync.OnceValue(p.drain)
	go func() {
		err := p.server.Serve(withTLS(cfg, p.listener))
		if p.ended <- err; !errors.Is(err, http.ErrServerClosed) {
			failed()
		}
	}()
	return p, nil
}

func (p *Port) newServer(n Node) *server {
	s := newServer(p.cfg, n, p.log)
	s.order, s.transit, s.sources, s.thesaurus = p.order, p.transit, p.Sources.States, p.thesaurus
	return s
}

// Serve gives requests to a node that has just been opened.
func (p *Port) Serve(n Node) {
	p.relay.Swap(p.newServer(n).handler())
	n.Forwarder().Serve(&p.relay)
}

// Withdraw refuses requests again, and returns once none uses the node, which is to be reopened.
func (p *Port) Withdraw(n Node) {
	p.relay.Swap(p.newServer(nil).recovering(n.Chain(), p.why))(stillFor)
}

// Close closes the port, and lets the requests in progress finish. Later calls return the same.
func (p *Port) Close() error { return p.close() }

func (p *Port) drain() error {
	defer p.server.Close()
	draining, cancel := context.WithTimeout(context.Background(), longestDrain)
	defer cancel()
	if err := p.listener.Drain(draining, p.server, stillFor); err != nil {
		p.log.Warn("cutting off requests that did not finish", "error", err)
	}
	if err := <-p.ended; !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serving clients: %w", err)
	}
	return nil
}

// withTLS adds TLS to a listener if the node has a certificate.
func withTLS(cfg *config.Config, listener net.Listener) net.Listener {
	if cfg.Certificate == nil {
		return listener
	}
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return cfg.Current().Certificate, nil }
	return tls.NewListener(listener, &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12})
}
