package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

const (
	format = 1
	// snapshotEvery commits, the whole state is stored. Commits are never removed, since a paused replica could then create one again.
	snapshotEvery = 256
)

var (
	// ErrOvertaken means that another replica changed the catalog first. The Log has read that change.
	ErrOvertaken = errors.New("another replica has changed the catalog")
	// ErrTaken means that the archive is no longer this cluster's.
	ErrTaken = errors.New("another cluster has taken over the archive")
	// ErrMissing is in the error of CheckCommits for a commit that the store has lost.
	ErrMissing = errors.New("missing")
)

// record is a commit, or with State a snapshot.
type record struct {
	Format int    `json:"format"`
	Owner  uint64 `json:"owner"`
	// Nonce tells a commit's maker that it is its own, after a lost reply.
	Nonce string `json:"nonce,omitempty"`
	// Parent is the Nonce of the commit before. Earlier releases leave it out.
	Parent string `json:"parent,omitempty"`
	Change Change `json:"change,omitzero"`
	State  *State `json:"state,omitempty"`
	// Vouched is the Log's, in a snapshot.
	Vouched []line.Commit `json:"vouched,omitempty"`
}

func (r *record) hasNull() bool {
	return slices.Contains(r.Change.Add, nil) || slices.Contains(r.Change.AddIndexes, nil) ||
		r.State != nil && (slices.Contains(r.State.Segments, nil) || slices.Contains(r.State.Indexes, nil))
}

// Log follows and extends one shard's catalog. It is for one goroutine.
type Log struct {
	// State is the latest version that has been read.
	*State
	Files
	// Vouched are commits that are known to be in the State's history. Snapshots keep them, so that nobody need read those again.
	Vouched []line.Commit
	owner   uint64
}

// NewLog returns a Log at version 0. owner is that of the caller's cluster.
func NewLog(store objstore.Store, shard line.ShardID, owner uint64) *Log {
	return &Log{State: new(State), Files: Files{store, fmt.Sprint("shards/", shard)}, owner: owner}
}

func (l *Log) commits() string   { return l.folder + "/commits" }
func (l *Log) snapshots() string { return l.folder + "/snapshots" }

func (l *Log) read(ctx context.Context, folder string, number uint64) (r record, err error) {
	err = objstore.ReadRecord(ctx, l.store, folder, number, &r)
	if err == nil && r.Format != format {
		err = fmt.Errorf("%s has format %d, and this release reads %d", objstore.RecordName(folder, number), r.Format, format)
	}
	if err == nil && r.hasNull() {
		err = fmt.Errorf("%s is %w: a segment or an index is null", objstore.RecordName(folder, number), objstore.ErrDamaged)
	}
	return r, err
}

// Follow reads every commit that was made before the call, and finds the last of them in the store.
func (l *Log) Follow(ctx context.Context) error {
	if l.Version == 0 {
		if err := l.readSnapshot(ctx); err != nil {
			return err
		}
	}
	// Most calls find a commit or two. One that finds more is probably far behind.
	const oneByOne, atOnce = 4, 32
	var err error
	began, nonce := l.Version, l.Nonce
	for count := 1; err == nil && l.Owner <= l.owner; {
		if l.Version-began >= oneByOne {
			count = atOnce
		}
		err = l.readNext(ctx, count)
	}
	switch {
	case l.Owner > l.owner:
		return ErrTaken
	case !errors.Is(err, objstore.ErrAbsent):
		return err
	case l.Nonce == nonce:
		return l.Confirm(ctx)
	}
	return nil
}

