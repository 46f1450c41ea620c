// Command tidebench loads a cluster with a generated corpus, measures it under load, and checks its answers.
// It uses only cluster.json and the public API, but for `requests` and `simulate`, which need no cluster.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater/internal/local/corpus"
)

// errBroken means that the cluster was measured, and broke a promise.
var errBroken = errors.New("the cluster broke a promise")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "tidebench:", err)
	if errors.Is(err, errBroken) {
		os.Exit(2)
	}
	os.Exit(1)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tidebench",
		Short:         "Measure a Tidewater cluster and check its answers",
		Long:          "Measure a Tidewater cluster and check its answers.\n\nThe exit code is 2 after a wrong answer, and 1 after any other error.",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRecordCommand(), newNemesisCommand(), newNoteCommand(), newJudgeCommand())
	root.AddCommand(newAbridgeCommand(), newSimulateCommand(), newEmulateCommand())
	root.AddCommand(newLayOutCommand(), newHostsCommand(), newLoadCommand(), newRunCommand(), newReportCommand(), newFreshCommand(), newRequestsCommand(), &cobra.Command{
		Use:   "places",
		Short: "Print the corpus's named bays and seas as GeoJSON",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := cmd.OutOrStdout().Write(corpus.PlacesJSON())
			return err
		},
	})
	return root
}

// common holds the flags of every command that measures a cluster.
type common struct {
	dir string
	output
}

func (c *common) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&c.dir, "dir", "", "the folder with cluster.json")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	c.output.register(cmd)
}

// output is where results go.
type output struct{ json string }

func (c *output) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&c.json, "json", "", "also append each result to this file, as a line of JSON")
}

// print shows a result, and adds it to the JSON file.
func (c *output) print(cmd *cobra.Command, result fmt.Stringer) error {
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), result); err != nil || c.json == "" {
		return err
	}
	file, err := os.OpenFile(c.json, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(result), file.Close())
}
