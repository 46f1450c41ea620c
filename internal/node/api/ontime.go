package api

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
	"tidewater/internal/node/port"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/transport/ask"
)

// From the moment that a read with a deadline has arrived, it has a true reply, its standby, which the port sends when it
// is due. The handler can only replace that with a better one.

// promisedWithin is how long after its deadline a reply must have left.
const promisedWithin = 100 * time.Millisecond

const notInTime = "the answer was not ready in time; try again, or raise deadline_ms"

// onTime serves a route whose handler gives its reply a standby.
func (s *server) onTime(next func(*port.Timed, *http.Request) error) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		timed := port.NewTimed(w, r)
		serve := handler(func(http.ResponseWriter, *http.Request) error { return next(timed, r) })
		if err := serve.contained(timed, r); err != nil {
			s.fail(timed, r, err)
		}
		overdue, rang := timed.End()
		if overdue > promisedWithin {
			s.lateReplies.Add(1)
		}
		if rang {
			s.standbys.Add(1)
			return http.ErrAbortHandler // so that no request behind it is served unanswered
		}
		return nil
	}
}

// standby adds the headers that any reply to a request has.
func (s *server) standby(r *http.Request, contentType string, reply func() (status int, body []byte)) port.Standby {
	return func(h http.Header) (int, []byte) {
		status, body := reply()
		s.allowOrigin(h, r)
		if signedIn(r) {
			h.Set(hasTokenHeader, "true")
		}
		markReply(h, status, contentType)
		return status, body
	}
}

// deadlineOfUnread returns the deadline of a search that has yet to be parsed, which may take longer than that.
func deadlineOfUnread(r *http.Request, body []byte) time.Duration {
	const name = "deadline_ms"
	millis := gjson.GetBytes(body, name).Int()
	if strings.Contains(r.URL.RawQuery, name) {
		millis = cmp.Or(millis, gjson.Parse(r.URL.Query().Get(name)).Int())
	}
	if millis <= 0 || millis > ask.MaxDeadline.Milliseconds() {
		return ask.DefaultDeadline
	}
	return time.Duration(millis) * time.Millisecond
}

// timedOut is the refusal of a search of which nothing is known but how many archives it has asked.
func timedOut(members []string, searched query.Archives, asked int, explain bool) *planner.Result {
	c := coverage.NoneAsked(members, searched, coverage.TimedOut, explain)
	c.Asked = min(asked, c.Eligible)
	return &planner.Result{Coverage: c, Refusal: notInTime}
}

// contentType is that of a search's reply.
func contentType(r *http.Request) string {
	if isAggregation(r) {
		return jsonType
	}
	return geoJSONType
}

// withoutRecords returns the reply for a result, less all that is made of records. It changes nothing of s.
func (s *search) withoutRecords(result *planner.Result) (status int, body []byte) {
	if result.Coverage.Status != coverage.Refused {
		tables := len(result.Counts.Tables)
		result = result.Withheld()
		result.Counts.Tables = make([]bucket.Table, tables)
	}
	if isAggregation(s.http) {
		return s.countsReply(result)
	}
	if status = http.StatusOK; result.Coverage.Status == coverage.Refused {
		status = refusalStatus(result)
	}
	return status, s.appendPage(nil, result)
}
