package node

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/node/core"
)

func TestATaskStepsWhenItIsDueOrWoken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*core.Idle)
		defer cancel()
		began, woken := time.Now(), make(chan struct{}, 1)
		time.AfterFunc(3*time.Second, func() { notify(woken) })
		time.AfterFunc(2*core.Idle, func() { notify(woken) })
		waits := []time.Duration{0, -time.Second, time.Second, time.Minute, 2 * time.Minute, core.Idle, core.Idle}
		var at []time.Duration
		runTask(ctx, woken, func() time.Duration {
			at = append(at, time.Since(began))
			return waits[min(len(at), len(waits))-1]
		})
		if want := []time.Duration{0, 0, 0, time.Second, 3 * time.Second, 123 * time.Second, 2 * core.Idle}; !slices.Equal(at, want) {
			t.Errorf("stepped at %v, want %v", at, want)
		}
	})
}

func TestAWakeDuringAStepCausesOneMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		all := newTasks(nil)
		var steps [core.Tasks]int
		all.run(ctx, func(task core.Task) time.Duration {
			if steps[task]++; task == core.Witnessing && steps[task] == 1 {
				all.wake(task)
				all.wake(task)
			}
			return core.Idle
		})
		for task, n := range steps {
			if want := map[bool]int{true: 2, false: 1}[core.Task(task) == core.Witnessing]; n != want {
				t.Errorf("task %d took %d steps, want %d", task, n, want)
			}
		}
	})
}

func TestATaskRunsOnAllItsGoroutinesAndRunWaitsForThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		all := newTasks(map[core.Task]int{core.Answering: 3})
		var begun, ended atomic.Int32
		all.run(ctx, func(task core.Task) time.Duration {
			if task != core.Answering {
				return core.Idle
			}
			begun.Add(1)
			time.Sleep(time.Minute)
			ended.Add(1)
			return 0
		})
		if begun.Load() != 3 || ended.Load() != 3 {
			t.Errorf("%d steps began, and %d had ended", begun.Load(), ended.Load())
		}
	})
}
