package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports is a run of free TCP ports. It holds the UDP ports of the same numbers,
// so that no other reservation on this machine overlaps it, even while its nodes are down.
type Ports struct {
	Base   int
	claims []net.PacketConn
}

// ReservePorts finds n free ports in a row. They start at preferred if that is
// possible and not zero, and otherwise lie just below DefaultBasePort.
func ReservePorts(n, preferred int) (Ports, error) {
	const lowest = 8000 // above a node's default ports, and those that browsers refuse
	for try := 0; try < 100 && n < DefaultBasePort-lowest; try++ {
		p := Ports{Base: cmp.Or(preferred, lowest+rand.IntN(DefaultBasePort-lowest-n))}
		if p.claim(n) {
			return p, nil
		}
		p.Release()
		preferred = 0
	}
	return Ports{}, fmt.Errorf("found no %d free ports in a row below %d", n, DefaultBasePort)
}

func (p *Ports) claim(n int) bool {
	for port := p.Base; port < p.Base+n; port++ {
		addr := fmt.Sprint("127.0.0.1:", port)
		claim, err := net.ListenPacket("udp", addr)
		if err != nil {
			return false
		}
		p.claims = append(p.claims, claim)
		if tryListen(fmt.Sprint(":", port)) != nil { // peer ports lie on other addresses
			return false
		}
	}
	return true
}

// Release ends the reservation.
func (p Ports) Release() {
	for _, claim := range p.claims {
		_ = claim.Close()
	}
}
