package peer

import (
	"net"
	"net/netip"
	"time"

	"tidewater/internal/transport/link"
)

// On macOS all messages take the stream, so there is never a port.
type port struct{ link.Port }

func openPort(*net.TCPAddr) (*port, error) { return nil, nil } //nolint:nilnil // having none is no fault

func (*port) close()                                                         {}
func (*port) receive(time.Time, func([]byte, netip.AddrPort, time.Duration)) {}
func (*socket) SegmentSize() int                                             { return 0 }
