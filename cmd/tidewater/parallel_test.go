package main

import (
	"flag"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
	"testing"
)

// These tests mostly wait for the clock. Two at a time, which is Go's default on two cores, they take over its ten minutes.
// The command line is parsed later, so -parallel still counts.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	// The runtime makes its channels for signals at their first use, which is fatal inside a synctest bubble.
	signal.Notify(strayHangUps, syscall.SIGHUP)
	signal.Stop(strayHangUps)
	m.Run()
}
