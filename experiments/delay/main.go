// Delay is a TCP proxy that stands for a long link, where the kernel has no netem. It does not model TCP's own window.
//
//	go -C experiments run ./delay LISTEN TARGET ROUND_TRIP MB_PER_SECOND
package main

import (
	"log"
	"net"
	"os"
	"strconv"
	"time"
)

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: delay LISTEN TARGET ROUND_TRIP MB_PER_SECOND")
	}
	trip, errTrip := time.ParseDuration(os.Args[3])
	speed, errSpeed := strconv.ParseFloat(os.Args[4], 64)
	listener, err := net.Listen("tcp", os.Args[1])
	if err != nil || errTrip != nil || errSpeed != nil {
		log.Fatal(err, errTrip, errSpeed)
	}
	for {
		near, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		far, err := net.Dial("tcp", os.Args[2])
		if err != nil {
			_ = near.Close()
			continue
		}
		go carry(near, far, trip/2, speed)
		go carry(far, near, trip/2, speed)
	}
}

func carry(from, to net.Conn, delay time.Duration, speed float64) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 1<<14)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
	}()
	defer close(packets)
	for free, buffer := time.Now(), make([]byte, 256<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if now := time.Now(); free.Before(now) {
			free = now
		}
		free = free.Add(time.Duration(float64(n) / speed * float64(time.Microsecond)))
		packets <- packet{append([]byte(nil), buffer[:n]...), free.Add(delay)}
		time.Sleep(time.Until(free) - 20*time.Millisecond) // the link's queue
	}
}
