package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/internal/node/config"
)

const pollInterval = 25 * time.Millisecond

// starting is a node that Up waits for.
type starting struct {
	Node
	dir string
	pid int // if Up started it
	// why it is not ready, or empty once it is
	why string
}

// Up starts those of the nodes that are not running, and waits until all are
// ready. It gives up when one exits, when none has become ready for as long as
// patience, or when all that are left need their operator. It leaves the others running.
func (c *Cluster) Up(ctx context.Context, l Launcher, nodes []Node, patience time.Duration) error {
	waiting := make([]starting, len(nodes))
	for i, n := range nodes {
		waiting[i] = starting{Node: n, dir: c.NodeDir(n)}
	}
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}
	for progress := time.Now(); ; {
		for i := range waiting {
			if err := errors.Join(ctx.Err(), waiting[i].keepRunning(l)); err != nil {
				return fmt.Errorf("%s: %w", waiting[i].Archive, err)
			}
		}
		_ = forEach(len(waiting), func(i int) error {
			if s := &waiting[i]; s.URL == "" {
				s.why = whyNotMirroring(s.dir)
			} else {
				s.why = whyNotReady(ctx, client, s.URL)
			}
			return nil
		})
		before := len(waiting)
		waiting = slices.DeleteFunc(waiting, func(s starting) bool { return s.why == "" })
		switch {
		case len(waiting) == 0 && l.Neighbours > crowd:
			return awaitLinks(ctx, client, nodes)
		case len(waiting) == 0:
			return nil
		case len(waiting) < before:
			progress = time.Now()
		case time.Since(progress) > patience, !slices.ContainsFunc(waiting, mayRecover):
			return notReady(waiting, len(nodes))
		}
		// The more nodes are starting, the less CPU there is to spare for asking them.
		time.Sleep(pollInterval + time.Duration(len(waiting))*time.Millisecond)
	}
}

// mayRecover is false for a node that has found its disk old or damaged.
func mayRecover(s starting) bool { return !strings.Contains(s.why, "accept-loss") }

// keepRunning is called each round, since a node that was running at first may have been dying.
func (s *starting) keepRunning(l Launcher) error {
	if s.pid != 0 && !exited(s.pid) {
		return nil
	}
	if pid, err := config.Running(s.dir); pid != 0 || err != nil {
		return err
	}
	if s.pid != 0 {
		return fmt.Errorf("exited while starting: %s", lastLogLine(s.dir))
	}
	var err error
	s.pid, err = l.Start(s.dir)
	return err
}

func whyNotReady(ctx context.Context, client *http.Client, url string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return err.Error()
	}
	reply, err := client.Do(request)
	if err != nil {
		return "no reply: " + errors.Unwrap(err).Error()
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		return ""
	}
	var problem struct{ Description string }
	if json.NewDecoder(io.LimitReader(reply.Body, 1<<16)).Decode(&problem) != nil || problem.Description == "" {
		return reply.Status
	}
	return problem.Description
}

func notReady(waiting []starting, of int) error {
	const shown = 10
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d nodes are running but not ready; each has a log in its folder", len(waiting), of)
	for _, s := range waiting[:min(len(waiting), shown)] {
		fmt.Fprintf(&text, "\n  %s: %s", s.Archive, s.why)
	}
	if len(waiting) > shown {
		fmt.Fprintf(&text, "\n  and %d more", len(waiting)-shown)
	}
	return errors.New(text.String())
}
