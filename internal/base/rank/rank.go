// Package rank sorts lazily, for readers that want the first few of very many.
package rank

import "iter"

// Sorted yields the elements in order, and rearranges s as it goes. The first k
// of n cost about 2n + 2k log n comparisons, where a sort would cost n log n.
func Sorted[T any](s []T, compare func(a, b *T) int) iter.Seq2[int, *T] {
	return func(yield func(int, *T) bool) {
		for i := len(s)/2 - 1; i >= 0; i-- {
			sink(s, i, compare)
		}
		for last := len(s) - 1; last >= 0; last-- {
			s[0], s[last] = s[last], s[0]
			if !yield(len(s)-1-last, &s[last]) {
				return
			}
			sink(s[:last], 0, compare)
		}
	}
}

// sink restores a heap whose element i may be too late in the order for its position.
// With container/heap, BenchmarkFirstThousand takes 45% longer.
func sink[T any](heap []T, i int, compare func(a, b *T) int) {
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && compare(&heap[child+1], &heap[child]) < 0 {
			child++
		}
		if compare(&heap[child], &heap[i]) >= 0 {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}

// Least moves the n least of the items to the front, in no order, and returns them.
func Least[T any](items []T, n int, compare func(a, b T) int) []T {
	if n <= 0 || n >= len(items) {
		return items[:min(max(n, 0), len(items))]
	}
	// The heap has the greatest on top.
	heap, reversed := items[:n], func(a, b *T) int { return compare(*b, *a) }
	for i := n/2 - 1; i >= 0; i-- {
		sink(heap, i, reversed)
	}
	for i := n; i < len(items); i++ {
		if compare(items[i], heap[0]) < 0 {
			heap[0], items[i] = items[i], heap[0]
			sink(heap, 0, reversed)
		}
	}
	return heap
}
