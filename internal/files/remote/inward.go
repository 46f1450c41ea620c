package remote

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"syscall"

	"tidewater/internal/base/sockets"
)

var errInward = errors.New("a server on the Internet leads on to a private address, whose content an import would publish")

// A fence keeps a download that has reached the Internet from being led back into this machine's own networks.
type fence struct{ outside atomic.Bool }

func isPublic(address string) bool {
	at, _ := netip.ParseAddrPort(address)
	ip := at.Addr().Unmap()
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !netip.MustParsePrefix("100.64.0.0/10").Contains(ip)
}

func (f *fence) reached(address string) {
	if isPublic(address) {
		f.outside.Store(true)
	}
}

func (f *fence) allow(_, address string, _ syscall.RawConn) error {
	if f.outside.Load() && !isPublic(address) {
		return errInward
	}
	return nil
}

// newClient returns the client of one download.
func newClient() *http.Client {
	f, transport := new(fence), http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := sockets.Dial(ctx, &net.Dialer{Control: f.allow}, address)
		if err == nil {
			f.reached(conn.RemoteAddr().String())
		}
		return conn, err
	}
	return &http.Client{Transport: transport}
}
