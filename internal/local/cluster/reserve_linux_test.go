package cluster

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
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

// A new process holds a copy of every socket until its exec, and tests start many beside their nodes.
func TestATrialListenerDoesNotLiveOnInANewProcess(t *testing.T) {
	ports, err := ReservePorts(1, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	ended := make(chan error, 1)
	go func() {
		var err error
		for range 50 {
			err = errors.Join(err, exec.Command("true").Run())
		}
		ended <- err
	}()
	for len(ended) == 0 && err == nil {
		err = tryListen(fmt.Sprint("127.0.0.1:", ports.Base))
	}
	if err = errors.Join(err, <-ended); err != nil {
		t.Error(err)
	}
}
