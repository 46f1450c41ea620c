package command

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"tidewater/internal/files/remote"
)

// pathFlags are the flags, of any command, that name a file or a folder.
var pathFlags = []string{"dir", "to", "into", "from", "s3", "card", "output", "receipt", "file", "token-file", "backup-dir", "places", "area", "state"}

// pathArgument matches the usage line of a command whose arguments are files.
var pathArgument = regexp.MustCompile(` (FILE|CARD)\b`)

// checkPaths refuses a command line on which a path cannot be meant as one of this machine.
func checkPaths(cmd *cobra.Command) error {
	for _, name := range pathFlags {
		if f := cmd.Flag(name); f != nil && f.Changed && !takesBucket(cmd, name) && (name != "to" || cmd.Name() != "forward") {
			if err := checkPath(f.Value.String()); err != nil {
				if cmd.Flag("s3") != nil && isBucket(f.Value.String()) {
					err = fmt.Errorf("%w. A bucket needs --s3 FILE, with backup --into or restore --from", err)
				}
				return fmt.Errorf("--%s %w", name, err)
			}
		}
	}
	if pathArgument.MatchString(cmd.Use) {
		for _, arg := range cmd.Flags().Args() {
			if err := checkPath(arg); strings.HasPrefix(arg, "postgres") && err != nil {
				return errors.New("this command reads no database: give the node a [[source]] with postgres and query in its tidewater.toml")
			} else if err != nil && (!remote.IsURL(arg) || !strings.HasSuffix(cmd.Use, "|URL")) {
				return fmt.Errorf("the file %w", err)
			}
		}
	}
	return nil
}

// takesBucket reports whether a flag names a bucket, with the --s3 that it needs.
func takesBucket(cmd *cobra.Command, name string) bool {
	return (name == "into" || name == "from") && isBucket(cmd.Flag(name).Value.String()) && cmd.Flags().Changed("s3")
}

var (
	// remotePath matches a URL, scp's host:/folder, a host whose port could pass for minutes, a Windows share and GDAL's /vsis3/bucket.
	remotePath = regexp.MustCompile(`^([^/]*:/|(\d{1,3}(\.\d{1,3}){3}|[^/]*@\pL[^/]*):|\\\\|/vsi\w+/)`)
	// share matches the server of //server/share, unless that is a folder and the slash is only doubled.
	share = regexp.MustCompile(`^//[^/]+/`)
	// home matches a home folder as a shell would replace it.
	home      = regexp.MustCompile(`^~($|[^/]*/)`)
	timeOfDay = regexp.MustCompile(`\d\d(:\d\d)+(\D|$)`)
)

// checkPath refuses what the system would take for a local path, though its writer meant another place. An unset variable
// gives an empty path, which would mean the current folder. A path that starts with ./ is always taken as it is.
func checkPath(path string) error {
	first, _, _ := strings.Cut(path, "/")
	// As in host:folder. The colons of a time of day, which names many a backup, are no sign of that.
	hasHost := strings.Contains(timeOfDay.ReplaceAllString(first, ""), ":")
	switch {
	case path == "":
		return errors.New("is empty")
	case remotePath.MatchString(path), hasHost && isAbsent(path), share.MatchString(path) && isAbsent(share.FindString(path)):
		return fmt.Errorf("%s is an address, and this command takes only a path on this machine. Mount that place, or copy to or from it "+
			"with another program. For a local path of that name, write ./%[1]s", path)
	case home.MatchString(path) && isAbsent(path):
		return fmt.Errorf("%s begins with a ~ that the shell has not replaced: write the home folder out", path)
	}
	return nil
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return err != nil
}
