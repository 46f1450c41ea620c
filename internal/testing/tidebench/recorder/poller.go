package recorder

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/tidebench/history"
)

// poller reads one machine's state over a connection of its own, and so knows when the process may have changed.
type poller struct {
	*recorder
	node        int
	mirror      bool
	own         *http.Client
	connections atomic.Int64
}

func (p *poller) poll(ctx context.Context, network, final bool) *history.Poll {
	poll, path := &history.Poll{Call: history.Call{Node: p.node, Mirror: p.mirror, Final: final}, Network: network}, "/readyz"
	if network {
		path = "/network"
	}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectDone: func(_, _ string, _ error) { p.connections.Add(1) }})
	header, reply := p.send(ctx, p.own, &poll.Call, http.MethodGet, path, nil)
	poll.Connection = int(p.connections.Load())
	if took, quickest := int64(poll.Done-poll.Sent), &p.quickest[p.node]; header != nil && (took < quickest.Load() || quickest.Load() == 0) {
		quickest.Store(took)
	}
	var state struct {
		Members []struct {
			Archive, Pledge string
			Version         *int64 `json:"manifest_version"`
			MayLag          bool   `json:"may_lag"`
			Fresh, Synced   bool
		}
	}
	if network && poll.OK() && json.Unmarshal(reply, &state) == nil {
		if p.mirror {
			p.mirrorServes[p.node].Store(true)
		}
		poll.Versions = slices.Repeat([]int64{-1}, len(p.nodes))
		for _, m := range state.Members {
			if archive := slices.Index(p.archives, m.Archive); archive >= 0 {
				poll.Versions[archive], poll.MayLag = *cmp.Or(m.Version, new(int64(history.Withheld))), poll.MayLag || m.MayLag
				if m.Pledge == "sealed" {
					poll.Sealed = append(poll.Sealed, archive)
				}
				if m.Fresh && m.Synced {
					poll.Current++
				}
			}
		}
	}
	if final && poll.Current == len(p.nodes) {
		poll.Counters = p.counters(ctx)
	}
	p.log.Add(history.Event{Poll: poll})
	return poll
}

var telling = regexp.MustCompile(`(?m)^tidewater_(search_probes|search_refetches|search_bad_replies|asks_cached|merged_records|deletes_held|writes_held)_total (\S+)$`)

// counters reads the metrics that show which paths the node has taken since it started.
func (p *poller) counters(ctx context.Context) map[string]int {
	_, reply := p.send(ctx, p.client, &history.Call{Node: p.node, Mirror: p.mirror}, http.MethodGet, "/metrics", nil)
	counters := map[string]int{}
	for _, match := range telling.FindAllStringSubmatch(string(reply), -1) {
		value, _ := strconv.ParseFloat(match[2], 64)
		counters[match[1]] = int(value)
	}
	return counters
}

// audit repeats each step until it succeeds: the node is ready, takes a write, has all its records listed by
// other nodes, holds every member's current manifest and shows its version, and gives a complete answer over the whole alliance.
func (p *poller) audit(ctx context.Context) {
	machine := p.node // each writes a record of its own, since the judge tells writes apart by their content
	if p.mirror {
		machine += len(p.nodes)
	}
	dice, final := p.dice(4, machine), history.Call{Node: p.node, Mirror: p.mirror, Final: true}
	options := history.Options{Limit: 200, Order: history.Newest, Count: true, DeadlineMS: 5000, MinCoverage: 1}
	var token string
	for _, step := range []func() bool{
		func() bool { return p.poll(ctx, false, true).OK() },
		func() bool {
			w := &history.Write{Call: final, Kind: history.Bulk, Records: p.newRecords(dice, p.node, 1)}
			p.write(ctx, w)
			token = w.Token
			return w.OK()
		},
		func() bool {
			s := history.Search{Call: final, Query: history.Query{Archives: []int{p.node}}, Options: options}
			s.Options.After = []string{token}
			return p.pages(ctx, s, 1<<20, func() int { return dice.IntN(len(p.nodes)) }).OK()
		},
		func() bool { return p.poll(ctx, true, true).Healed(len(p.nodes)) },
		func() bool {
			return p.pages(ctx, history.Search{Call: final, Options: options}, 1, func() int { return p.node }).OK()
		},
	} {
		for !step() {
			if !clock.Sleep(ctx, time.Second) {
				return
			}
		}
	}
}
