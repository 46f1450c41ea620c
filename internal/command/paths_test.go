package command

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestOnlyAPathOfThisMachineIsTaken(t *testing.T) {
	t.Chdir(t.TempDir())
	check(t, os.MkdirAll("s3:/bucket/harbor", 0o700))
	check(t, os.Mkdir("survey:north", 0o700))
	for _, path := range []string{
		"s3://bucket/harbor", "gs://b", "https://example.org/a.csv", "file:///backups", "s3:bucket/harbor", "nas:backups", "me@nas:/backups",
		"10.0.0.12:9000/bucket", "nas:2027-01-05T10:00", `\\nas\backups`, `C:\backups`, "/vsis3/bucket/a.csv", "~/backups", "",
		"10.0.0.12:22/backups", "me@nas01:22/backups", "//no-such-nas/backups", "~ann/backups",
	} {
		if checkPath(path) == nil {
			t.Errorf("%q was taken", path)
		}
	}
	for _, path := range []string{
		"harbor", "/backups/a:b", "./s3://bucket", "harbor-2027-01-05T10:00:00+01:00", "10:30/a.csv", "survey:north", "-", "~a.csv",
		"2027.01.05.10:30", "harbor@10:30", "/" + t.TempDir() + "/new", "//a.csv",
	} {
		if err := checkPath(path); err != nil {
			t.Error(err)
		}
	}
}

func TestACommandRefusesAnAddressForAPath(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		"backup --dir d --to A", "restore --dir d --from A", "export -o A", "import --dry-run A", "node init --dir A --archive a --addr h:1",
		"cluster init --dir A --nodes 1", "steward init --dir A", "steward admit --dir d A", "search --area A",
	} {
		wantFailure(t, exitUsage, "is an address", strings.Fields(strings.Replace(line, " A", " s3://bucket/harbor", 1))...)
	}
	wantFailure(t, exitUsage, "no ? or #", "search", "--url", "http://localhost/search?q=kelp")
}

func TestEveryFlagThatTakesAPathIsChecked(t *testing.T) {
	takesPath := regexp.MustCompile("`(file|folder|path)`|folder.* \\(required\\)")
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if takesPath.MatchString(f.Usage) && !slices.Contains(pathFlags, f.Name) {
				t.Errorf("%s --%s is not in pathFlags", cmd.CommandPath(), f.Name)
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newRootCommand())
}
