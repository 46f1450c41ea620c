package cluster

import (
	"fmt"
	"net"
	"testing"
)

// The nodes of a killed demo outlive its reservation, and a peer port is the last that they close.
func TestAPortInUseOnAnotherAddressIsNotReserved(t *testing.T) {
	first, err := ReservePorts(4, 0)
	if err != nil {
		t.Fatal(err)
	}
	peer, err := net.Listen("tcp", fmt.Sprint("127.77.0.2:", first.Base+3))
	first.Release()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	second, err := ReservePorts(4, first.Base)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Release()
	if second.Base == first.Base {
		t.Errorf("reserved %d again, though %s is in use", second.Base, peer.Addr())
	}
}
