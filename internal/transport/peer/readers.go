package peer

import (
	"iter"
	"sync"
)

const (
	readSize = 32 << 10
	// maxReaders bounds the memory of a wave of messages whose handlers all wait for one lock.
	maxReaders     = 64
	maxIdleReaders = 8
)

// reader is the buffers and the stack on which messages are decrypted and
// handled. Links borrow one, so that 1,000 parked watchers keep small stacks
// however deep a handler goes. It is a coroutine, since switching to one wakes
// no thread.
type reader struct {
	resume func() (error, bool)
	stop   func()

	stream *stream
	fd     uintptr

	raw   [maxRecord + readSize]byte
	plain [maxRecord]byte
}

func newReader() *reader {
	r := new(reader)
	r.resume, r.stop = iter.Pull(func(yield func(error) bool) {
		for yield(r.stream.drain(r)) {
		}
	})
	return r
}

// readers lends out the reader that was used last, which is the likeliest to be in the cache.
type readers struct {
	lent chan struct{}
	mu   sync.Mutex
	idle []*reader
}

func newReaders() *readers {
	return &readers{lent: make(chan struct{}, maxReaders), idle: make([]*reader, 0, maxIdleReaders)}
}

// drain runs s.drain on a reader.
func (p *readers) drain(s *stream, fd uintptr) error {
	p.lent <- struct{}{}
	r := p.take()
	r.stream, r.fd = s, fd
	err, _ := r.resume()
	r.stream = nil
	p.give(r)
	<-p.lent
	return err
}

func (p *readers) take() *reader {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return newReader()
	}
	r := p.idle[last]
	p.idle = p.idle[:last]
	return r
}

func (p *readers) give(r *reader) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == maxIdleReaders {
		r.stop()
		return
	}
	p.idle = append(p.idle, r)
}

// close ends the coroutines, once none is lent.
func (p *readers) close() {
	for _, r := range p.idle {
		r.stop()
	}
}
