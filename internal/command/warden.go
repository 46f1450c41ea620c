package command

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater/internal/node/port/delivery"
	"tidewater/internal/node/port/warden"
)

const wardenCommand = "warden"

func useWarden() {
	if warden.Works {
		delivery.Warden = &warden.Warden{Args: []string{"tidewater-warden", wardenCommand}, Failed: func(err error) {
			slog.Error("the warden has failed, so a pause of this node could let a deleted record through", "error", err)
		}}
	}
}

func newWardenCommand() *cobra.Command {
	return &cobra.Command{
		Use: wardenCommand, Short: "Reset a paused node's overdue connections", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM) // it ends when its node has
			return warden.Serve(os.Stdin)
		},
	}
}
