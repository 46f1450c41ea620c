package main

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// These tests mostly wait for the clock. Two at a time, which is Go's default on two cores, they take over its ten minutes.
// The command line is parsed later, so -parallel still counts.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}
