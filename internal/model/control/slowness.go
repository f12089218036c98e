package control

import "fmt"

// Slowness is the part of Faults that emulates a slow machine. A zero field has no effect.
type Slowness struct {
	// DelayMilliseconds and LossPercent apply to the messages that the node sends to its peers.
	DelayMilliseconds float64 `json:"delay_ms"`
	LossPercent       float64 `json:"loss_percent"`
	// MegabitsPerSecond limits those messages, and separately the ones that it receives.
	MegabitsPerSecond float64 `json:"mbit_per_second"`
	// DiskIOPS limits the log, whose synced writes take two operations each.
	DiskIOPS float64 `json:"disk_iops"`
}

// Validate returns an error that names the first field outside its range.
func (s Slowness) Validate() error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"delay_ms", s.DelayMilliseconds, 0.001, 10_000},
		{"loss_percent", s.LossPercent, 0.001, 90},
		{"mbit_per_second", s.MegabitsPerSecond, 1, 100_000},
		{"disk_iops", s.DiskIOPS, 1, 1_000_000},
	} {
		isInRange := field.value >= field.minimum && field.value <= field.maximum
		if field.value != 0 && !isInRange {
			return fmt.Errorf("%s is %.10g; expected 0, or %.10g to %.10g", field.name, field.value, field.minimum, field.maximum)
		}
	}
	return nil
}
