package api

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/node/core"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

// slowly sends a request, and returns once its reply has begun. The client has room for little of it.
func (f *fixture) slowly(request, body string) (rest func() (string, error)) {
	f.t.Helper()
	conn := f.begin(request, sized(body))
	_ = conn.(*net.TCPConn).SetReadBuffer(128 << 10)
	f.transmit(conn, body)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // rest closes it
	if err != nil || reply.StatusCode != http.StatusOK {
		f.t.Fatal(reply, err)
	}
	return func() (string, error) {
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		return string(text), err
	}
}

// secret is a record that is larger than such a client's room, and smaller than the room of the node's kernel. It is the last of any page.
var secret = strings.Replace(padded(0, mib), "erosion", "secret", 1)

// The deadline of a slow reply lets a busy core begin it. Each delete comes after that deadline.
const (
	slowDeadline = 3 * time.Second
	slowQuery    = "?deadline_ms=3000"
)

func TestASlowReplyIsCutOffOnlyIfItsRecordIsDeleted(t *testing.T) {
	t.Parallel()
	for request, body := range map[string]string{
		"GET /search" + slowQuery: "", "GET" + items + "/r0" + slowQuery: "",
		listingOf: `{"all":true,"whole":true}`, "PUT" + items + "/r0": secret, "PATCH" + items + "/r0": "{}",
	} {
		for _, deleted := range []string{"r0", "r99"} {
			t.Run(request+" "+deleted, func(t *testing.T) {
				t.Parallel()
				f := start(t)
				f.call(200, bulk, secret+padded(1, delivery.MaxGathered)+padded(2, delivery.MaxGathered))
				rest := f.slowly(request, body)
				f.call(200, bulk, feature(99))
				time.Sleep(slowDeadline + permit.LeaveWithin) // as the owner would hold the delete
				f.call(204, "DELETE"+items+"/"+deleted, "")
				text, err := rest()
				if whole := deleted != "r0"; strings.Contains(text, "secret") != whole || (err == nil) != whole || whole && !gjson.Valid(text) {
					t.Errorf("got %d bytes, and %v", len(text), err)
				}
			})
		}
	}
}

func TestASlowReplyGoesOnIfARecordThatHasLeftIsDeleted(t *testing.T) {
	t.Parallel()
	for request, body := range map[string]string{"GET /search" + slowQuery: "", listingOf: `{"all":true,"whole":true}`} {
		f := start(t)
		f.call(200, bulk, secret+feature(1))
		rest := f.slowly(request, body)
		time.Sleep(slowDeadline + permit.LeaveWithin)
		f.call(204, "DELETE"+items+"/r1", "")
		if text, err := rest(); err != nil || !gjson.Valid(text) {
			t.Errorf("%s: got %d bytes, and %v", request, len(text), err)
		}
	}
}

func TestASlowPageOutlivesAReplacementAndNotADeleteThatIsWrittenOver(t *testing.T) {
	t.Parallel()
	for _, deleted := range []bool{false, true} {
		f := start(t)
		f.call(200, bulk, secret)
		rest := f.slowly("GET /search"+slowQuery, "")
		if time.Sleep(slowDeadline + permit.LeaveWithin); deleted {
			f.call(204, "DELETE"+items+"/r0", "")
		}
		f.call(200, bulk, feature(0))
		if text, err := rest(); strings.Contains(text, "secret") == deleted || (err != nil) != deleted {
			t.Errorf("deleted %v: got %d bytes, and %v", deleted, len(text), err)
		}
	}
}

func TestASlowPageWaitsForAnOwnerThatIsAwayForAMoment(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.call(200, bulk, secret)
	rest := f.slowly("GET /search"+slowQuery, "")
	trouble := func(err error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.trouble = err
	}
	trouble(io.EOF)
	time.Sleep(slowDeadline + permit.LeaveWithin)
	time.AfterFunc(permit.RenewPause, func() { trouble(nil) })
	if text, err := rest(); err != nil || !gjson.Valid(text) {
		t.Errorf("got %d bytes, and %v", len(text), err)
	}
}

// lingering is a node that calls a function after each write, as if that waited for witnesses.
type lingering struct {
	*fakeNode
	after func([]store.Op)
}

func (n lingering) Write(ctx context.Context, ops []store.Op) (core.Ack, error) {
	defer n.after(ops)
	return n.fakeNode.Write(ctx, ops)
}

func TestAListingLeavesOutWhatWasDeletedWhileItWasMade(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(3))
	f.pause(Handler(f.cfg, lingering{f.fakeNode, func(ops []store.Op) {
		if len(ops) == 0 {
			f.call(204, "DELETE"+items+"/r1", "")
		}
	}}, slog.New(slog.DiscardHandler)))()
	f.want(f.call(200, listingOf, `{"all":true}`), "records.#.id", `["r2","r0"]`)
}

func TestAnEchoIsNotSentAfterTheDeleteOfItsRecord(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.call(200, bulk, feature(1))
	f.pause(Handler(f.cfg, lingering{f.fakeNode, func(ops []store.Op) {
		if ops[0].Kind == store.Replace {
			f.call(204, "DELETE"+items+"/r1", "")
		}
	}}, slog.New(slog.DiscardHandler)))()
	conn := f.begin("PUT"+items+"/r1", sized(feature(1)))
	f.transmit(conn, feature(1))
	if text, _ := bufio.NewReader(conn).ReadString('}'); text != "" {
		t.Errorf("after the delete was acknowledged came %s", text)
	}
}

func TestAClientThatDoesNotReadItsEchoHoldsUpNoLargeWrite(t *testing.T) {
	f, s := startWith(t, transitBudget)
	s.uploads.large = newLine(1)
	large := padded(1, 3*mib)
	f.call(200, bulk, feature(1))
	f.slowly("PUT"+items+"/r1", large)
	if !s.uploads.large.TryAcquire(1) {
		t.Error("the write still has its place in the line")
	}
}

// unwitnessed is a node that acknowledges no delete.
type unwitnessed struct{ *fakeNode }

func (n unwitnessed) Write(ctx context.Context, ops []store.Op) (core.Ack, error) {
	if ops[0].Kind == store.Delete {
		return core.Ack{}, witness.ErrUnwitnessed
	}
	return n.fakeNode.Write(ctx, ops)
}

func TestAFailedPatchCutsOffNoReply(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.call(200, bulk, feature(0))
	f.pause(Handler(f.cfg, unwitnessed{f.fakeNode}, slog.New(slog.DiscardHandler)))()
	rest := f.slowly("PUT"+items+"/r0", secret)
	f.call(503, "PATCH"+items+"/r0", "{}", "If-Match", `"stale"`)
	time.Sleep(2 * permit.DeleteWait)
	if text, err := rest(); err != nil {
		t.Errorf("the echo ended after %d bytes: %v", len(text), err)
	}
}
