package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/testbed"
)

type freshOptions struct {
	common
	plan driver.FreshPlan
}

func newFreshCommand() *cobra.Command {
	var o freshOptions
	cmd := &cobra.Command{
		Use:     "fresh --dir D",
		Short:   "Time how soon planners find a newly written word",
		Example: "  tidebench fresh --dir net --busy 15s",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	o.register(cmd)
	flags := cmd.Flags()
	flags.IntVar(&o.plan.Words, "words", 30, "new words, each written to another live archive")
	flags.IntVar(&o.plan.Planners, "planners", 20, "random nodes that are asked for each word")
	flags.DurationVar(&o.plan.Poll, "poll", 200*time.Millisecond, "between one planner's searches")
	flags.DurationVar(&o.plan.Gap, "gap", 500*time.Millisecond, "between words")
	flags.DurationVar(&o.plan.Busy, "busy", 0, "write ten new words a second to each archive, from this long before its word")
	flags.BoolVar(&o.plan.After, "after", false, "search with the write's token")
	flags.BoolVar(&o.plan.First, "first", false, "search for the latest records, where the word's record comes first, in place of the word")
	flags.StringSliceVar(&o.plan.Among, "among", nil, "write only to these archives, such as those that a run beside this one avoids")
	flags.Uint64Var(&o.plan.Seed, "seed", uint64(time.Now().Unix()), "of the choice of archives and planners")
	return cmd
}

func (o *freshOptions) run(cmd *cobra.Command) (err error) {
	if min(o.plan.Words, o.plan.Planners) < 1 {
		return errors.New("--words and --planners must be at least 1")
	}
	cluster, err := testbed.Open(o.dir)
	if err != nil {
		return err
	}
	d, err := driver.Open(cluster, "", nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	result, err := d.Fresh(cmd.Context(), o.plan)
	if err != nil {
		return err
	}
	if err := o.print(cmd, result); err != nil || result.Never == 0 {
		return err
	}
	return fmt.Errorf("%w: %d times a planner did not find a word", errBroken, result.Never)
}
