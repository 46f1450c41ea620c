package recorder

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestANodeSeesTheRecorderOnAnotherAddressUnlessItIsToShareIt(t *testing.T) {
	for _, same := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if from, _, _ := net.SplitHostPort(r.RemoteAddr); (from == "127.0.0.1") != same {
				t.Errorf("with SameAddress %v, a request came from %s", same, from)
			}
		}))
		reply, err := Config{SameAddress: same}.newClient().Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		_ = reply.Body.Close()
		server.Close()
	}
}

func TestAReplyThatLayUnreadIsNotDatedByItsSendersHangUp(t *testing.T) {
	const pause = 300 * time.Millisecond
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	client, err := Config{}.dial(t.Context(), "tcp", listener.Addr().String())
	must(err)
	defer client.Close()
	server, err := listener.Accept()
	must(err)
	time.Sleep(pause) // the kernel begins to stamp packets a moment after it is asked to
	before := time.Now()
	_, err = server.Write([]byte("reply"))
	must(err)
	time.Sleep(pause)
	hungUp := time.Now()
	must(server.Close())
	time.Sleep(pause)
	_, err = client.Read(make([]byte, 16))
	must(err)
	if arrived := *client.(*timedConn).call.Load().arrived.Load(); arrived.Before(before.Add(-time.Millisecond)) || arrived.After(hungUp.Add(-pause/2)) {
		t.Errorf("the reply is dated %v after it was sent, and the hang-up came after %v", arrived.Sub(before), hungUp.Sub(before))
	}
}
