package cluster

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"time"

	"tidewater/internal/base/clock"
)

// A crowd's nodes are ready before they have connected to each other. Those handshakes take the whole machine, for half a
// minute among 1,000, and would make the first searches fail.
const linksPoll, linksPatience = 500 * time.Millisecond, 15 * time.Second

// awaitLinks returns once the members among some nodes have tried all their links, or one has tried none for linksPatience.
func awaitLinks(ctx context.Context, client *http.Client, nodes []Node) error {
	for _, n := range nodes {
		if n.Token == "" { // a mirror or a shelf
			continue
		}
		for left, progress := coldLinks(ctx, client, n), time.Now(); left > 0; {
			if !clock.Sleep(ctx, linksPoll) || time.Since(progress) > linksPatience {
				return ctx.Err()
			}
			if now := coldLinks(ctx, client, n); now < left {
				left, progress = now, time.Now()
			}
		}
	}
	return ctx.Err()
}

// coldLinks returns how many links a node has yet to try. If it does not say, that is more than any node has.
func coldLinks(ctx context.Context, client *http.Client, n Node) (cold int) {
	const unknown = 1 << 30
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/metrics", nil)
	if err != nil {
		return unknown
	}
	request.Header.Set("Authorization", "Bearer "+n.Token) // without it the node would search the machine's sockets for a proxy
	reply, err := client.Do(request)
	if err != nil {
		return unknown
	}
	defer reply.Body.Close()
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), `tidewater_links{state="cold"} %d`, &cold); err == nil {
			return cold
		}
	}
	return unknown
}
