// Package links describes the Internet that members meet: distance, access lines with their queues and losses, NAT, and
// machines that freeze. A Profile and a seed give a World. The simulated network and the emulator both pass each packet
// through that World's Lines and Routers, so they have the same conditions.
package links

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Usage describes the text that Parse reads.
const Usage = `Links are a kind, and then any changes, with commas between them.

  profile      eight regions; universities, offices, poor lines and satellites; nearly half cannot be dialled
  thin         10 to 300 ms apart, with 5 to 20 Mbit/s up and 20 to 100 down
  sites        three sites that are 80 to 200 ms apart, and nothing else
  near         one site, with round trips of 1 ms

  open         no NAT or firewall
  nat=60       this percentage of the nodes cannot be dialled, whatever their lines
  nat-idle=5m  idle mappings last this long, in place of 30s
  healthy      no slow or stalling machine
  noisy        every machine halts often, for 15% of its time on average and a few for 60%, as virtual ones do; at other
               times it holds up its packets for as long
  slower=4     work takes this many times as long
  lossless     packets are lost only at full queues
  loss=0.1     each line loses this percentage more, each way
  unlimited    no limit on any line's rate
  cut=8        every rate is divided by this
  fast=30      this many of the largest archives have at least 100 Mbit/s each way
  ashore       nodes on geostationary lines are at universities instead`

// Profile is a kind of world, and changes to it.
type Profile struct {
	text string
	kind kind

	closed                                      float64 // the share of nodes that cannot be dialled, or negative for each line's own
	natIdle                                     time.Duration
	healthy, noisy, lossless, unlimited, ashore bool
	cut, slower, loss                           float64
	fast                                        int
}

// Parse reads a profile, as Usage describes.
func Parse(text string) (Profile, error) {
	words := strings.Split(text, ",")
	p := Profile{text: text, kind: kinds[words[0]], closed: -1, natIdle: 30 * time.Second, cut: 1, slower: 1}
	if p.kind == nil {
		return p, fmt.Errorf("links must begin with profile, thin, sites or near, not %q", words[0])
	}
	for _, word := range words[1:] {
		if !p.change(word) {
			return p, fmt.Errorf("%q is no change to links; there are open, nat=PERCENT, nat-idle=TIME, healthy, noisy, slower=FACTOR, lossless, loss=PERCENT, unlimited, cut=FACTOR, fast=COUNT and ashore", word)
		}
	}
	return p, nil
}

func (p *Profile) change(word string) (known bool) {
	if flag := map[string]*bool{"healthy": &p.healthy, "noisy": &p.noisy, "lossless": &p.lossless, "unlimited": &p.unlimited, "ashore": &p.ashore}[word]; flag != nil {
		*flag = true
		return true
	}
	name, value, _ := strings.Cut(word, "=")
	number, err := strconv.ParseFloat(value, 64)
	switch name {
	case "open":
		p.closed = 0
		return word == name
	case "nat":
		p.closed = number / 100
		return err == nil && number >= 0 && number <= 100
	case "loss":
		p.loss = number / 100
		return err == nil && number >= 0 && number <= 50
	case "nat-idle":
		p.natIdle, err = time.ParseDuration(value)
		return err == nil && p.natIdle > 0
	case "cut":
		p.cut = number
		return err == nil && number >= 1e-3 && number <= 1e3
	case "slower":
		p.slower = number
		return err == nil && number >= 1e-3 && number <= 1e3
	case "fast":
		p.fast, err = strconv.Atoi(value)
		return err == nil && p.fast >= 0
	}
	return false
}

func (p Profile) String() string { return p.text }
