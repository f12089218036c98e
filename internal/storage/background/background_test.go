package background

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTaskSpreadsItsStepsAndMakesUpForDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		err := NewBudget(1).RunTask(t.Context(), func() float64 { return 100 }, func(task *Task) error {
			for step := 1; step <= 100; step++ {
				if step == 60 {
					time.Sleep(300 * time.Millisecond)
				}
				if err := task.FinishStep(1); err != nil {
					return err
				}
				if expected := time.Duration(step) * 10 * time.Millisecond; step%50 == 0 && time.Since(start) != expected {
					t.Errorf("step %d ended after %v, expected %v", step, time.Since(start), expected)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestBlockedTaskLendsItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, hasRun := NewBudget(1), make(chan struct{}, 1)
		_ = budget.RunTask(t.Context(), nil, func(task *Task) error {
			go func() { _ = budget.RunTask(t.Context(), nil, func(*Task) error { hasRun <- struct{}{}; return nil }) }()
			synctest.Wait()
			if len(hasRun) > 0 {
				t.Error("two tasks ran in one slot")
			}
			return task.RunBlocking(func() error { <-hasRun; return nil })
		})
	})
}

func TestDeferrableTransfersTakeTurnsAndLeaveSlowDisk(t *testing.T) {
	for _, test := range []struct {
		isDeferrable           bool
		transferTime, expected time.Duration
	}{{false, 10 * time.Millisecond, 10 * time.Millisecond}, {true, time.Millisecond, 3 * time.Millisecond}, {true, 10 * time.Millisecond, 102 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			budget, start := NewBudget(1), time.Now()
			run := budget.RunTask
			if test.isDeferrable {
				run = budget.RunDeferrableTask
			}
			var tasks sync.WaitGroup
			for range 3 {
				tasks.Go(func() {
					_ = run(t.Context(), nil, func(task *Task) error {
						return task.RunTransfer(func() error { time.Sleep(test.transferTime); return nil })
					})
				})
			}
			if tasks.Wait(); time.Since(start) != test.expected {
				t.Errorf("%+v: three transfers took %v", test, time.Since(start))
			}
		})
	}
}
