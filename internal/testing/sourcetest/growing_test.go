package sourcetest

import (
	"os/exec"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestHalfARowOfAGrowingLogIsLeftForTheNextImport(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	tests := map[string]func(*archive){}
	for name, flags := range map[string][]string{"plain": nil, "sync": {"--sync"}, "part": {"--append"}, "named": {"--append", "--id", "n"}} {
		tests[name] = func(a *archive) {
			log := "n,date,depth\n" + numbered("#,2024-03-01,1234", 1, 400)
			for !strings.HasSuffix(log[:4096], "01,12") {
				log = strings.Replace(log, "\n1", "\n1111", 1)
			}
			a.loadAs(name, 1, "cut short", log[:4096], flags...)
			a.loadAs(name, 0, " 0 replaced", log, flags...)
			a.holds(name, 399)
		}
	}
	onOneNode(t, tests)
}

func TestAPartsLastRowWaitsForItsLineBreak(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("gauge", 1, "add a line break", "date,depth\n2023,1234\n2024,12", "--append")
	a.holds("gauge", 1)
	a.loadAs("gauge", 0, "1 added", "date,depth\n2023,1234\n2024,1234\n", "--append")
	a.loadAs("gauge", 0, "2 unchanged", "date,depth\n2023,1234\n2024,1234", "--append")
	a.holds("gauge", 2)
}

func TestALogMayGrowThroughAPipe(t *testing.T) {
	t.Parallel()
	a := start(t)
	for _, step := range []struct{ from, to, code, held int }{{0, 3, 0, 3}, {0, 12, 0, 12}, {50, 62, 0, 24}, {0, 20, 0, 32}, {50, 70, 0, 40}, {19, 30, 1, 40}} {
		cmd := exec.Command(clustertest.Binary(t), "import", "--url", a.node.URL, "--token", a.node.Token, "--append", "--source", "gauge", "/dev/stdin")
		cmd.Stdin, cmd.Env = strings.NewReader("date,depth\n"+numbered("2024-03-01,#", step.from, step.to)), append(cmd.Environ(), "XDG_STATE_HOME="+a.dir)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != step.code {
			t.Fatalf("%+v: %s", step, out)
		}
		a.holds("gauge", step.held)
	}
}
