package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// A segment that the store has lost or damaged may no longer say which batches it had. So it is taken out of the catalog as a loss.
// Every replica then goes through its log from the start, and uploads whatever the store lacks, in the usual way.
//
// A cold segment may have the only copy of its lines. So it stays, to keep searches partial and in case it is put back, and is only marked as damaged.
// It is taken out once an operator has accepted its loss.

// downloadsToCondemn is how many downloads in a row must show damage, since one may have been garbled on its way.
const downloadsToCondemn = 4

// suspect has repair look at a segment, if reading it gave an error. It returns that error.
func (a *archiver) suspect(s *catalog.Segment, err error) error {
	if _, noted := a.suspects[s.Name]; err != nil && !noted {
		a.suspects[s.Name] = nil
	}
	return err
}

// suspectDamaged takes up what other replicas have found.
func (a *archiver) suspectDamaged() {
	for _, s := range a.log.Segments {
		if s.Damaged && !a.putBack[s.Name] && !a.hasExpired(s) {
			_ = a.suspect(s, objstore.ErrDamaged) // It is for repair to report.
		}
	}
}

// searchFailed is suspect, for a search's goroutine.
func (a *archiver) searchFailed(s *catalog.Segment, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unreadable[s] = err
	if a.status.Err == nil { // Otherwise a pass comes soon.
		a.rouse()
	}
}

// repair takes the suspects that prove damaged out of the catalog.
func (a *archiver) repair(ctx context.Context) (worked bool, err error) {
	a.mu.Lock()
	for s, err := range a.unreadable {
		_ = a.suspect(s, err) // The search has reported it.
	}
	clear(a.unreadable)
	a.mu.Unlock()
	a.suspectDamaged()
	if len(a.suspects) == 0 || a.place() < 0 {
		return false, nil
	}
	recovering, givesUp := a.replica.Recovery().Before != 0, a.host.Assignment().Entry(a.shard).GivesUpSegments()
	mayBeBack := givesUp || time.Since(a.examinedAt) > calmPass
	left, lost := map[string]error{}, map[string]error{}
	var damaged []string
	for _, s := range a.log.Segments {
		damage, suspected := a.suspects[s.Name]
		if !suspected || a.hasExpired(s) {
			continue
		}
		if recovering && !s.Cold { // It may be about to become so.
			left[s.Name] = damage
			continue
		}
		if s.Cold && mayBeBack {
			damage = nil
		}
		damage, failure := a.examine(ctx, s, damage)
		if damage != nil && s.Cold && !givesUp {
			failure = fmt.Errorf("%w, and its lines have left the nodes", damage)
			if !s.Damaged {
				damaged = append(damaged, s.Name)
			}
		}
		if damage != nil || failure != nil {
			left[s.Name] = damage
		} else if s.Damaged {
			a.putBack[s.Name] = true
		}
		if damage != nil && failure == nil {
			lost[s.Name] = damage
		}
		err = cmp.Or(err, failure)
	}
	a.suspects = left
	if mayBeBack {
		a.examinedAt = time.Now()
	}
	if damaged != nil {
		return true, a.commit(ctx, catalog.Change{Damaged: damaged, Lost: true})
	}
	if len(lost) == 0 {
		return false, err
	}
	names := slices.Sorted(maps.Keys(lost))
	if err := a.commit(ctx, catalog.Change{Remove: names, Lost: true}); err != nil {
		return false, err
	}
	a.logger.Warn("the archive has lost segments, so the lines that the nodes still have will be uploaded again", "shard", a.shard, "segments", len(names), "error", lost[names[0]])
	return true, err
}

// examine returns a segment's damage, if it has any, which may be known already. After an error the segment must stay.
func (a *archiver) examine(ctx context.Context, s *catalog.Segment, known error) (damage, err error) {
	damage = known
	for i := 0; known == nil && i < downloadsToCondemn; i++ {
		_, damage = a.log.Load(ctx, s)
		if !catalog.IsDamage(damage) {
			return nil, damage
		}
	}
	if s.Cold {
		return damage, nil
	}
	snap, err := a.store.Snapshot()
	if err != nil {
		return damage, err
	}
	defer snap.Release()
	delete(a.indexes, s.Name)
	_, _, err = a.bothCopies(ctx, s, snap, func(*line.Batch) bool { return false })
	switch {
	case errors.Is(err, errNoOwnCopy):
		return damage, fmt.Errorf("%w, and %w. To give those up, remove that object", damage, err)
	case catalog.IsDamage(err):
		return damage, nil
	}
	return damage, err
}
