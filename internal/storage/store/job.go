package store

import (
	"errors"
	"time"
)

const retryAfter = time.Second

// job is one kind of background work. It has a goroutine only while it has
// work to do. Its fields are under the store's mu.
type job struct {
	name  string
	slots chan struct{} // limits such work in the whole process
	step  func() (worked bool, err error)

	paused  bool // until the store is open
	running bool
	wanted  bool  // there may be work that the goroutine has not seen
	err     error // from the last step
}

// start makes sure that j runs. The caller holds mu.
func (s *Store) start(j *job) {
	j.wanted = true
	if !j.running && !j.paused && !s.closing && !s.shared.manual {
		j.running = true
		s.jobs.Go(func() { s.run(j) })
	}
}

func (s *Store) run(j *job) {
	for {
		select {
		case j.slots <- struct{}{}:
		case <-s.done:
			return
		}
		s.mu.Lock()
		j.wanted = false
		s.mu.Unlock()
		worked, err := j.step()
		<-j.slots
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrClosed) {
			worked, err = false, nil // Discard starts the work again
		}

		s.mu.Lock()
		failedBefore := j.err != nil
		j.err = err
		j.running = !s.closing && (worked || err != nil || j.wanted)
		again := j.running
		s.mu.Unlock()
		if !again {
			return
		}
		if err != nil {
			s.shared.metrics.diskErrors.Inc()
			if !failedBefore {
				s.log.Error("background work failed, and will be retried", "work", j.name, "error", err)
			}
			select {
			case <-time.After(retryAfter):
			case <-s.done:
				return
			}
		}
	}
}

// Step does one piece of background work, and reports whether there was any.
// It is how Manual stores seal, merge, expire, erase and retry.
func (s *Store) Step() (worked bool, err error) {
	worked, err = s.sealStep()
	if worked || err != nil {
		return worked, err
	}
	worked, err = s.mergeStep()
	if worked || err != nil {
		return worked, err
	}
	return s.eraseStep()
}
