package participant

import "heathmoor.example/checkoutdb/internal/cpucache"

// maxFreeCount bounds the objects that are kept for reuse after a backlog.
const maxFreeCount = 32768

// freeList keeps zeroed objects for reuse.
type freeList[T any] []*T

func (l *freeList[T]) take() *T {
	if len(*l) == 0 {
		return new(T)
	}
	object := (*l)[len(*l)-1]
	*l = (*l)[:len(*l)-1]
	return object
}

// prefetch loads the objects that the next count calls of take return.
func (l *freeList[T]) prefetch(count int) {
	for _, object := range (*l)[max(len(*l)-count, 0):] {
		cpucache.PrefetchValue(object)
	}
}

func (l *freeList[T]) add(object *T) {
	if len(*l) < maxFreeCount {
		*l = append(*l, object)
	}
}
