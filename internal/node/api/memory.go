package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/node/port"
)

const (
	// transitBudget is shared by all bytes on their way from or to a client: bodies of
	// requests, and members' replies until the page that is made of them has been sent.
	transitBudget = 256 << 20
	// expansion is how many times its own size a request takes once it is parsed, and indexed or planned.
	expansion = 5
)

// Under a hard limit on memory, each budget has at most one part in so many of it. The rest is for the node itself, and for garbage.
const transitShare, largeShare, smallShare = 4, 2, 16

// underLimit returns the size of a budget, cut to its share of the hard limit if there is one.
func underLimit(size int64, m memory.Limits, share int64) int64 {
	if m.Hard == 0 {
		return size
	}
	return min(size, max(m.Hard, leastLimit)/share)
}

// leastLimit is the smallest hard limit that the budgets follow. Under it they could not hold the largest record, or an import's batch.
const leastLimit = 128 << 20

var errNoRoom = problemf(http.StatusServiceUnavailable, "this node is busy with other large requests")

// metered is a request's body, whose bytes are charged as they arrive.
type metered struct {
	io.Reader
	account *memory.Account
	size    int // so far
}

func (m *metered) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p[:min(len(p), port.IntakeStep)])
	if !m.account.Take(2 * n) { // it is copied once it is whole
		return n, errNoRoom
	}
	if m.size += n; m.size > memory.Allowance {
		port.PaceIntake(n)
	}
	return n, err
}

// gather reads all of a body into a buffer. A large one is kept in steps until it is whole, since a buffer that
// doubled would be cleared and copied in stretches of many milliseconds, which nothing can interrupt.
func gather(into *bytes.Buffer, body io.Reader) error {
	var steps [][]byte
	_, err := io.CopyN(into, body, port.IntakeStep)
	for err == nil {
		step, filled := make([]byte, port.IntakeStep), 0
		for n := 0; filled < len(step) && err == nil; filled += n {
			n, err = body.Read(step[filled:])
		}
		steps = append(steps, step[:filled])
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	into.Grow(len(steps) * port.IntakeStep)
	for _, step := range steps {
		into.Write(step)
	}
	return nil
}

// awaitClient runs something that waits for the client to send or to read. If the budget
// cuts the request off meanwhile, the connection's deadline ends it and the error is errNoRoom.
func awaitClient(account *memory.Account, setDeadline func(time.Time) error, exchange func() error) error {
	account.AwaitClient(func() { _ = setDeadline(time.Now()) }) // it fails only if the client has left
	if err := exchange(); account.Resume() {
		return err
	}
	return errNoRoom
}

// receive reads the body of a request that anybody may send, and charges for what will be made of it and of the URL.
// Only a POST may have one: the conditions in any other would not be applied.
func receive(w http.ResponseWriter, r *http.Request, account *memory.Account, into *bytes.Buffer, limit int64) (err error) {
	if r.ContentLength > limit {
		return tooLarge(limit)
	}
	if r.Method == http.MethodPost || r.ContentLength != 0 {
		err = awaitClient(account, http.NewResponseController(w).SetReadDeadline, func() error {
			return gather(into, &metered{Reader: http.MaxBytesReader(w, r.Body, limit), account: account})
		})
	}
	switch {
	case errors.Is(err, errNoRoom):
		return err
	case err != nil:
		return unreadable(err)
	case r.Method != http.MethodPost && into.Len() > 0:
		return badRequest("a %s takes no body: use POST, or put the conditions in the URL", r.Method)
	case !account.Take((expansion-2)*into.Len() + expansion*len(r.URL.RawQuery)):
		return errNoRoom
	}
	return nil
}
