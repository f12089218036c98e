package background

import (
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
