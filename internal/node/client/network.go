package client

import (
	"context"
	"net/http"
	"slices"
)

// Network is what the commands read of the reply to GET /network.
type Network struct {
	Archive     string // of the node that replied
	ForksMerged int    `json:"forks_merged,omitzero"`
	Members     []Member
}

// Member is one member as a node sees it.
type Member struct {
	Archive       string
	Fresh, Synced bool
	Roster        uint64
	RosterVersion uint64 `json:"roster_version,string"`
	Forked        bool   `json:"forked,omitzero"`
	Records       int64
	AgeMS         *int64 `json:"age_ms"` // nil if the node holds no manifest of it
	Pledge, Link  string
	Version       string // of its program
	Unsupported   bool
	// Unreachable says that it is running, and that it and the node cannot reach each other.
	Unreachable bool    `json:"unreachable,omitzero"`
	Mirror      *Mirror `json:"mirror,omitzero"`
}

// Mirror is a member's mirror as a node sees it.
type Mirror struct {
	Named bool   `json:"named"` // by the member's pledge, so that searches may ask it
	Link  string `json:"link"`
}

// Network returns the members as the node sees them.
func (c Client) Network(ctx context.Context) (network Network, err error) {
	_, reply, err := c.do(ctx, http.MethodGet, "/network", nil)
	if err != nil {
		return network, err
	}
	err = c.decode(reply, &network)
	return network, err
}

// Has reports whether an archive is a member.
func (n Network) Has(archive string) bool {
	return slices.ContainsFunc(n.Members, func(m Member) bool { return m.Archive == archive })
}
