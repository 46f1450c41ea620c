package dial

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"
)

var loopback = []netip.Addr{netip.MustParseAddr("127.0.0.1")}

// listen returns the address of a listener under a name.
func listen(t *testing.T) string {
	t.Helper()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = ln.Close() })
	_, port, _ := net.SplitHostPort(ln.Addr().String())
	return "harbor.test:" + port
}

func connects(t *testing.T, d *Dialer, addr string) bool {
	conn, err := d.Dial(t.Context(), addr)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

func TestTheTimeoutDoesNotCoverTheLookup(t *testing.T) {
	t.Parallel()
	d := &Dialer{TCP: net.Dialer{Timeout: time.Second}}
	d.Lookup = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		time.Sleep(d.TCP.Timeout + lookupWait)
		return loopback, ctx.Err()
	}
	if !connects(t, d, listen(t)) {
		t.Error("a slow lookup failed the dial")
	}
}

func TestTheLastAddressesServeUntilANameServerSaysOtherwise(t *testing.T) {
	addr, answers := listen(t), make(chan error, 1)
	d := &Dialer{Lookup: func(context.Context, string, string) ([]netip.Addr, error) {
		if err := <-answers; err != nil {
			return nil, err
		}
		return loopback, nil
	}}
	for _, step := range []struct {
		name   string
		answer error
		want   bool
	}{
		{"they fail before any answer", &net.DNSError{IsTimeout: true}, false},
		{"they answer", nil, true},
		{"they fail", &net.DNSError{IsTimeout: true}, true},
		{"the name is gone", &net.DNSError{IsNotFound: true}, false},
		{"it is back", nil, true},
	} {
		if answers <- step.answer; connects(t, d, addr) != step.want {
			t.Fatalf("when %s, connected is %v", step.name, !step.want)
		}
	}
	defer close(answers)
	if !connects(t, d, addr) {
		t.Error("no connection while the name servers are silent")
	}
}

func TestAnAddressThatIsSilentOrFailsDoesNotHideTheNext(t *testing.T) {
	addr := listen(t)
	d := &Dialer{Lookup: func(context.Context, string, string) ([]netip.Addr, error) {
		return append([]netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}, loopback...), nil
	}}
	d.TCP.ControlContext = func(ctx context.Context, _, to string, _ syscall.RawConn) error {
		switch host, _, _ := net.SplitHostPort(to); host {
		case "127.0.0.2":
			<-ctx.Done()
			return ctx.Err()
		case "127.0.0.3":
			return syscall.ENETUNREACH
		}
		return nil
	}
	if !connects(t, d, addr) {
		t.Error("the third address was not reached")
	}
}
