package objstore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// ErrOverwrites refuses a store in which two writers could each believe that they had made an object.
var ErrOverwrites = errors.New("the store lets an object be overwritten in spite of If-None-Match")

// CheckExclusive returns ErrOverwrites unless a store refuses to create an object twice.
func CheckExclusive(ctx context.Context, s Store) error { return checkExclusive(ctx, s.Create) }

func checkExclusive(ctx context.Context, create func(ctx context.Context, name string, data []byte) error) error {
	for range 2 {
		if err := create(ctx, "probe", []byte("Shardlight's archive\n")); errors.Is(err, ErrExists) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return ErrOverwrites
}

// finding is when a trial last showed something of a store. It holds only briefly, since
// a bucket's settings can change, and so can the server or the proxy that is behind its address.
type finding struct{ at atomic.Pointer[time.Time] }

const findingLasts = time.Minute

func (f *finding) note() { f.at.Store(new(time.Now())) }

func (f *finding) forget() { f.at.Store(nil) }

func (f *finding) isRecent() bool {
	at := f.at.Load()
	return at != nil && time.Since(*at) < findingLasts
}
