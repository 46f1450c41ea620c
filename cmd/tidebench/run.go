package main

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/testbed"
)

const sameAddressUsage = "be a client on the address of each node of this machine, as a proxy is, and not a remote one"

type runOptions struct {
	judging
	plan                   driver.Plan
	rates                  []float64
	refine                 int
	keepGoing, sameAddress bool
	settle                 time.Duration
	share, save            string
	busyPlanners           bool
	avoid, near            []string
	deadline, maxFanout    int
}

func newRunCommand() *cobra.Command {
	var o runOptions
	cmd := &cobra.Command{
		Use:   "run --dir D --rate R[,R...]",
		Short: "Send searches and writes to a loaded cluster, and check a sample of the answers",
		Long: `Send searches and writes to a loaded cluster, and check a sample of the answers.

An answer is good if it is complete and comes within --limit of the moment its search was due. A rate passes
when 99% of the answers are good, 99% of the writes to running nodes are acknowledged, and no checked
answer is wrong. Rates are tried in order until one fails.

Mixes: ` + strings.Join(mix.Names(), ", ") + `,
or a blend such as field:99,everything:1.`,
		Example: "  tidebench run --dir net --rate 500,1000,2000,4000 --refine 2",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	o.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.plan.Mix, "mix", "", "the searches to send (default: the mix that is named as the corpus is)")
	flags.Float64SliceVar(&o.rates, "rate", []float64{100}, "searches a second")
	flags.IntVar(&o.refine, "refine", 0, "further runs that halve the gap between the highest passing rate and the failing one")
	flags.BoolVar(&o.keepGoing, "keep-going", false, "try every rate, also after one fails")
	flags.Float64Var(&o.plan.Writes, "writes", 5, "records written for each search")
	flags.DurationVar(&o.plan.Warmup, "warmup", 5*time.Second, "untimed load before each rate")
	flags.DurationVar(&o.settle, "settle", 30*time.Second, "start no sooner after the load, as answers may rightly lack it until then")
	flags.DurationVar(&o.plan.Duration, "duration", 20*time.Second, "timed load at each rate")
	flags.IntVar(&o.plan.Sample, "sample", 2000, "about how many answers to check at each rate")
	flags.Uint64Var(&o.plan.Seed, "seed", 0, "of the searches and writes (default: from the clock)")
	flags.BoolVar(&o.plan.InOrder, "in-order", false, "send the mix's searches in order; with the corpus's --seed they are those of simulate")
	flags.IntVar(&o.deadline, "deadline-ms", 0, "deadline_ms of every search (default: the node's)")
	flags.IntVar(&o.maxFanout, "max-fanout", 0, "max_fanout of every search (default: the node's)")
	flags.BoolVar(&o.sameAddress, "same-address", false, sameAddressUsage)
	flags.BoolVar(&o.busyPlanners, "busy-planners", false, "send most searches to a few nodes: a tenth to the first of 1,000, and half to the first 30")
	flags.StringSliceVar(&o.near, "near", nil, "send searches only to the nodes of these hosts")
	flags.StringSliceVar(&o.avoid, "avoid", nil, "archives to send no request to, such as those that are down already")
	flags.StringVar(&o.save, "save", "", "save the last rate's log in this file, for a later --baseline")
	flags.StringVar(&o.share, "share", "0/1", "as driver K of N, send an Nth of one rate and save a log for `tidebench report`")
	return cmd
}

// check completes the plan, and returns the further members of each search.
func (o *runOptions) check(cmd *cobra.Command) (options string, err error) {
	p := &o.plan
	if p.Share, p.Shares, err = parseShare(o.share); err != nil {
		return "", err
	}
	switch seeded := cmd.Flags().Changed("seed"); {
	case len(o.rates) == 0 || !(slices.Min(o.rates) > 0 && slices.Max(o.rates) <= 1e6) || p.Duration <= 0 || p.Warmup < 0 || !(p.Writes >= 0):
		return "", errors.New("--rate must be above 0 and at most a million, --duration above 0, and --warmup and --writes not below 0")
	case cmd.Flags().Changed("share") && (len(o.rates) > 1 || !seeded):
		return "", errors.New("--share needs one --rate, and the same --seed for every driver")
	case !seeded:
		p.Seed = uint64(time.Now().Unix())
	}
	if o.standard.Partial {
		options += `,"min_coverage":0`
	}
	if o.deadline > 0 {
		options += fmt.Sprintf(`,"deadline_ms":%d`, o.deadline)
	}
	if o.maxFanout > 0 {
		options += fmt.Sprintf(`,"max_fanout":%d`, o.maxFanout)
	}
	return options, o.readBaseline()
}

func (o *runOptions) run(cmd *cobra.Command) (err error) {
	options, err := o.check(cmd)
	if err != nil {
		return err
	}
	cluster, err := testbed.Open(o.dir)
	if err != nil {
		return err
	}
	d, err := driver.Open(cluster, options, o.avoid)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if o.sameAddress {
		d.ShareAddresses()
	}
	if o.busyPlanners {
		d.FavourFirstNodes()
	}
	if len(o.near) > 0 {
		if err := d.AskOnly(o.near); err != nil {
			return err
		}
	}
	if err := d.Expect(o.standard.Down); err != nil {
		return err
	}
	if err := d.Settle(cmd.Context(), o.settle); err != nil {
		return err
	}
	if cmd.Flags().Changed("share") {
		log, err := o.offer(cmd, d, o.rates[0])
		if err != nil {
			return err
		}
		path := cluster.Path(fmt.Sprintf("log-%d-%d", o.plan.Seed, o.plan.Share))
		cmd.Println("saving", path)
		return log.Save(path)
	}
	return o.climb(cmd, func(rate float64) (bool, error) {
		log, err := o.offer(cmd, d, rate)
		if err != nil {
			return false, err
		}
		if o.save != "" {
			if err := log.Save(o.save); err != nil {
				return false, err
			}
		}
		o.plan.Seed++ // so that no cache has seen the next rate's searches
		return o.judge(cmd, cluster, log)
	})
}

// offer runs one rate on few threads and with few collections, as the nodes may share the driver's cores.
func (o *runOptions) offer(cmd *cobra.Command, d *driver.Driver, rate float64) (*driver.Log, error) {
	const searchesPerThread = 3000 // a second
	threads := min(runtime.GOMAXPROCS(0), 3+int(rate)/o.plan.Shares/searchesPerThread)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	debug.FreeOSMemory() // the oracle's, after the rate before
	o.plan.Rate = rate
	log, err := d.Run(cmd.Context(), o.plan)
	if !o.sameAddress && !d.WasRemote() {
		cmd.PrintErrln("some searches came from their node's own address, as this machine has no other for it, so they cost less than a remote client's")
	}
	return log, err
}

// climb finds the highest passing rate.
func (o *runOptions) climb(cmd *cobra.Command, passes func(rate float64) (bool, error)) error {
	highest, failing := 0.0, math.Inf(1)
	try := func(rate float64) error {
		passed, err := passes(rate)
		if passed {
			highest = max(highest, rate)
		} else {
			failing = min(failing, rate)
		}
		return err
	}
	for _, rate := range o.rates {
		if math.IsInf(failing, 1) || o.keepGoing {
			if err := try(rate); err != nil {
				return err
			}
		}
	}
	for step := 0; step < o.refine && !math.IsInf(failing, 1) && highest < failing; step++ {
		if err := try(math.Ceil((highest + failing) / 2)); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "highest passing rate: %.0f\n", highest)
	return err
}
