package driver

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Sent is what members have sent each other, by the purposes that their links count.
type Sent map[string]Amount

// Amount is some messages. Their Bytes include framing and encryption, but not the headers of IP, TCP or UDP.
type Amount struct {
	Messages float64 `json:"messages"`
	Bytes    float64 `json:"bytes"`
	Packets  float64 `json:"packets,omitzero"`
}

// Add adds a multiple of other.
func (s Sent) Add(times float64, other Sent) {
	for purpose, a := range other {
		s[purpose] = Amount{s[purpose].Messages + times*a.Messages, s[purpose].Bytes + times*a.Bytes, s[purpose].Packets + times*a.Packets}
	}
}

// Times returns a multiple of s.
func (s Sent) Times(times float64) Sent {
	product := Sent{}
	product.Add(times, s)
	return product
}

// upkeep lists the purposes that searches do not cause. Any other is charged to them, though writes too cause some parity and chases.
var upkeep = []string{"gossip", "manifest", "layer", "witness", "addendum", "register", "handshake"}

// Split returns the part that is of searches, and the rest.
func (s Sent) Split() (searches, rest Sent) {
	searches, rest = Sent{}, Sent{}
	for purpose, a := range s {
		if slices.Contains(upkeep, strings.TrimSuffix(purpose, "_reply")) {
			rest[purpose] = a
		} else {
			searches[purpose] = a
		}
	}
	return searches, rest
}

// requests returns how many messages were requests that have replies.
func (s Sent) requests() (n float64) {
	for _, purpose := range slices.Sorted(maps.Keys(s)) {
		if _, replied := s[purpose+"_reply"]; replied {
			n += s[purpose].Messages
		}
	}
	return n
}

// String gives the kilobytes of all, and then of each purpose with its messages, the largest first.
func (s Sent) String() string {
	var total float64
	var parts []string
	for _, purpose := range slices.SortedFunc(maps.Keys(s), func(a, b string) int { return cmp.Or(cmp.Compare(s[b].Bytes, s[a].Bytes), cmp.Compare(a, b)) }) {
		if total += s[purpose].Bytes; s[purpose].Bytes >= 5 {
			parts = append(parts, fmt.Sprintf("%s %.2f (%.1f)", purpose, s[purpose].Bytes/1e3, s[purpose].Messages))
		}
	}
	return fmt.Sprintf("%.1f KB; by purpose, with messages: %s", total/1e3, strings.Join(parts, ", "))
}

// Ledger gives the packets of all, and then of each purpose, the most first.
func (s Sent) Ledger() string {
	var total float64
	var parts []string
	for _, purpose := range slices.SortedFunc(maps.Keys(s), func(a, b string) int { return cmp.Or(cmp.Compare(s[b].Packets, s[a].Packets), cmp.Compare(a, b)) }) {
		if total += s[purpose].Packets; s[purpose].Packets >= 0.05 {
			parts = append(parts, fmt.Sprintf("%s %.1f", purpose, s[purpose].Packets))
		}
	}
	return fmt.Sprintf("%.1f: %s", total, strings.Join(parts, ", "))
}

// readSent returns the counters of each node and mirror of a driver's share that replies, by its URL.
func (d *Driver) readSent(ctx context.Context, plan Plan) map[string]Sent {
	const patience = 2 * time.Second
	atOnce := 32 * plan.Shares // the nodes of a shared run are on many machines, and far away
	var urls, tokens []string
	for number, node := range d.cluster.Nodes {
		if number%plan.Shares != plan.Share {
			continue
		}
		if _, usable := slices.BinarySearch(d.usable, number); usable {
			urls, tokens = append(urls, node.URL), append(tokens, node.Token)
		}
		if node.MirrorURL != "" {
			urls, tokens = append(urls, node.MirrorURL), append(tokens, node.Token)
		}
	}
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: patience}
	read := make([]Sent, len(urls))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, url := range urls {
		group.Go(func() error {
			read[i] = parseSent(get(ctx, client, url+"/metrics", tokens[i]))
			return nil
		})
	}
	_ = group.Wait() // none fails
	all := map[string]Sent{}
	for i, url := range urls {
		all[url] = read[i]
	}
	return all
}

// get returns nothing of a reply that fails.
func get(ctx context.Context, client *http.Client, url, token string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return ""
	}
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := client.Do(request)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err != nil {
		return ""
	}
	return string(text)
}

var sentLine = regexp.MustCompile(`(?m)^tidewater_link_sent_(messages|bytes|packets)_total\{purpose="(\w+)"\} (\S+)$`)

func parseSent(metrics string) Sent {
	sent := Sent{}
	for _, m := range sentLine.FindAllStringSubmatch(metrics, -1) {
		a := sent[m[2]]
		*map[string]*float64{"messages": &a.Messages, "bytes": &a.Bytes, "packets": &a.Packets}[m[1]], _ = strconv.ParseFloat(m[3], 64)
		sent[m[2]] = a
	}
	return sent
}

// sentBetween sums what was sent between two readings. It leaves out a process that missed either, or whose counters began again.
func sentBetween(before, after map[string]Sent) Sent {
	sum := Sent{}
	for url, first := range before {
		since := after[url].Times(1)
		if since.Add(-1, first); len(first) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(since)), func(a Amount) bool { return a.Bytes < 0 }) {
			sum.Add(1, since)
		}
	}
	return sum
}
