package api

import (
	"errors"
	"io"
	"net/http"
	"time"

	"tidewater/internal/memory"
)

const (
	// transitBudget is shared by all bytes on their way from or to a client: bodies of
	// requests, and members' replies until the page that is made of them has been sent.
	transitBudget = 256 << 20
	// expansion is how many times its own size a request takes once it is parsed, and indexed or planned.
	expansion = 5
)

var errNoRoom = problemf(http.StatusServiceUnavailable, "this node is busy with other large requests")

// metered is a request's body, whose bytes are charged as they arrive.
type metered struct {
	io.Reader
	account *memory.Account
}

func (m metered) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	if !m.account.Take(2 * n) { // a buffer grows by doubling
		return n, errNoRoom
	}
	return n, err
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

// receive reads the body of a POST that anybody may send, and charges for what will be made of it and of the URL.
func receive(w http.ResponseWriter, r *http.Request, account *memory.Account, into io.ReaderFrom, limit int64) (err error) {
	var size int64
	if r.ContentLength > limit {
		return tooLarge(limit)
	}
	if r.Method == http.MethodPost {
		err = awaitClient(account, http.NewResponseController(w).SetReadDeadline, func() (err error) {
			size, err = into.ReadFrom(metered{http.MaxBytesReader(w, r.Body, limit), account})
			return err
		})
	}
	switch {
	case errors.Is(err, errNoRoom):
		return err
	case err != nil:
		return unreadable(err)
	case !account.Take((expansion-2)*int(size) + expansion*len(r.URL.RawQuery)):
		return errNoRoom
	}
	return nil
}
