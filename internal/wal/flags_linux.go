package wal

import "syscall"

const writeThroughFlags = syscall.O_DIRECT | syscall.O_DSYNC
