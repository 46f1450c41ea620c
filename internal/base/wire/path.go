package wire

import "time"

// Path is a hint for choosing peers. Nothing may rest on it for safety.
type Path struct {
	RTT time.Duration // smoothed; zero until measured
	// Rate is the bytes a second that the machine's uplink carries, as it has found or its operator has capped.
	// It is zero if the machine has not said, or has met no limit.
	Rate uint32
	// Offers is what the machine's last greeting said that it can do. It is zero before the first.
	Offers Offers
	// Used is the percentage of Rate that the machine has lately sent.
	Used  uint8
	State LinkState
	// Unsupported says that the link is Down because the two releases share no version of it.
	Unsupported bool
	// Relayed says that the connection passes through a third member. RTT includes the detour.
	Relayed bool
	// OutboundOnly says that the machine cannot be dialled.
	OutboundOnly bool
	// Halting says that the machine's process often stands still, so that its replies may take far longer than RTT.
	Halting bool
	// UsualWaitMS is given only for this machine, if it is Halting. It is how long its halts hold up a message, on average.
	UsualWaitMS uint16
}

// HaltTime is what to allow for a halt. It outlasts nineteen in twenty of a machine that gets a fifth of a core.
const HaltTime = 250 * time.Millisecond

// remoteTrip is longer than any round trip on land, and shorter than one over a geostationary satellite.
const remoteTrip = 560 * time.Millisecond

// Remote reports whether one of the two machines seems to be on a geostationary line.
func (p Path) Remote() bool { return p.RTT >= remoteTrip }

// thinRate is 4 Mbit/s, in bytes a second.
const thinRate = 500_000

// Thin reports whether the machine's uplink is so slow that it should send little but its own news, and that only once.
func (p Path) Thin() bool { return p.Rate != 0 && p.Rate < thinRate }

// LinkState says whether messages are likely to get through.
type LinkState uint8

// The states of a link.
const (
	Cold LinkState = iota // no connection yet; a message causes a dial
	Up                    // connected
	Down                  // the last dial failed, or the peer stopped responding
)

// Grade says how well a machine's line suits work for others, such as witnessing, keeping and passing on gossip. Lower is better.
type Grade uint8

// The grades. A machine of which nothing is known is Good.
const (
	Good Grade = iota
	Fair       // it cannot be dialled, so some members reach it only through a relay
	Poor       // its uplink is under PoorRate
	// Remote is added to one of those for a path that is.
	Remote
)

// PoorRate is 16 Mbit/s, in bytes a second.
const PoorRate = 2_000_000

// Grade returns that of the machine at the far end.
func (p Path) Grade() (g Grade) {
	if p.Remote() {
		g = Remote
	}
	switch {
	case p.Rate != 0 && p.Rate < PoorRate:
		return g + Poor
	case p.OutboundOnly || p.Relayed:
		return g + Fair
	}
	return g
}

// Offers is a set of things that a machine can do. Its greeting carries them, so a released bit never changes its meaning.
// A member of 0.5.0 looks at most of these bits, so they are sent though this release takes them for granted.
type Offers uint32

// The offers.
const (
	OffersRetries        Offers = 1 << iota // takes retries by datagram
	OffersCircuits                          // accepts connections through a relay
	OffersRelay                             // relays for others
	OffersRegister                          // speaks the register's protocol
	OffersHeads                             // reads the short heads, their edits and the short beats
	OffersTiers                             // keeps tiers, and proves from them
	OffersPackedOutlines                    // reads an ask whose outline is packed
	OffersPlanning                          // if it is a mirror, runs the searches that its node hands over

	OffersSubstitutes Offers = 1 << 12 // reads a register's setup in which the mirror has replaced a witness
	OffersLongLane    Offers = 1 << 13 // reads long asks and answers in a lane of their own, where they can be abandoned
)

// Offered is what every machine of this build offers above the link, which adds its own.
const Offered Offers = OffersRegister | OffersTiers | OffersPackedOutlines | OffersPlanning | OffersSubstitutes

// Has reports whether o includes all of wanted.
func (o Offers) Has(wanted Offers) bool { return o&wanted == wanted }
