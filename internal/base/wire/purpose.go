package wire

// Kind says which protocol a message belongs to, and so which lane it takes. It is sent with the message.
// A protocol with several messages tells them apart in the body.
type Kind uint8

// The kinds of message.
const (
	Gossip   Kind = iota + 1 // heads, beats, rosters and their repair
	Witness                  // pledges, write sequences and recovery
	Ask                      // a planner's request to an owner or a keeper
	Answer                   // the reply to an Ask
	Bulk                     // manifest parts and filter layers, pulled by digest
	Register                 // which of an archive's machines leads, and how far its log is acknowledged

	// LastKind is the highest.
	LastKind = Register
)

// Purpose says what a message is for, more finely than its kind. It is known only to the sender, whose network counts by it.
type Purpose uint8

// The purposes.
const (
	ForGossip   Purpose = iota // heads, beats, rosters and short parts of manifests
	ForManifest                // long parts of manifests
	ForLayer                   // filter layers, between owners and keepers
	ForWitness                 // all of that protocol
	ForAddendum                // a write of an archive with one machine, told to a witness
	ForAsk                     // an archive's hits or counts
	ForPiece                   // further records of a large page
	ForProbe                   // a keeper's proofs
	ForStats                   // the frequencies of words
	ForRelease                 // the end of an ask, or of the hold on its records
	ForRegister                // the rest of that protocol
	ForPlan                    // a search that a node hands to its mirror

	// Purposes is how many there are.
	Purposes
)

var purposes = [Purposes]struct {
	name string
	kind Kind
}{
	ForGossip: {"gossip", Gossip}, ForManifest: {"manifest", Bulk}, ForLayer: {"layer", Bulk},
	ForWitness: {"witness", Witness}, ForAddendum: {"addendum", Register},
	ForAsk: {"ask", Ask}, ForPiece: {"piece", Ask}, ForProbe: {"probe", Ask}, ForStats: {"stats", Ask}, ForRelease: {"release", Ask},
	ForRegister: {"register", Register}, ForPlan: {"plan", Ask},
}

func (p Purpose) String() string { return purposes[p].name }

// Kind returns that of a message or a request with this purpose.
func (p Purpose) Kind() Kind { return purposes[p].kind }

// ReplyKind returns that of a reply.
func (p Purpose) ReplyKind() Kind {
	if p.Kind() == Ask {
		return Answer
	}
	return p.Kind()
}
