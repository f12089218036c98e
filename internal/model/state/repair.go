package state

// RepairReporter is a Store whose data can be damaged.
type RepairReporter interface {
	// IsRepairFailing reports whether damage has outlasted several attempts to repair it. Any goroutine may call it.
	IsRepairFailing() bool
}
