package mirror

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/rpc"
	"sync"
	"time"

	"tidewater/internal/vfs"
)

// maxConnections bounds what strangers can make a mirror hold before their handshakes fail.
const maxConnections = 64

// Server is the mirror of one node.
type Server struct {
	Data vfs.FS
	Key  ed25519.PrivateKey
	// Node is the key of the only party that is let in.
	Node ed25519.PublicKey
	// InStep, if not nil, is called about once a second while the node says that the mirror holds every acknowledged write.
	InStep func()
	Log    *slog.Logger

	inStep chan struct{} // asks for a call of InStep

	// mu is shared by the calls of the current session, and held alone to change sessions.
	mu      sync.RWMutex
	current *service
}

// Serve stores what the node sends until ctx ends, and closes the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	config, err := tlsConfig(s.Key, s.Node)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	var sessions sync.WaitGroup
	defer sessions.Wait()
	s.inStep = make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	sessions.Go(func() { s.tellInStep(ctx) })
	room := make(chan struct{}, maxConnections)
	for {
		room <- struct{}{}
		conn, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		sessions.Go(func() {
			s.serve(ctx, tls.Server(conn, config))
			<-room
		})
	}
}

func (s *Server) tellInStep(ctx context.Context) {
	for {
		select {
		case <-s.inStep:
			s.InStep()
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) serve(ctx context.Context, conn *tls.Conn) {
	hangUp := func() { _ = conn.NetConn().Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	session := &service{server: s, conn: conn.NetConn(), folder: folder{s.Data}}
	calls := rpc.NewServer()
	if err := errors.Join(session.Ping(0, nil), conn.Handshake(), calls.RegisterName(serviceName, session)); err != nil {
		s.Log.Debug("refused a connection", "from", conn.RemoteAddr(), "error", err)
		return
	}
	calls.ServeConn(conn)

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == session {
		s.endLocked()
		s.Log.Info("the node has disconnected")
	}
}

// endLocked ends the current session, and gives back the space of its unfinished files.
func (s *Server) endLocked() {
	if s.current == nil {
		return
	}
	_ = s.current.conn.Close()
	for name := range s.current.unsynced.Range {
		_ = s.Data.Remove(name.(string)) // otherwise the next session does it
	}
	s.current = nil
}

const serviceName = "Mirror"

// service is one connection. Its exported methods are the protocol. Calls that
// return nothing have an unused reply, as net/rpc requires.
type service struct {
	server   *Server
	conn     net.Conn
	folder   folder
	run      string
	unsynced sync.Map // names of files made in this session and never synced
}

// Hello asks for a session.
type Hello struct {
	Run string
	// Resuming is set by a process that has had a session before.
	Resuming bool
}

// Welcome answers a Hello.
type Welcome struct {
	Superseded bool
	Survey     Survey
}

// Ping keeps the connection open. It never waits for the disk.
func (v *service) Ping(says int, _ *int) error {
	if says == pingInStep && v.server.InStep != nil {
		select {
		case v.server.inStep <- struct{}{}:
		default:
		}
	}
	return v.conn.SetDeadline(time.Now().Add(silence))
}

// Hello makes this the current session, unless another process has one. No older process can then change anything more.
func (v *service) Hello(hello Hello, reply *Welcome) error {
	s := v.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if hello.Resuming {
		h, _ := loadHistory(s.Data) // the survey reports damage
		if at := h.index(hello.Run); at >= 0 && at < len(h.Runs)-1 {
			reply.Superseded = true
			return nil
		}
	}
	// A session outlives its process only until its pings have stopped, so a restart is not kept waiting for long.
	if s.current != nil && s.current.run != hello.Run {
		return errors.New("the mirror is serving another process with this node's key")
	}
	s.endLocked()
	s.current, v.run = v, hello.Run
	survey, err := v.folder.survey()
	if err != nil {
		s.Log.Error("cannot read the data folder", "error", err)
		return err
	}
	s.Log.Info("the node has connected", "from", v.conn.RemoteAddr(), "write", survey.Seq, "damage", survey.Damage)
	reply.Survey = *survey
	return nil
}

// do runs a call, unless another session has taken over.
func (v *service) do(call func() error) error {
	v.server.mu.RLock()
	defer v.server.mu.RUnlock()
	if v.server.current != v {
		return errors.New("the session has ended")
	}
	err := call()
	if err != nil {
		v.server.Log.Error("cannot store what the node sent", "error", err)
	}
	return err
}

// Read returns a chunk of a file.
func (v *service) Read(at Chunk, data *[]byte) error {
	return v.do(func() (err error) {
		*data, err = v.folder.read(at)
		return err
	})
}

// Stage takes a chunk of a file for the next Swap.
func (v *service) Stage(c Chunk, _ *int) error {
	return v.do(func() error { return v.folder.stage(c) })
}

// Swap puts the staged files in place.
func (v *service) Swap(s Swap, _ *int) error {
	return v.do(func() error { return v.folder.swap(s) })
}

// SaveHistory replaces the history.
func (v *service) SaveHistory(h History, _ *int) error {
	return v.do(func() error { return h.save(v.folder.fs) })
}

// Edit changes a file.
func (v *service) Edit(e Edit, _ *int) error {
	return v.do(func() error {
		if err := vital(e.Name); err != nil {
			return err
		}
		if e.Create {
			v.unsynced.Store(e.Name, true)
		}
		err := v.folder.edit(e)
		if err == nil && e.Sync {
			v.unsynced.Delete(e.Name)
		}
		return err
	})
}

// Move renames or removes a file.
func (v *service) Move(m Move, _ *int) error {
	return v.do(func() error {
		v.unsynced.Delete(m.From)
		if err := vital(m.From); err != nil {
			return err
		}
		if m.To == "" {
			return unlessAbsent(v.folder.fs.Remove(m.From)) // the node may never have sent it
		}
		if err := vital(m.To); err != nil {
			return err
		}
		return v.folder.fs.Rename(m.From, m.To)
	})
}

// SyncDirs makes all names durable.
func (v *service) SyncDirs(int, *int) error { return v.do(v.folder.syncDirs) }
