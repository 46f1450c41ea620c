package recorder

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"tidewater/internal/kit/history"
)

// patience outlasts the nemesis's longest pause, so that nearly every request has a known end.
const patience = 75 * time.Second

func newClient() *http.Client {
	dialer := &net.Dialer{Timeout: 3 * time.Second}
	return &http.Client{Timeout: patience, Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 16}}
}

// send makes a request of call.Node and notes its fate in call. The header is nil if no whole reply came.
func (r *recorder) send(ctx context.Context, client *http.Client, call *history.Call, method, path string, body []byte) (http.Header, []byte) {
	call.Sent = r.log.Now()
	status, header, reply, err := r.roundTrip(ctx, client, call.Node, method, path, body)
	call.Done = r.log.Now()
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

func (r *recorder) roundTrip(ctx context.Context, client *http.Client, node int, method, path string, body []byte) (int, http.Header, []byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, r.nodes[node].URL+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, nil, err
	}
	req.Header.Set("Authorization", "Bearer "+r.nodes[node].Token)
	resp, err := client.Do(req)
	if err != nil {
		return 0, nil, nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	return resp.StatusCode, resp.Header, reply, err
}

func excerpt(reply []byte) string { return string(reply[:min(len(reply), 200)]) }

// sleep reports whether the whole time passed.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// watch bounds how long a node stands still from now until the returned function is called, by asking it for
// /readyz over and over. A ping is held up by whatever holds up a search from outside: a paused or starved node,
// the network, or this process. A planner that merely waits too long for its peers answers pings at once.
func (r *recorder) watch(ctx context.Context, node int) (stalled func() history.Time) {
	const interval, noise = 25 * time.Millisecond, 5 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan time.Duration)
	last := time.Now()
	go func() {
		usual := time.Duration(r.quickest[node].Load()) * time.Microsecond
		total := usual
		// Every moment lies in one step, even if this goroutine first runs after the reply. A slow step counts
		// whole, since the stall may have begun at any point of its interval.
		for ended := false; !ended; {
			if sleep(ctx, interval) {
				r.send(ctx, r.client, &history.Call{Node: node}, http.MethodGet, "/readyz", nil)
			}
			ended = ctx.Err() != nil
			now := time.Now()
			if step := now.Sub(last); step > interval+usual+noise {
				total += step
			}
			last = now
		}
		result <- total
	}()
	return func() history.Time {
		cancel()
		return history.Time((<-result).Microseconds())
	}
}
