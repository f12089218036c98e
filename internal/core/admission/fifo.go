package admission

import "slices"

// fifo is a queue that keeps its array.
type fifo[T any] struct {
	// items[head:] are its elements.
	items []T
	head  int
}

func (f *fifo[T]) isEmpty() bool { return f.head == len(f.items) }
func (f *fifo[T]) list() []T     { return f.items[f.head:] }
func (f *fifo[T]) peek() *T      { return &f.items[f.head] }
func (f *fifo[T]) push(item T)   { f.items = append(f.items, item) }

func (f *fifo[T]) pop() T {
	item := f.items[f.head]
	f.head++
	if 4*f.head > 3*len(f.items) {
		f.items, f.head = slices.Delete(f.items, 0, f.head), 0
	}
	return item
}

// selectQueue returns preferred unless it is empty.
func selectQueue[T any](preferred, other *fifo[T]) *fifo[T] {
	if preferred.isEmpty() {
		return other
	}
	return preferred
}
