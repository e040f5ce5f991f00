package archive

import (
	"errors"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/storage/catalog"
)

var afterSetback = backoff.Policy{Min: retryPass, Max: 2 * time.Minute}

// setback is the latest failure of some work. It holds while the edition and the number of flushes are the same.
type setback struct {
	err     error
	at      time.Time
	wait    time.Duration
	edition uint64
	flushes int
}

// paced does some work that builds and sends a large object, unless that has just failed, as it does in a full store.
// It then repeats the error. An erasure never waits so.
func (a *archiver) paced(last *setback, work func() error) (worked bool, err error) {
	if a.erasing {
		return true, work()
	}
	if last.edition != a.log.Edition || last.flushes != a.flushesSeen {
		*last = setback{}
	}
	if time.Since(last.at) < last.wait {
		return false, last.err
	}
	if err = work(); err == nil || errors.Is(err, catalog.ErrOvertaken) {
		*last = setback{}
	} else {
		*last = setback{err, time.Now(), afterSetback.Next(last.wait), a.log.Edition, a.flushesSeen}
	}
	return true, err
}
