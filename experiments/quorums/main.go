// Command quorums checks the models of witnessed writes and of mirrors that answer.
// It fails unless every case ends as expected.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"
)

func main() {
	only := flag.String("only", "", "run the cases whose name contains this")
	deep := flag.Bool("deep", false, "run the cases with larger bounds instead")
	traces := flag.Bool("traces", false, "print each counterexample")
	flag.Parse()

	all := quickCases()
	if *deep {
		all = deepCases()
	}
	var chosen []check
	var reports []chan report
	for _, c := range all {
		if strings.Contains(c.name, *only) {
			chosen, reports = append(chosen, c), append(reports, make(chan report, 1))
		}
	}
	go func() {
		running := make(chan struct{}, min(runtime.GOMAXPROCS(0), 4))
		for i, c := range chosen {
			running <- struct{}{}
			go func() {
				began := time.Now()
				reports[i] <- report{c.run(), time.Since(began)}
				<-running
			}()
		}
	}()

	surprises := 0
	for i, c := range chosen {
		r, note := <-reports[i], ""
		if r.verdict != c.want {
			surprises, note = surprises+1, "  EXPECTED: "+c.want
		}
		fmt.Printf("%-72s %-25s %9d states %5.1f s%s\n", c.name, r.verdict, r.states, r.took.Seconds(), note)
		if *traces || note != "" {
			for n, line := range r.trace {
				fmt.Printf("    %2d. %s\n", n+1, line)
			}
		}
	}
	fmt.Printf("%d cases, %d unexpected\n", len(chosen), surprises)
	if surprises > 0 {
		os.Exit(1)
	}
}

type report struct {
	result
	took time.Duration
}

type check struct {
	name, want string
	run        func() result
}

func safety[S comparable](name, want string, m model[S]) check {
	return check{name, want, func() result { return explore(m, false) }}
}

// progress checks safety too.
func progress[S comparable](name, want string, m model[S]) check {
	return check{name, want, func() result { return explore(m, true) }}
}
