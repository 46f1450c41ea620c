package command

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

// claim takes a node's folder. A process that has just been killed keeps it until
// the kernel has freed its memory, so the command that follows a kill waits a little.
func claim(dir string) (release func(), err error) {
	const patience, poll = 3 * time.Second, 10 * time.Millisecond
	if release, err = claimAtOnce(dir); errors.Is(err, config.ErrClaimed) {
		fmt.Fprintln(os.Stderr, "Waiting for the process in", dir, "to end.")
	}
	for began := time.Now(); errors.Is(err, config.ErrClaimed) && time.Since(began) < patience; {
		time.Sleep(poll)
		release, err = claimAtOnce(dir)
	}
	return release, err
}

// strayHangUps is never read.
var strayHangUps = make(chan os.Signal, 1)

// claimAtOnce is claim with no wait. Whatever holds a folder gets the SIGHUPs that are meant for its node, so none ends it.
func claimAtOnce(dir string) (release func(), err error) {
	signal.Notify(strayHangUps, syscall.SIGHUP)
	if release, err = config.Claim(dir); err != nil {
		signal.Stop(strayHangUps)
		return nil, err
	}
	if err := finishRestore(dir); err != nil {
		release()
		return nil, fmt.Errorf("finish a restore that was cut short: %w", err)
	}
	return release, nil
}

// isRoot is a variable so that an ordinary user can run the test of root.
var isRoot = func() bool { return os.Geteuid() == 0 }

// onlyReading has the commands that leave nothing in their --dir which its owner will have to open.
var onlyReading = []string{"tidewater backup", "tidewater steward list", "tidewater cluster down"}

// refuseRootFor comes before every command. It refuses root in a folder that another user has made or run, who could not
// open the files that root made. It goes by the key and not the folder, since root in a container makes its node on a volume with another owner.
func refuseRootFor(cmd *cobra.Command) error {
	if dir := cmd.Flag("dir"); dir != nil && dir.Changed && !slices.Contains(onlyReading, cmd.CommandPath()) {
		return refuseRootBy(dir.Value.String(), config.LockFile, config.KeyFile, config.MirrorKeyFile, config.ShelfKeyFile, steward.KeyFile)
	}
	return nil
}

// refuseRoot also refuses root in another user's folder in which nothing has run yet.
func refuseRoot(dir string) error { return refuseRootBy(dir, config.LockFile, ".") }

// refuseRootBy takes the node's user to be the owner of the first of these files that exists.
func refuseRootBy(dir string, files ...string) error {
	if uid, known := config.Owner(dir, files...); known && uid != 0 && isRoot() {
		return fmt.Errorf("%s belongs to another user, who could not open what root writes: run this with sudo -u '#%d'", dir, uid)
	}
	return nil
}

// claimToRepair is claim for a command that writes in the folder.
func claimToRepair(dir string) (release func(), err error) {
	if err := refuseRoot(dir); err != nil {
		return nil, err
	}
	return claim(dir)
}

// claimToServe also waits for the ports, which a killed process gives up last.
func claimToServe(dir string) (release func(), err error) {
	data := filepath.Join(dir, config.DataDir)
	_, noData := os.Stat(data)
	if release, err = claim(dir); err != nil {
		return nil, err
	}
	_ = cluster.AwaitFreePorts(dir) // listening reports a port that stays taken
	if noData == nil {
		return release, nil
	}
	_ = vfs.MakeDir(data) // opening the store reports any error
	releaseFolder := release
	releaseData, err := config.ClaimData(dir)
	release = func() { releaseData(); releaseFolder() }
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}
