package api

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/shares"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

const (
	// A page of more than largePage records takes a core for about as long as ten ordinary searches do.
	largePage = 250
	// A search that waits for a core for longer than noticeableWait counts as delayed.
	noticeableWait = 2 * time.Millisecond
	// overShare is the refusal that is sent as a 429.
	overShare = "this client has more than its share of searches at this node, which others are using too; send fewer at once"
)

// inTurn runs a search when its client's share allows, or refuses it as overShare. It waits until half its deadline at most.
func (s *server) inTurn(r *http.Request, received arrival.Receipt, req *planner.Request, run func() planner.Result) (result planner.Result) {
	latest := received.Whole.Add(req.Deadline / 2)
	if err := s.confirmTokenBy(r, req.HasToken, latest); err != nil {
		return planner.Result{Refusal: err.Error(), Coverage: coverage.NoneAsked(s.node.Chain().Current().Archives(), req.Archives, coverage.Recovering, req.Explain)}
	}
	kind := shares.Ordinary
	if req.Page.Limit > largePage {
		kind = shares.Large
	}
	turn, ok := s.shares.Enter(s.clientOf(r), kind, time.Until(latest))
	if !ok {
		s.overShare.Add(1)
		return planner.Result{Refusal: overShare, Coverage: coverage.NoneAsked(s.node.Chain().Current().Archives(), req.Archives, coverage.OverBudget, req.Explain)}
	}
	defer func() { turn.End(req.Waited > noticeableWait) }()
	defer s.rounds.Leave()
	if req.Favoured = turn.Favoured; !turn.Favoured {
		joined := time.Now()
		s.rounds.Join(s.node.GoToTheBack)
		req.Waited = time.Since(joined)
	}
	return run()
}

// refusalStatus returns the HTTP status of a search that was refused.
func refusalStatus(result *planner.Result) int {
	if result.Refusal == overShare {
		return http.StatusTooManyRequests
	}
	return http.StatusServiceUnavailable
}

// clientOf knows a client by its token if that is valid, and otherwise by its address. An IPv6 client has a whole /64.
func (s *server) clientOf(r *http.Request) shares.Client {
	if token := s.validToken(r); token != "" {
		return shares.Client{Token: token}
	}
	address := addressIn(r.RemoteAddr)
	// Each proxy appends the address that it heard from. What stands before that of a stranger may be made up.
	for hops := strings.Join(r.Header["X-Forwarded-For"], ","); hops != "" && s.isProxy(r, address); {
		comma := strings.LastIndexByte(hops, ',')
		address, hops = addressIn(strings.TrimSpace(hops[comma+1:])), hops[:max(comma, 0)]
	}
	if address.Is6() {
		address = netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return shares.Client{Address: address}
}

// isProxy reports whether an address is the node's own, or one of trusted_proxies.
func (s *server) isProxy(r *http.Request, address netip.Addr) bool {
	return address.IsValid() && address == ownAddress(r) ||
		slices.ContainsFunc(s.cfg.TrustedProxies, func(proxies netip.Prefix) bool { return proxies.Contains(address) })
}

// addressIn reads an address that may have a port. It returns the zero address for anything else.
func addressIn(text string) netip.Addr {
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap()
	}
	address, _ := netip.ParseAddr(text)
	return address.Unmap()
}
