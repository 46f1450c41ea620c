package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"

	"tidewater/internal/testing/tidebench/history"
)

// patience outlasts the nemesis's longest pause, so that nearly every request has a known end.
const patience = 75 * time.Second

func (cfg Config) newClient() *http.Client {
	return &http.Client{Timeout: patience, Transport: &http.Transport{DialContext: cfg.dial, MaxIdleConnsPerHost: 16}}
}

// send makes a request of call.Node and notes its fate in call. The header is nil if no whole reply came.
func (r *recorder) send(ctx context.Context, client *http.Client, call *history.Call, method, path string, body []byte) (http.Header, []byte) {
	var wire timestamps
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, ok := got.Conn.(*timedConn); ok {
			conn.call.Store(&wire)
		}
	}})
	call.Sent = r.log.Now()
	status, header, reply, err := r.roundTrip(traced, client, call, method, path, body)
	call.Done = r.log.Now()
	call.Left, call.Arrived = call.Sent, call.Done
	if arrived := wire.arrived.Load(); arrived != nil && err == nil {
		call.Arrived = min(max(r.log.At(*arrived), call.Sent), call.Done)
	}
	if left := wire.left.Load(); left != nil {
		call.Left = min(r.log.At(*left), call.Arrived)
	}
	var op *net.OpError
	var network net.Error
	switch {
	case err == nil:
		call.Status = status
		if date, err := http.ParseTime(header.Get("Date")); err == nil {
			call.Date = history.Time(date.UnixMicro())
		}
		if !call.OK() {
			call.Problem = excerpt(reply)
		}
		if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
			call.Omits = omits(header, reply)
		}
		return header, reply
	case errors.As(err, &op) && op.Op == "dial":
		call.Failure = history.Unsent
	case ctx.Err() != nil || errors.As(err, &network) && network.Timeout():
		call.Failure = history.Pending
	default:
		call.Failure = history.Broken
	}
	return nil, nil
}

func (r *recorder) roundTrip(ctx context.Context, client *http.Client, call *history.Call, method, path string, body []byte) (int, http.Header, []byte, error) {
	node := r.nodes[call.Node]
	if call.Mirror {
		node.URL = node.MirrorURL
	}
	req, err := http.NewRequestWithContext(ctx, method, node.URL+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, nil, err
	}
	if !call.Anonymous {
		req.Header.Set("Authorization", "Bearer "+node.Token)
	}
	if call.MayQueue {
		req.Header.Set("Prefer", "respond-async")
	}
	resp, err := client.Do(req)
	if err != nil {
		return 0, nil, nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	return resp.StatusCode, resp.Header, reply, err
}

// omits names what a 503 must have and lacks.
func omits(header http.Header, reply []byte) string {
	var problem struct{ Code, Description string }
	if json.Unmarshal(reply, &problem) != nil || problem.Code == "" || problem.Description == "" {
		return "a code and a description"
	}
	if header.Get("Retry-After") == "" {
		return "Retry-After"
	}
	return ""
}

func excerpt(reply []byte) string { return string(reply[:min(len(reply), 200)]) }
