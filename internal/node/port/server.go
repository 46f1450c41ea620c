package port

import (
	"fmt"
	stdlog "log"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/logs"
	"tidewater/internal/base/memory"
)

const maxHeaderSize = 1 << 20 // room for a detailed outline in a URL

// NewServer returns a server for the connections of a Listener. It charges their heads to a budget.
func NewServer(handler http.Handler, transit *memory.Budget, log *slog.Logger) *http.Server {
	srv := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 30 * time.Second,
		ReadTimeout:       time.Minute,     // writes extend both of these
		WriteTimeout:      5 * time.Minute, // arrival.Conn.SetWriteDeadline needs there to be one
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    maxHeaderSize,
		ConnContext:       withConn,
		ErrorLog:          stdlog.New(connectionLog{logs.Bounded(log)}, "", 0),
	}
	chargeHeads(srv, transit)
	closeIdlest(srv, mostConnections())
	return srv
}

// connectionLog takes the lines of net/http, such as one for each failed TLS handshake.
type connectionLog struct{ log *slog.Logger }

func (c connectionLog) Write(line []byte) (int, error) {
	if strings.HasPrefix(string(line), "http: panic serving") { // outside any route
		c.log.Error("request failed", "error", fmt.Errorf("%w: %s", bug.ErrPanic, line))
		return len(line), nil
	}
	c.log.Warn("a client's connection failed", "error", strings.TrimSpace(string(line)))
	return len(line), nil
}