// CheckCommits fails if the store has lost a commit since the last snapshot. Follow would take that gap for the end.
// It takes two requests, and needs no earlier Follow.
func (l *Log) CheckCommits(ctx context.Context) error {
	snapshot, err := l.lastSnapshot(ctx)
	if err != nil {
		return err
	}
	first := max(1, snapshot)
	numbers, err := objstore.RecordNumbers(ctx, l.store, l.commits(), first-1)
	if err != nil {
		return err
	}
	last := max(l.Version, snapshot)
	if len(numbers) > 0 {
		last = max(last, numbers[len(numbers)-1])
	}
	for number := first; number <= last; number++ {
		if _, listed := slices.BinarySearch(numbers, number); listed {
			continue
		}
		if _, err := l.read(ctx, l.commits(), number); errors.Is(err, objstore.ErrAbsent) { // A listing may pass over one that is being made.
			return fmt.Errorf("%s is %w", objstore.RecordName(l.commits(), number), ErrMissing)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// lastSnapshot returns 0 if there is none.
func (l *Log) lastSnapshot(ctx context.Context) (uint64, error) {
	numbers, err := objstore.RecordNumbers(ctx, l.store, l.snapshots(), 0)
	if len(numbers) == 0 {
		return 0, err
	}
	return numbers[len(numbers)-1], err
}

// readSnapshot passes over one that stays damaged, or is of another history. All the commits then serve in its place, which can take minutes.
func (l *Log) readSnapshot(ctx context.Context) error {
	const tries = 3
	for range tries {
		number, err := l.lastSnapshot(ctx)
		if err != nil || number == 0 {
			return err
		}
		r, err := l.read(ctx, l.snapshots(), number)
		var commit record
		if err == nil {
			commit, err = l.read(ctx, l.commits(), number)
		}
		if err == nil && r.State != nil && cmp.Or(r.State.Nonce, commit.Nonce) == commit.Nonce {
			l.State, l.Vouched, r.State.Nonce = r.State, r.Vouched, commit.Nonce
			l.linkIndexes()
		}
		if !errors.Is(err, objstore.ErrDamaged) && !errors.Is(err, objstore.ErrAbsent) {
			return err
		}
	}
	return nil
}

// readNext asks for so many commits at once, and applies those before the first that fails.
func (l *Log) readNext(ctx context.Context, count int) error {
	records, errs := make([]record, count), make([]error, count)
	var reads sync.WaitGroup
	for i := range records {
		reads.Go(func() { records[i], errs[i] = l.read(ctx, l.commits(), l.Version+1+uint64(i)) })
	}
	reads.Wait()
	if errs[0] == nil {
		errs[0] = objstore.Settle(ctx, l.store, l.commits())
	}
	for i, r := range records {
		if errs[i] != nil {
			return errs[i]
		}
		if r.Parent != l.Nonce && (i == 0 || r.Parent != "") { // Without a Parent, those that were read together are taken to belong together.
			if err := l.Confirm(ctx); err != nil {
				return err
			} else if r.Parent != "" {
				return fmt.Errorf("%s is of another history than the commit before it. Remove the shard's commits and snapshots from that number on", objstore.RecordName(l.commits(), l.Version+1))
			}
		}
		l.State = l.after(r)
	}
	return nil
}

// Commit makes a change that was worked out from the present edition. A removal needs the present version, since its segments may become cold.
// After another error than ErrOvertaken or ErrTaken, it may have been made.
func (l *Log) Commit(ctx context.Context, change Change) error {
	r := record{Format: format, Owner: l.owner, Nonce: rand.Text(), Change: change}
	for edition, version := l.Edition, l.Version; l.Nonce != r.Nonce; {
		if l.Owner > l.owner {
			return ErrTaken
		} else if l.Edition != edition && change.Vote == nil || l.Version != version && change.Remove != nil {
			return ErrOvertaken
		}
		if err := l.Confirm(ctx); err != nil {
			return err
		}
		r.Parent = l.Nonce
		err := objstore.CreateRecord(ctx, l.store, l.commits(), l.Version+1, r)
		if err == nil {
			l.State = l.after(r)
		} else if errors.Is(err, objstore.ErrExists) {
			err = l.readNext(ctx, 1)
		}
		if err != nil {
			return err
		}
	}
	if l.Version%snapshotEvery == 0 {
		l.storeSnapshot(ctx)
	}
	return nil
}

// BeginRecovery makes sure that no earlier owner can commit again, and that the Gap is that of a recovery at some time.
func (l *Log) BeginRecovery(ctx context.Context, at int64) error {
	if l.Owner == l.owner && l.Gap.Until >= at {
		return nil
	}
	return l.Commit(ctx, Change{Recovered: at})
}

// Inherited reports whether a segment's batches were first uploaded by an earlier owner.
func (l *Log) Inherited(s *Segment) bool { return s.Owner < l.owner }

// storeSnapshot may fail, which only makes a start slower until the next.
func (l *Log) storeSnapshot(ctx context.Context) {
	if objstore.CreateRecord(ctx, l.store, l.snapshots(), l.Version, record{Format: format, State: l.State, Vouched: l.Vouched}) != nil {
		return
	}
	numbers, _ := objstore.RecordNumbers(ctx, l.store, l.snapshots(), 0)
	for _, number := range numbers {
		if number < l.Version {
			_ = l.store.Remove(ctx, objstore.RecordName(l.snapshots(), number))
		}
	}
}

// NewName returns one for a segment or an index that the next edition is to add, or to reserve.
func (l *Log) NewName() string { return fmt.Sprintf("%012d-%s", l.Edition+1, rand.Text()) }

// Upload stores a segment that the next edition is to add, and sets its Name and Bytes.
func (l *Log) Upload(ctx context.Context, s *Segment, data []byte) error {
	s.Name, s.Bytes = l.NewName(), int64(len(data))
	s.Owner = cmp.Or(s.Owner, l.owner)
	return l.upload(ctx, s.Name, l.path(s.Name), data)
}

// Sweep removes the segments and indexes that no version from this one on can have. undecided says that it left some that a later edition may add.
// missing are those of this version that the store does not list.
func (l *Log) Sweep(ctx context.Context) (missing []*Segment, undecided bool, err error) {
	names, err := objstore.ListWithUnfinished(ctx, l.store, l.segments())
	if err != nil {
		return nil, false, err
	}
	undecided, err = l.SweepIndexes(ctx)
	if err != nil {
		return nil, false, err
	}
	for _, s := range l.Segments {
		if _, listed := slices.BinarySearch(names, s.Name); !listed {
			missing = append(missing, s)
		}
	}
	return missing, undecided || slices.ContainsFunc(names, l.mayAdd), l.Discard(ctx, names)
}

// mayAdd reports whether a later edition may add a segment.
func (l *Log) mayAdd(name string) bool { return editionOf(name) > l.Edition }

// editionOf returns 0 for a name that is no segment's.
func editionOf(name string) uint64 {
	digits, _, _ := strings.Cut(name, "-")
	edition, _ := strconv.ParseUint(digits, 10, 64)
	return edition
}

// Discard is Sweep for the given segments alone.
func (l *Log) Discard(ctx context.Context, names []string) error {
	var garbage []string
	for _, name := range names {
		if edition := editionOf(name); edition != 0 && edition <= l.Edition && l.Find(name) == nil {
			garbage = append(garbage, l.path(name))
		}
	}
	return l.remove(ctx, garbage)
}

// RemoveEarly removes segments that the catalog still lists, to make room for the commit that drops them.
func (l *Log) RemoveEarly(ctx context.Context, names []string) error {
	paths := make([]string, len(names))
	for i, name := range names {
		paths[i] = l.path(name)
	}
	return l.remove(ctx, paths)
}

// IsOvertaken reports whether the store has a later edition. The Log stays as it is.
func (l *Log) IsOvertaken(ctx context.Context) bool {
	latest := *l
	return latest.Follow(ctx) == nil && latest.Edition != l.Edition
}
