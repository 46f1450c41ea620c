package mirror

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/rpc"
	"time"
)

// link is the node's end of one session.
type link struct {
	conn   net.Conn
	client *rpc.Client
	// ctx ends with the session, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc
	pinged chan struct{} // closed when the pinger has ended
}

func newLink(ctx context.Context, conn net.Conn, config *tls.Config, inStep func(*link) bool) (*link, error) {
	l := &link{conn: conn, pinged: make(chan struct{})}
	secure := tls.Client(conn, config)
	err := conn.SetDeadline(time.Now().Add(silence))
	if err == nil {
		err = secure.HandshakeContext(ctx)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("secure the link: %w", err)
	}
	l.client = rpc.NewClient(secure)
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	go l.ping(inStep)
	return l, nil
}

// ping keeps the deadline ahead while the mirror answers. So no other call needs
// a time limit: each may take as long as its disk does.
func (l *link) ping(inStep func(*link) bool) {
	defer close(l.pinged)
	ticker := time.NewTicker(pingEvery)
	defer ticker.Stop()
	for l.call("Ping", pingOf(inStep(l)), nil) == nil && l.check(l.conn.SetDeadline(time.Now().Add(silence))) == nil {
		select {
		case <-ticker.C:
		case <-l.ctx.Done():
		}
	}
}

// pingInStep is the argument of a ping that says that the mirror holds every acknowledged write.
const pingInStep = 1

func pingOf(inStep bool) int {
	if inStep {
		return pingInStep
	}
	return 0
}

// check ends the session if err is an error, and returns it.
func (l *link) check(err error) error {
	if err != nil {
		l.cancel(err)
	}
	return err
}

// close ends the session, if nothing else has, and returns the cause.
func (l *link) close() error {
	l.cancel(ErrAway)
	<-l.pinged
	return context.Cause(l.ctx)
}

// start sends a call, and returns the function that waits for its result.
func (l *link) start(method string, args, reply any) (wait func() error) {
	if l.ctx.Err() != nil {
		return func() error { return away(context.Cause(l.ctx)) }
	}
	call := l.client.Go(serviceName+"."+method, args, reply, make(chan *rpc.Call, 1))
	return func() error {
		if err := (<-call.Done).Error; err != nil {
			return l.check(away(err))
		}
		return nil
	}
}

func (l *link) call(method string, args, reply any) error { return l.start(method, args, reply)() }

func (l *link) read(at Chunk) (data []byte, err error) {
	err = l.call("Read", at, &data)
	return data, err
}

func (l *link) stage(c Chunk) error { return l.call("Stage", c, nil) }
func (l *link) swap(s Swap) error   { return l.call("Swap", s, nil) }
