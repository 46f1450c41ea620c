package clustertest

import (
	"context"
	"flag"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/sockets"
	"tidewater/internal/testing/virtualnet"
)

// Program is the whole of the tidewater program, but for its signals and its warden. It returns the exit code.
type Program func(ctx context.Context, args []string, stdout *os.File, stderr io.Writer) int

const (
	// virtualVariable is set in a process that runs one test under the virtual clock.
	virtualVariable = "TIDEWATER_TEST_IS_VIRTUAL"
	// realVariable has every test run on real processes.
	realVariable = "TIDEWATER_TEST_REAL"
	// waitingTests is how many tests run at once on few cores, since those of real processes mostly wait.
	waitingTests = 8
	// realPatience ends a virtual test whose clock has stopped, as it does while any goroutine waits for the kernel.
	realPatience = 8 * time.Minute
)

// linked is nil unless this process runs under the virtual clock.
var linked Program

// Main is the TestMain of a package whose tests start clusters. Only with a program can they use RanVirtually.
func Main(m *testing.M, program Program) {
	// The command line is parsed later, so -parallel still counts.
	if err := flag.Set("test.parallel", strconv.Itoa(max(waitingTests, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	// The runtime makes its channels for signals at their first use, which is fatal under a virtual clock.
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	signal.Stop(hangUps)
	if os.Getenv(virtualVariable) == "" {
		m.Run()
		return
	}
	linked = program
	sockets.Use(new(virtualnet.Network))
	http.DefaultTransport.(*http.Transport).DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) {
		return sockets.Dial(ctx, new(net.Dialer), addr)
	}
	// A test that synctest starts may have no subtests and no parallel ones, but the tests that it runs in turn may.
	now := time.Now()
	all := testing.InternalTest{Name: "Virtual", F: func(t *testing.T) {
		synctest.Test(t, func(*testing.T) {
			time.Sleep(time.Until(now)) // the clock begins in 2000, and files are dated by the real one
			os.Exit(m.Run())
		})
	}}
	testing.Main(func(string, string) (bool, error) { return true, nil }, []testing.InternalTest{all}, nil, nil) // nothing else makes a testing.T
}

// RanVirtually takes the place of t.Parallel in a test that needs no signal, no other process and no socket of the kernel.
// The test returns at once if it reports true. It has then run in a process of its own, which holds its nodes and its
// commands too, on real files but a network in memory. There time passes only while all wait, and then at once.
func RanVirtually(t *testing.T) bool {
	t.Helper()
	if linked == nil {
		t.Parallel()
	}
	return RanVirtuallyAlone(t)
}

// RanVirtuallyAlone is RanVirtually for a test that sets its environment, and so cannot be parallel on real processes.
func RanVirtuallyAlone(t *testing.T) bool {
	t.Helper()
	if linked != nil {
		return false
	}
	if testing.Short() {
		t.Skip("runs whole nodes, which takes long under the race detector")
	}
	if os.Getenv(realVariable) != "" {
		return false
	}
	ctx, cancel := context.WithTimeout(t.Context(), realPatience)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	child.Env = append(child.Environ(), virtualVariable+"=1", "GOMAXPROCS=2", "TMPDIR="+t.TempDir())
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGQUIT) } // which prints what each goroutine waits for
	said, err := child.CombinedOutput()
	if err != nil || !strings.Contains(string(said), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("under the virtual clock: %v\n%s", err, said)
	}
	return true
}

// needsProcesses ends a test that does under the virtual clock what it cannot.
func needsProcesses(t testing.TB, what string) {
	t.Helper()
	if linked != nil {
		t.Fatalf("%s needs real processes, so this test cannot use RanVirtually", what)
	}
}
