package node

import (
	"context"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/tuning"
)

// onOneThread runs a test in a process that is tuned or not. want checks how many threads it has borrowed.
func onOneThread(t *testing.T, tuned bool, test func(threads *threads, want func(borrowed int))) {
	name, on, _ := strings.Cut(tuning.Setting, "=")
	t.Setenv(name, map[bool]string{true: on}[tuned])
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		test(new(threads), func(borrowed int) {
			t.Helper()
			synctest.Wait()
			if got, want := runtime.GOMAXPROCS(0), min(1+borrowed, runtime.NumCPU()); got != want {
				t.Errorf("%d threads, want %d", got, want)
			}
		})
	})
}

func TestOnlyALongStepBorrowsAThreadAndItGivesItBack(t *testing.T) {
	onOneThread(t, true, func(threads *threads, want func(int)) {
		ended := threads.lendIfLong()
		time.Sleep(longStep - 1)
		want(0)
		ended()
		time.Sleep(time.Second)
		want(0)

		ended = threads.lendIfLong()
		time.Sleep(longStep)
		want(1)
		ended()
		want(0)
	})
}

func TestALoanThatIsRunningIsNotMadeTwice(t *testing.T) {
	onOneThread(t, true, func(threads *threads, want func(int)) {
		for range 2 {
			threads.lendForLastingAsks()
			threads.lendForLastingAsks()
			want(2)
			time.Sleep(time.Second)
			want(0)
		}
	})
}

func TestALoanLastsWhileItIsWanted(t *testing.T) {
	onOneThread(t, true, func(threads *threads, want func(int)) {
		for range 3 {
			threads.lendForLastingAsks()
			time.Sleep(time.Second - 1)
			want(2)
		}
		time.Sleep(time.Nanosecond)
		want(0)
	})
}

func TestANodeThatIsNotTunedBorrowsNothing(t *testing.T) {
	onOneThread(t, false, func(threads *threads, want func(int)) {
		threads.lendForLastingAsks()
		want(0)
		time.Sleep(time.Second)
	})
}

func TestATunedProcessRestsOnOneThreadUnlessItIsBusyOrPressed(t *testing.T) {
	if runtime.NumCPU() < 2 {
		return
	}
	onOneThread(t, true, func(threads *threads, _ func(int)) {
		runtime.GOMAXPROCS(2)
		var percent atomic.Int64
		var used time.Duration
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go threads.follow(ctx, &cpu.Share{Used: func() time.Duration {
			used += time.Second * time.Duration(percent.Load()) / 100
			return used
		}})
		for _, step := range []struct {
			percent int64
			rests   bool
		}{{5, true}, {60, true}, {80, false}, {40, false}, {5, true}} {
			percent.Store(step.percent)
			if time.Sleep(10 * time.Second); runtime.GOMAXPROCS(0) == 1 != step.rests {
				t.Errorf("%d threads at %d%% of a core", runtime.GOMAXPROCS(0), step.percent)
			}
		}
		for command, length := range map[bool]time.Duration{true: loanTime, false: briefLoan} {
			threads.lendForShelf(command)
			if time.Sleep(length - 1); runtime.GOMAXPROCS(0) == 1 {
				t.Error("it rests though it is pressed")
			}
			if time.Sleep(time.Millisecond); runtime.GOMAXPROCS(0) != 1 {
				t.Errorf("it has not come to rest %v after it was pressed", length)
			}
		}
		percent.Store(300)
		if time.Sleep(10 * time.Second); runtime.GOMAXPROCS(0) != min(5, runtime.NumCPU()) {
			t.Errorf("%d threads for three busy cores", runtime.GOMAXPROCS(0))
		}
	})
}
