package objstore

import (
	"context"
	"sync"
)

// maxDirectoryCalls bounds the threads that one hung file system can hold.
const maxDirectoryCalls = 256

var directoryCalls sync.Map // Directory → chan struct{}, a semaphore

// detached waits for a file system's call only while ctx lasts. No such call can be
// interrupted, so it may yet take effect, as a request to a bucket may after its timeout.
func detached[T any](ctx context.Context, d Directory, call func() (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	stored, _ := directoryCalls.LoadOrStore(d, make(chan struct{}, maxDirectoryCalls))
	calls := stored.(chan struct{})
	select {
	case calls <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var value T
	done := make(chan error, 1)
	go func() {
		defer func() { <-calls }()
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
