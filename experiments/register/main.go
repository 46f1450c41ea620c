// Command register checks the protocol of journal/register.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"
)

type options struct {
	only        string
	states      int
	limit, walk time.Duration
	random      bool
}

func main() {
	var o options
	name := flag.String("set", "quick", "quick, deep, built, sampled, planted, controls or availability")
	flag.StringVar(&o.only, "only", "", "run the cases whose names contain this")
	flag.IntVar(&o.states, "states", 40e6, "give up beyond so many states, each of which takes about 70 bytes")
	flag.DurationVar(&o.limit, "time", 20*time.Minute, "give up on a case after this")
	flag.DurationVar(&o.walk, "walk", 10*time.Second, "the time for each sampled case")
	flag.BoolVar(&o.random, "sample", false, "take random walks, whatever the set")
	flag.Parse()
	if *name == "availability" {
		printAvailability(os.Stdout)
		return
	}
	o.random = o.random || *name == "sampled"
	cases, err := chooseCases(*name, flag.Args())
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	failed := false
	for _, c := range cases {
		if strings.Contains(c.name, o.only) {
			failed = !o.run(&c) || failed
		}
	}
	if failed {
		os.Exit(1)
	}
}

// chooseCases returns the cases that are given as text (see parse), or else those of a set.
func chooseCases(name string, texts []string) (cases []config, err error) {
	if name == "planted" {
		for _, p := range planted {
			cases = append(cases, p.config())
		}
		return cases, nil
	}
	if len(texts) == 0 {
		texts = map[string][]string{"quick": quick, "deep": deep, "built": built, "sampled": sampled, "controls": controls()}[name]
	}
	if len(texts) == 0 {
		return nil, fmt.Errorf("there is no set %q", name)
	}
	for _, text := range texts {
		c, err := parse(text)
		if err != nil {
			return nil, err
		}
		cases = append(cases, c)
	}
	return cases, nil
}

// controls are the cases of the planted faults, without the faults.
func controls() (texts []string) {
	for _, p := range planted {
		if p.fault != none && !slices.Contains(texts, p.text) {
			texts = append(texts, p.text)
		}
	}
	return texts
}

// run prints a line for the case, and any trace below it. It reports whether the outcome is the expected one.
func (o options) run(c *config) (expected bool) {
	defer debug.FreeOSMemory()
	began, r, verdict := time.Now(), result{}, "holds"
	if o.random {
		var t tally
		r, t = c.sample(o.walk)
		verdict = fmt.Sprintf("held in %d walks: %d took over, %d changed, %d caught a witness up, %d read after a claim", t.walks, t.tookOver, t.changed, t.caughtUp, t.readLate)
	} else if r = c.check(o.states, o.limit); !r.complete {
		verdict = "not finished"
	}
	if r.broke != 0 {
		verdict = fmt.Sprintf("breaks %q in %d steps", r.broke, len(r.trace)-1)
	}
	if expected = c.want != 0 && r.broke != 0 || c.want == 0 && r.broke == 0 && (r.complete || o.random); !expected {
		verdict = "UNEXPECTED: " + verdict
	}
	fmt.Printf("%s: %s (%d states, %.0f s)\n", c.name, verdict, r.states, time.Since(began).Seconds())
	if r.broke != 0 {
		fmt.Println("\t" + strings.Join(r.trace, "; "))
	}
	return expected
}
