package node

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/node/core"
)

// Ready returns nil once the node answers for its records and has heard from the
// network, and until then says what it is waiting for.
func (n *Node) Ready() error {
	if err := n.blameDisk(n.member.Ready()); err != nil || n.mesh.Introduced() {
		return err
	}
	return errors.New("connecting to the other members")
}

// logStatus tells the operator of each problem that lasts, and of its end. Those
// that pass in a moment, as at every start, are not worth a line.
func (n *Node) logStatus(ctx context.Context) {
	const patience = 500 * time.Millisecond
	logged, noticed, lossLogged := "starting", "", false
	for ctx.Err() == nil {
		wait(ctx, nil, patience)
		status := n.member.Witness.Status()
		if status.Notice != noticed {
			noticed = status.Notice
			n.log.Warn(noticed)
		}
		if loss := status.Loss; loss.Accepted && !lossLogged {
			lossLogged = true
			n.log.Warn("accept-loss took effect: later writes stay lost, and records that they deleted are back",
				"last_write_held", loss.Held, "last_write_acknowledged", loss.Acknowledged, "writes_lost", loss.Writes(), "damage_set_aside", loss.Gaps)
		}
		if problem := status.Problem; problem != logged {
			if logged = problem; problem == "" {
				n.log.Info("answering and taking writes")
			} else {
				n.log.Warn(problem)
			}
		}
		wait(ctx, n.statusMoved, core.Idle)
	}
}
