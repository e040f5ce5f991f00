// Package objtest is an object store in memory, which misbehaves as a test says.
package objtest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// Outcome is what becomes of one request.
type Outcome uint8

// The outcomes.
const (
	Works Outcome = iota
	Fails
	// LosesReply makes a change and then fails. A read is cut short.
	LosesReply
	// Garbles flips a bit of what is read. Any other request works.
	Garbles
	// Lingers fails, and is carried out at the next call of Objects.Land.
	Lingers
)

var errPlanted = errors.New("the store failed")

// Objects are the contents of a store. The zero value is empty.
type Objects struct {
	mu     sync.Mutex
	byName map[string][]byte
	// quota is the most bytes that the objects may have, or 0.
	quota int
	// lingering are the requests that wait for Land.
	lingering []func(Outcome) error
}

// LeaveRoom sets a quota of so many bytes more than the objects have now.
func (o *Objects) LeaveRoom(bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.quota = o.used() + bytes
}

func (o *Objects) used() (bytes int) {
	for _, data := range o.byName {
		bytes += len(data)
	}
	return bytes
}

func (o *Objects) put(name string, data []byte) error {
	if o.quota > 0 && o.used()+len(data) > o.quota {
		return errors.New("the store is full")
	}
	o.byName[name] = slices.Clone(data)
	return nil
}

// Land carries out the requests that linger.
func (o *Objects) Land() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, act := range o.lingering {
		_ = act(Works) // Its client has gone.
	}
	o.lingering = nil
}

// All returns every object by its name.
func (o *Objects) All() map[string][]byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.byName)
}

// Replace puts other objects in the place of all, in one step.
func (o *Objects) Replace(byName map[string][]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.byName = maps.Clone(byName)
}

// Store is one client's way to some Objects. It implements objstore.Store.
type Store struct {
	*Objects
	// Before, if set, decides each request, and may delay it. One that has begun is carried out, even if its client has gone.
	Before func(verb, name string) Outcome
}

func (s Store) do(ctx context.Context, verb, name string, act func(Outcome) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	outcome := Works
	if s.Before != nil {
		outcome = s.Before(verb, name)
	}
	if outcome == Fails {
		return errPlanted
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string][]byte{}
	}
	if outcome == Lingers {
		s.lingering = append(s.lingering, act)
		return errPlanted
	}
	err := act(outcome)
	if outcome == LosesReply {
		return errPlanted
	}
	return err
}

// Create implements objstore.Store.
func (s Store) Create(ctx context.Context, name string, data []byte) error {
	return s.do(ctx, "create", name, func(Outcome) error {
		if _, taken := s.byName[name]; taken {
			return objstore.ErrExists
		}
		return s.put(name, data)
	})
}

// CreateFenced implements objstore.Store. Its requests are "begin" and "create".
func (s Store) CreateFenced(ctx context.Context, name string, data []byte, proceed func() error) error {
	err := s.do(ctx, "begin", name, func(Outcome) error {
		if _, taken := s.byName[name]; !taken {
			s.byName[name] = []byte{}
		}
		return nil
	})
	if err == nil {
		err = proceed()
	}
	if err != nil {
		return err
	}
	return s.do(ctx, "create", name, func(Outcome) error {
		if held, ok := s.byName[name]; !ok {
			return objstore.ErrFenced
		} else if len(held) > 0 {
			return objstore.ErrExists
		}
		return s.put(name, data)
	})
}

// Read implements objstore.Store.
func (s Store) Read(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	err = s.do(ctx, "read", name, func(outcome Outcome) error {
		whole, ok := s.byName[name]
		if length == objstore.Whole {
			length = int64(len(whole)) - offset
		}
		if !ok {
			return objstore.ErrAbsent
		} else if offset+length > int64(len(whole)) {
			return objstore.ErrShort
		}
		data = slices.Clone(whole[offset:][:length])
		if outcome == Garbles && length > 0 {
			data[length/2] ^= 4
		}
		return nil
	})
	return data, err
}

// List implements objstore.Store.
func (s Store) List(ctx context.Context, folder, after string) (names []string, err error) {
	err = s.do(ctx, "list", folder, func(Outcome) error {
		for name := range s.byName {
			if last, ok := strings.CutPrefix(name, folder+"/"); ok && last > after {
				names = append(names, last)
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// Remove implements objstore.Store.
func (s Store) Remove(ctx context.Context, name string) error {
	return s.do(ctx, "remove", name, func(Outcome) error {
		delete(s.byName, name)
		return nil
	})
}
