package protocol

import "heathmoor.example/checkoutdb/internal/base/freelist"

// FreeList recycles the per-request values of one thread.
type FreeList[T any] = freelist.List[T]
