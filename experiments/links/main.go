//go:build linux

// Command links measures internal/transport/peer alone: many processes warm a full mesh,
// and then ask each other at random. journal/transport.md has the results.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/transport/link"
	"tidewater/internal/transport/peer"
)

var (
	nodes     = flag.Int("nodes", 200, "processes")
	port      = flag.Int("port", 12500, "port on each process's own loopback address")
	rate      = flag.Float64("rate", 5, "queries a second from each process")
	fanout    = flag.Int("fanout", 20, "asks for each query")
	reply     = flag.Int("reply", 600, "bytes of an answer")
	datagrams = flag.Bool("datagrams", true, "send asks and answers as datagrams")
	window    = flag.Duration("for", 10*time.Second, "length of the load")
	process   = flag.Int("process", -1, "set by the driver")
)

// report is what a process has used so far.
type report struct {
	CPU, Switches, Answers, Crossed, Heap, Stacks int64
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	if flag.Parse(); *process >= 0 {
		runNode()
		return
	}
	var orders []*json.Encoder
	var reports []*json.Decoder
	began := time.Now()
	for i := range *nodes {
		cmd := exec.Command(os.Args[0], append(os.Args[1:], fmt.Sprint("-process=", i))...)
		cmd.Env, cmd.Stderr = append([]string{"GOMAXPROCS=1"}, os.Environ()...), os.Stderr
		in, err := cmd.StdinPipe()
		check(err)
		out, err := cmd.StdoutPipe()
		check(err)
		check(cmd.Start())
		defer func() { _ = cmd.Wait() }()
		defer in.Close()
		orders, reports = append(orders, json.NewEncoder(in)), append(reports, json.NewDecoder(out))
	}
	all := func(order string) (sum report) {
		for _, o := range orders {
			check(o.Encode(order))
		}
		for _, d := range reports {
			var r report
			check(d.Decode(&r))
			sum = report{sum.CPU + r.CPU, sum.Switches + r.Switches, sum.Answers + r.Answers, sum.Crossed + r.Crossed, sum.Heap + r.Heap, sum.Stacks + r.Stacks}
		}
		return sum
	}
	ends := int64(*nodes * (*nodes - 1))
	warm := all("warm")
	fmt.Printf("warm in %.1f s, %d µs of CPU a link, %d crossed; ", time.Since(began).Seconds(), warm.CPU/(ends/2), warm.Crossed)
	before, after, memory := all("collect"), all("load"), all("collect")
	asks := float64(after.Answers)
	fmt.Printf("%.0f asks, each %.1f µs and %.2f switches; each end of a link %d B of heap, %d B of stack\n",
		asks, float64(after.CPU-before.CPU)/asks, float64(after.Switches-before.Switches)/asks, memory.Heap/ends, after.Stacks/ends)
}

func runNode() {
	addrs := make([]string, *nodes)
	for i := range addrs {
		addrs[i] = fmt.Sprintf("127.78.%d.%d:%d", i/250, i%250+1, *port)
	}
	a, answer := rostertest.NewAt(addrs, 1), make([]byte, *reply)
	var mesh *peer.Mesh
	mesh, err := peer.New(peer.Config{Listen: addrs[*process], Node: link.Node{
		Key: a.Keys[*process], Chain: a.Chain(vfs.NewMem()), Log: slog.Default(),
		LinkDown: func(wire.MachineID) {}, CatchUp: func([]byte) error { return nil },
		Handle: func(from wire.ReturnAddress, kind wire.Kind, _ []byte) {
			if kind == wire.Ask {
				mesh.Reply(from, wire.ForAsk, answer)
			}
		},
	}})
	check(err)
	go func() { check(mesh.Run(context.Background())) }()
	var order string
	for orders := json.NewDecoder(os.Stdin); orders.Decode(&order) == nil; {
		switch order {
		case "warm":
			for mesh.Stats().Up < *nodes-1 {
				time.Sleep(250 * time.Millisecond)
			}
		case "collect":
			runtime.GC()
			runtime.GC()
		case "load":
			ask(mesh)
		}
		check(json.NewEncoder(os.Stdout).Encode(measure(mesh)))
	}
}

func ask(mesh *peer.Mesh) {
	request := make([]byte, 300)
	for end := time.Now().Add(*window); time.Now().Before(end); {
		for range *fanout {
			if to := wire.MachineID(rand.IntN(*nodes)); *datagrams {
				mesh.Request(wire.Request{To: to, Purpose: wire.ForAsk, Within: time.Second}, request)
			} else {
				mesh.Send(to, wire.ForAsk, request)
			}
		}
		time.Sleep(min(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)), time.Until(end)))
	}
}

func measure(mesh *peer.Mesh) report {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	stats := mesh.Stats()
	return report{
		CPU: (usage.Utime.Nano() + usage.Stime.Nano()) / 1000, Switches: usage.Nvcsw + usage.Nivcsw,
		Answers: int64(stats.Received[wire.Answer]), Crossed: int64(stats.Crossed),
		Heap: int64(memory.HeapAlloc), Stacks: int64(memory.StackInuse),
	}
}
