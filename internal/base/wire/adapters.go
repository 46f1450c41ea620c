package wire

// Carrier is a network that treats all messages alike.
type Carrier interface {
	// Carry is bound like Net.Send.
	Carry(to MachineID, kind Kind, body []byte) bool
	Path(to MachineID) Path
}

// Over makes a Net of a Carrier. Each request leaves at once, so none can be abandoned.
func Over(c Carrier) Net { return over{c} }

type over struct{ Carrier }

func (o over) Send(to MachineID, p Purpose, body []byte) bool { return o.Carry(to, p.Kind(), body) }
func (o over) Request(r Request, body []byte) bool            { return o.Carry(r.To, r.Purpose.Kind(), body) }
func (over) Abandon(Request)                                  {}

func (o over) Reply(to ReturnAddress, p Purpose, body []byte) bool {
	for letter := range to.Split(body) {
		if !o.Carry(to.Machine, p.ReplyKind(), letter) {
			return false
		}
	}
	return true
}

// Nowhere returns a Net on which every machine is down.
func Nowhere() Net { return Over(nowhere{}) }

type nowhere struct{}

func (nowhere) Carry(MachineID, Kind, []byte) bool { return false }
func (nowhere) Path(MachineID) Path                { return Path{State: Down} }

// Switch makes a Net that passes each call to the one that pick returns for its machine.
func Switch(pick func(MachineID) Net) Net { return switched(pick) }

type switched func(MachineID) Net

func (s switched) Send(to MachineID, p Purpose, body []byte) bool { return s(to).Send(to, p, body) }
func (s switched) Request(r Request, body []byte) bool            { return s(r.To).Request(r, body) }
func (s switched) Abandon(r Request)                              { s(r.To).Abandon(r) }
func (s switched) Path(to MachineID) Path                         { return s(to).Path(to) }

func (s switched) Reply(to ReturnAddress, p Purpose, body []byte) bool {
	return s(to.Machine).Reply(to, p, body)
}
