package devcluster

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// coreReservation divides the allowed cores between the nodes and this process. A nil one changes nothing.
type coreReservation struct{ allowed, reserved unix.CPUSet }

// reserveCores takes the last count of the allowed cores.
func reserveCores(count int) (*coreReservation, error) {
	r := new(coreReservation)
	if err := unix.SchedGetaffinity(0, &r.allowed); err != nil {
		return nil, err
	}
	var remaining unix.CPUSet
	r.reserved = r.allowed
	for core := 0; r.reserved.Count() > count; core++ {
		if r.reserved.IsSet(core) {
			r.reserved.Clear(core)
			remaining.Set(core)
		}
	}
	if remaining.Count() == 0 {
		return r, nil
	}
	return r, setProcessAffinity(&remaining)
}

// restrictThread moves the calling thread to the nodes' cores.
func (r *coreReservation) restrictThread() error {
	if r == nil {
		return nil
	}
	return unix.SchedSetaffinity(0, &r.reserved)
}

func (r *coreReservation) release() error {
	if r == nil {
		return nil
	}
	return setProcessAffinity(&r.allowed)
}

// setProcessAffinity changes every existing thread. Later threads inherit the affinity of their creator.
func setProcessAffinity(cores *unix.CPUSet) error {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, err := strconv.Atoi(thread.Name())
		if err == nil {
			err = unix.SchedSetaffinity(id, cores)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}
