package witness

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
)

// A tell is repeated after retryFirst, and twice as long each time: up to retryMost
// while the node is waiting for a quorum, and otherwise up to watchEvery.
const (
	retryFirst = 250 * time.Millisecond
	retryMost  = time.Second
)

// contact is what this process knows of one of its witnesses.
type contact struct {
	id wire.NodeID
	// claimed is set once the witness has echoed this process's claim. Until then it is sent no progress or header,
	// since they would overwrite the stamps by which the disk is checked.
	claimed  bool
	shown    uint64        // names the claim in its latest echo
	last     message       // its latest echo with that claim
	heardAt  time.Duration // when last arrived
	askedAt  time.Duration // when the tell that last answers was sent
	leasedAt clock.Instant // the same for the latest echo of a process that was sure to be the witness, or zero

	metAt time.Duration // the heardAt of which the register was last told

	poked       bool // send a tell even if the witness seems up to date
	sentAt      time.Duration
	wait        time.Duration // from sentAt to the next tell; zero sends at once
	silentSince time.Duration // when its manifest was last fresh
	apartSince  time.Duration // when the link to it was last not down
}

// poke has a tell sent at once, for the sake of a new echo.
func (c *contact) poke() { c.poked, c.wait = true, 0 }

// ask is poke that waits for the next tell to be due.
func (c *contact) ask() { c.poked = true }

// lately reports whether the witness's last echo may still count toward a quorum.
func (c *contact) lately(now clock.Instant) bool {
	return c.claimed && !c.last.unsure && now.Mono-c.askedAt < rules.ReplyTime
}

// noteShown takes the claim in an echo to this process. Claimed is Witness.Claimed.
func (c *contact) noteShown(held stamp, claimed bool) {
	if c.shown != held.name() {
		if c.shown = held.name(); claimed {
			c.wait = 0 // it may now be sent the claim
		}
	}
}

// noteEcho takes an echo with this process's claim. Asked says that it answers a tell of this process.
func (c *contact) noteEcho(now clock.Instant, m *message, asked bool) {
	if !c.claimed || m.nonce != c.last.nonce {
		c.wait, c.askedAt = 0, now.Mono-rules.ReplyTime
	} else if m.asker == 0 { // a witness that cannot store the tell yet calls again and again
		c.wait = min(c.wait, retryMost)
	}
	c.claimed, c.poked, c.last, c.heardAt = true, m.asker == 0, *m, now.Mono
	if asked {
		c.askedAt = min(m.sent, now.Mono)
		if !m.unsure && c.askedAt >= c.leasedAt.Mono {
			c.leasedAt = now.Add(c.askedAt - now.Mono)
		}
	}
}
