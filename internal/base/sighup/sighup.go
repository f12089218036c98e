// Package sighup ignores SIGHUP from the start of package initialization, so that a reload request cannot end a node
// that is still starting.
//
// It imports only syscall, which makes Go initialize it before os and everything that depends on os. With os/signal it
// would run about 12 ms later.
package sighup

import (
	"syscall"
	"unsafe"
)

// signalAction is the kernel's struct sigaction.
type signalAction struct {
	handler, flags, restorer uintptr
	mask                     uint64
}

const ignoreHandler = 1 // SIG_IGN

var runtimeAction = swapAction(signalAction{handler: ignoreHandler})

// RestoreDefault makes SIGHUP end the process again. A program must call it, or signal.Ignore, before signal.Notify,
// because the runtime assumes that its own handler is still installed.
func RestoreDefault() { swapAction(runtimeAction) }

func swapAction(action signalAction) (previous signalAction) {
	_, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(syscall.SIGHUP),
		uintptr(unsafe.Pointer(&action)), uintptr(unsafe.Pointer(&previous)), unsafe.Sizeof(action.mask), 0, 0)
	if errno != 0 {
		panic(errno)
	}
	return previous
}
