package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// What a Mirror does for clients, beyond what any machine does.

// ErrUnadmitted refuses every client of a mirror that has no view of the alliance.
var ErrUnadmitted = errors.New("this mirror serves no client until a steward has admitted it, and it has dialled the members")

// Search is as for a Node.
func (m *Mirror) Search(ctx context.Context, req planner.Request) planner.Result {
	if f := m.front.Load(); f != nil {
		return f.search(ctx, req)
	}
	c := coverage.NoneAsked(m.Chain().Current().Archives(), req.Archives, coverage.Unreachable, req.Explain)
	c.RosterInDoubt = true
	return planner.Result{Coverage: c, Refusal: ErrUnadmitted.Error()}
}

// AdmitWrite is as for a Node.
func (m *Mirror) AdmitWrite(bytes int64, arrived time.Time) (held func() error, _ error) {
	if f := m.front.Load(); f != nil {
		return f.AdmitWrite(bytes, arrived)
	}
	return nil, ErrUnadmitted
}

// Members is as for a Node.
func (m *Mirror) Members() []Member {
	if f := m.front.Load(); f != nil {
		return f.members(func(id wire.NodeID, member *Member) {
			if p := m.core.Publisher(); p != nil && id == f.plans.Machine.Member() {
				member.addHidden(p.OwnExtent())
			}
		})
	}
	return nil
}

// ShowMembers is Members with versions that never decrease. The saved ones may have gone back with the mirror's folder,
// so after a start it waits up to 4 s for a neighbour's versions, and fails without them.
func (m *Mirror) ShowMembers(ctx context.Context) ([]Member, error) {
	const patience, poll = 4 * time.Second, 20 * time.Millisecond
	for ; ; clock.Sleep(ctx, poll) {
		plans, _ := m.core.Planning()
		late := time.Since(m.opened) > patience || ctx.Err() != nil
		switch {
		case plans == nil || m.front.Load() == nil:
			return nil, ErrUnadmitted
		case plans.Gossip.HeardPartner(), late && plans.Gossip.Heard():
			return m.settled(m.Members, "", false), nil
		case late:
			return nil, errors.New("recovering: this mirror has heard from no member since its start. Check its peer port")
		}
	}
}

// Chain returns the mirror's rosters, or nil until its node has sent them.
func (m *Mirror) Chain() *roster.Chain { return m.core.Chain() }

// SubmitRoster refuses. The API forwards a steward's step to the node, whose word counts toward settling it.
func (m *Mirror) SubmitRoster([]byte) error { return ErrNodeOnly }

// ErrNodeOnly refuses a request that a mirror can only forward.
var ErrNodeOnly = errors.New("only a node takes a steward's step")

func (m *Mirror) takeTokens(body []byte) error {
	var tokens config.Tokens
	err := cbor.Unmarshal(body, &tokens)
	if err == nil {
		err = errors.Join(m.clients.TakeTokens(tokens), m.clients.TakeNodeSources(tokens.Sources))
	}
	if err != nil {
		m.failed(fmt.Errorf("storing the node's tokens: %w", err))
	}
	return err
}
