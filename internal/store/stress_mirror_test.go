package store_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/datadir"
	"tidewater/internal/mirror"
	"tidewater/internal/store"
	"tidewater/internal/vfs"
)

// linkLife is the longest that a link to the mirror lasts.
const linkLife = 300 * time.Millisecond

// pipes is a listener in memory.
type pipes struct {
	conns chan net.Conn
	ctx   context.Context
}

func (p pipes) Addr() net.Addr { return nil }
func (p pipes) Close() error   { return nil }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (p pipes) dial(ctx context.Context) (net.Conn, error) {
	near, far := net.Pipe()
	time.AfterFunc(rand.N(linkLife), func() { _ = near.Close() })
	select {
	case p.conns <- far:
		return near, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// mirrored boots a node and its mirror. Their link breaks now and then, and a state file changes alongside.
func mirrored(disks []*vfs.Mem, recovering bool) (vfs.FS, func()) {
	if recovering && rand.IntN(2) == 0 { // either one must be enough
		disks[rand.IntN(2)] = vfs.NewMem()
	}
	if recovering && rand.IntN(3) == 0 {
		copy(disks, stumble(disks))
	}
	key := func(n byte) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(slices.Repeat([]byte{n}, ed25519.SeedSize))
	}
	public := func(n byte) ed25519.PublicKey { return key(n).Public().(ed25519.PublicKey) }
	ctx, cancel := context.WithCancel(context.Background())
	link, log := pipes{make(chan net.Conn), ctx}, slog.New(slog.DiscardHandler)
	server := &mirror.Server{Data: disks[1], Key: key(2), Node: public(1), Log: log}
	disk := mirror.NewDisk(mirror.Config{Data: disks[0], Key: key(1), Mirror: public(2), Dial: link.dial, Log: log})
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(ctx, link) })
	running.Go(func() {
		if err := disk.Run(ctx); err != nil {
			panic(err) // no other process has the key
		}
	})
	stop := func() { cancel(); running.Wait() }
	select {
	case <-disk.Current():
		running.Go(func() {
			for clock.Sleep(ctx, rand.N(20*time.Millisecond)); ctx.Err() == nil; clock.Sleep(ctx, rand.N(20*time.Millisecond)) {
				_ = vfs.Save(disk, datadir.WitnessFile, 1, []byte(time.Now().String()))
			}
		})
		return vfs.Sub(disk, datadir.StoreDir), stop
	case <-time.After(30 * time.Second):
		panic(disk.Problem())
	}
}

// stumble begins a recovery that meets a few disk errors and perhaps a power cut, and returns what it leaves.
func stumble(disks []*vfs.Mem) (left []*vfs.Mem) {
	const span = 100
	var steps atomic.Int64
	left, cut := disks, rand.Int64N(span)
	for _, disk := range disks {
		defer disk.SetHook(nil)
		disk.SetHook(func(vfs.Op, string) error {
			if step := steps.Add(1); step == cut {
				left = store.Crashed(disks)
			} else if step < span && rand.IntN(span) < 2 {
				return syscall.EIO
			}
			return nil
		})
	}
	dir, stop := mirrored(disks, false)
	if s, err := store.Open(store.Config{FS: dir}); err == nil {
		_ = s.Close()
	}
	stop()
	return left
}

func TestStressMirrored(t *testing.T) {
	store.Stress(t, store.Rig{Disks: 2, IDs: 200, Boot: mirrored, Away: mirror.ErrAway})
}
