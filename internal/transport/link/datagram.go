package link

import (
	"crypto/cipher"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

// A datagram is a run of chunks, encrypted by AES-GCM. Its numbers are little endian.
//
//	| sender u32 | packet (39 bits), dialler (1 bit) | chunks | tag (16) |
//
// The nonce is the first nine bytes and three zeros. packet counts the datagrams of one end of a connection, and dialler says which end,
// so no nonce is used twice. The key is exported from the pair's TLS connection, and changes after 2^epochBits packets.
const (
	headerSize = 9
	tagSize    = 16
	overhead   = headerSize + tagSize
	diallerBit = 1 << 39
	epochBits  = 23
	keyLabel   = "EXPORTER-tidewater-datagrams-2"

	// envelopeRoom is what a datagram grows by in an envelope, and loadRoom the most that a load chunk takes.
	envelopeRoom = overhead + 9
	loadRoom     = 8
	// pieceOverhead is the most that a datagram takes beyond one piece.
	pieceOverhead = overhead + envelopeRoom + loadRoom + pieceHead

	// MaxDatagram is the size of the longest.
	MaxDatagram = maxPiece + pieceOverhead
	// MaxDatagrams is the most that a Port is given at once.
	MaxDatagrams = 64
	// batchSize is the bytes from which a batch takes no further datagram.
	batchSize = 64 << 10
)

type header struct {
	from    wire.MachineID
	packet  uint64
	dialler bool
}

// parseHeader reports false for a datagram that is too short. The sender's place is the same in every version.
func parseHeader(datagram []byte) (h header, ok bool) {
	if len(datagram) <= overhead {
		return h, false
	}
	rest := binary.LittleEndian.Uint64(datagram[4:])
	return header{wire.MachineID(binary.LittleEndian.Uint32(datagram)), rest % diallerBit, rest&diallerBit != 0}, true
}

// batch is scratch space for the datagrams of one system call. Each has room for its header and its tag.
type batch struct {
	datagrams [][]byte
	bytes     []byte // the datagrams end to end, and then the one that is being made. It never outgrows its array
	start     int    // of that one
	nonce     [12]byte
}

var batches = sync.Pool{New: func() any { return &batch{bytes: make([]byte, 0, batchSize+MaxDatagram)} }}

func newBatch() *batch {
	b := batches.Get().(*batch)
	b.datagrams, b.bytes = b.datagrams[:0], b.bytes[:0]
	return b
}

// begin starts a datagram, whose chunks the caller appends to bytes.
func (b *batch) begin() { b.start, b.bytes = len(b.bytes), b.bytes[:len(b.bytes)+headerSize] }

func (b *batch) end() {
	b.bytes = b.bytes[:len(b.bytes)+tagSize]
	b.datagrams = append(b.datagrams, b.bytes[b.start:])
}

func (b *batch) full() bool {
	return len(b.bytes) >= batchSize-MaxDatagrams*envelopeRoom || len(b.datagrams) == MaxDatagrams
}

// add makes a datagram of one chunk.
func (b *batch) add(t chunkType, tail []byte, numbers ...uint64) {
	b.begin()
	b.bytes = appendChunk(b.bytes, t, tail, numbers...)
	b.end()
}

// key is that of the packets of one epoch.
type key struct {
	epoch uint64
	aead  cipher.AEAD
}

func deriveKey(s Stream, epoch uint64) (key, error) {
	aead, err := s.Cipher(keyLabel, binary.LittleEndian.AppendUint16(nil, uint16(epoch)))
	return key{epoch, aead}, err
}

// outlet encrypts and sends one connection's datagrams. It has a lock of its own, so that other links can send envelopes through it.
type outlet struct {
	conn   *Conn
	from   netip.Addr
	listed netip.AddrPort // the connection's remote address, with the roster's port

	mu     sync.Mutex
	key    key
	packet uint64
	// port is where the peer's highest packet came from, at heard. A router may have chosen it. It is zero before the first.
	port  uint16
	heard time.Duration
}

// mappingLife is how long a router is trusted to remember an idle flow of datagrams.
const mappingLife = 20 * time.Second

// seal encrypts a batch in place, and returns where it should go. It reports false if there is no key for it.
func (o *outlet) seal(b *batch, now time.Duration) (to netip.AddrPort, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	binary.LittleEndian.PutUint32(b.nonce[:], uint32(o.conn.link.core.self))
	for _, d := range b.datagrams {
		if o.packet++; o.packet>>epochBits != o.key.epoch {
			next, err := deriveKey(o.conn.stream, o.packet>>epochBits)
			if err != nil || o.packet >= diallerBit {
				return to, false
			}
			o.key = next
		}
		binary.LittleEndian.PutUint64(b.nonce[4:], o.packet|diallerBit*bit(o.conn.dialled))
		copy(d, b.nonce[:headerSize])
		o.key.aead.Seal(d[:headerSize], b.nonce[:], d[headerSize:len(d)-tagSize], nil)
	}
	if o.mappedLocked(now) {
		return netip.AddrPortFrom(o.listed.Addr(), o.port), true
	}
	return o.listed, true
}

func (o *outlet) mappedLocked(now time.Duration) bool {
	return o.port != 0 && now-o.heard < mappingLife
}

// mapped reports whether a datagram has come straight from the peer so lately that its router would let one in.
func (o *outlet) mapped(now time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.mappedLocked(now)
}

func (o *outlet) observe(port uint16, now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.port, o.heard = port, now
}

// send reports whether the socket took all of a batch.
func (o *outlet) send(b *batch, now time.Duration) bool {
	l := o.conn.link
	to, ok := o.seal(b, now)
	l.core.pacer.spend(l, now, len(b.bytes)+len(b.datagrams)*datagramHeaders)
	return ok && l.core.cfg.Port.Send(o.from, to, b.datagrams) == len(b.datagrams)
}

// inlet decrypts one connection's datagrams.
type inlet struct {
	packets window
	keys    []key // of the epochs next to that of the highest packet, as far as they have been needed
	nonce   [12]byte
}

// open decrypts a datagram in place, and returns its chunks, unless it is forged or has come before.
func (in *inlet) open(s Stream, packet uint64, datagram []byte) (chunks []byte, ok bool) {
	epoch, current := packet>>epochBits, in.packets.top>>epochBits
	if in.packets.has(packet) || epoch > current+1 {
		return nil, false
	}
	i := slices.IndexFunc(in.keys, func(k key) bool { return k.epoch == epoch })
	if i < 0 {
		next, err := deriveKey(s, epoch)
		if err != nil {
			return nil, false
		}
		in.keys = append(slices.DeleteFunc(in.keys, func(k key) bool { return k.epoch+1 < current }), next)
		i = len(in.keys) - 1
	}
	copy(in.nonce[:], datagram[:headerSize])
	sealed := datagram[headerSize:]
	chunks, err := in.keys[i].aead.Open(sealed[:0], in.nonce[:], sealed, nil)
	if err == nil {
		in.packets.add(packet)
	}
	return chunks, err == nil
}
