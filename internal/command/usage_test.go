package command

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tidewater/internal/node/steward"
	"tidewater/internal/testing/clustertest"
)

func TestAWrongValueOfAFlagIsWrongUsage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	for line, cause := range map[string]string{
		"search --limit 0": "--limit", "search --since x": "--since", "search --sort x": "--sort", "search --sort=-title": "sortby", "search --within": "--within",
		"search --where mag>": "--where", "count --bbox 1,2": "bbox", "count --top -1": "--top", "explain a0000 --bbox 1,2": "bbox",
		"export --format x": "--format", "export --sort x": "--sort", "search --sort distance": "--near", "search --near 1,2 --radius x": "--radius", "search --places p.json": "--places needs",
	} {
		wantFailure(t, exitUsage, cause, append(strings.Fields(line), "--url", c.Nodes[0].URL)...)
	}
}

func TestAWrongValueIsWrongUsageInAnOperatorsCommandToo(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for line, cause := range map[string]string{
		"node init --dir D --archive a --addr x": "HOST:PORT", "node init --dir D --archive a/b --addr h:1": "archive name",
		"node init --dir D --archive a --addr h:1 --pledge x": "pledge", "node card --dir D --addr x": "HOST:PORT",
		"mirror init --dir D --card D --addr x": "HOST:PORT", "mirror card --dir D --addr x": "HOST:PORT",
		"steward set-stewards --dir D x": "public key", "steward move --dir D a x": "HOST:PORT", "steward submit --dir D --url x": "http://x",
		"cluster init --dir D --nodes 0": "at least one", "cluster up --dir D --base-port 99999": "port", "demo --nodes 0": "--nodes",
		"status --url ftp://x": "http://x", "import --dry-run --timezone x D": "--timezone", "import --dry-run --encoding x D": "--encoding",
		"backup --dir D --to=": "--to is empty", "restore --dir D --from=": "--from is empty", "accept-loss --dir=": "--dir is empty",
		"purge --dir=": "--dir is empty", "vouch --dir=": "--dir is empty", "serve --dir=": "--dir is empty",
		"watch --exec=": "--exec is empty",
	} {
		words := strings.Fields(line)
		for i, word := range words {
			if word == "D" {
				words[i] = dir
			}
		}
		wantFailure(t, exitUsage, cause, words...)
	}
}

func TestALostCardIsWrittenAgain(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "node")
	path := filepath.Join(dir, steward.CardFile)
	clustertest.MustRun(t, "node", "init", "--dir", dir, "--archive", "harbor", "--addr", "harbor.invalid:1")
	want, err := steward.ReadCard(path)
	check(t, errors.Join(err, os.Remove(path)))
	clustertest.MustRun(t, "node", "card", "--dir", dir, "--addr", want.Addr)
	want.Unused = false
	if got, err := steward.ReadCard(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	clustertest.MustRun(t, "mirror", "init", "--dir", dir+"-mirror", "--card", path, "--addr", "spare.invalid:1")
}
