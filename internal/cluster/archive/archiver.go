package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	// A replica looks at the catalog every calmPass, or every urgentPass while somebody waits for it.
	calmPass, urgentPass = 30 * time.Second, 200 * time.Millisecond
	// retryPass follows a failure.
	retryPass = 3 * time.Second
	// Each replica that is ahead in line gets calmTurn or urgentTurn to do some work, from when that is due or it last did any.
	calmTurn, urgentTurn = time.Minute, 15 * time.Second
)

// Host is the node of a replica. It is safe for concurrent use.
type Host interface {
	Assignment() *host.Assignment
	// InBackground runs work that takes as much memory as a merge, and has it give way to searches.
	InBackground(ctx context.Context, work func(query.Pause) error) error
}

// archiver is one replica's part in archiving its shard.
type archiver struct {
	host    Host
	objects objstore.Store
	shard   line.ShardID
	store   *store.Store
	proven  func() bool
	logger  *slog.Logger
	replica recoverer
	reader  *cold.Shard
	// credentials and barrier are the Node's.
	credentials string
	barrier     func(line.ShardID) (line.Pos, error)
	// url and revision are those of the setting which named the objects, and evicting is the Node's.
	url      string
	revision settings.Revision
	evicting *atomic.Int32
	// progressPath is the file that has the progress.
	progressPath  string
	wake, stopped chan struct{}

	// These are run's own.
	log *catalog.Log // nil until the charter has been read
	// identified says that its commits have been found beside the cluster's charter.
	identified bool
	// proof is the latest boundary whose commits have been found among them, or nil.
	proof *line.Boundary
	backlog
	upkeep
	eviction
	indexing
	// dueSince is when each piece of work was found due, since the edition last changed.
	dueSince     map[string]time.Time
	dueInEdition uint64

	mu          sync.Mutex
	status      Status
	publishedAt time.Time
	// flushTo is a position up to which somebody waits, and covered the one up to which the store has every batch.
	flushTo, covered line.Pos
	// flushes counts the calls of flush, and audited those that came before the last pass which found the store in order.
	flushes, audited int
	passed           chan struct{} // closed and replaced after each pass
	// unreadable has the segments that searches have found damaged since the last repair.
	unreadable map[*catalog.Segment]error
}

// Status is how archiving stands for one replica.
type Status struct {
	// WaitingSince is when the oldest batch came that is not known to be in the store. It is zero if there is none.
	WaitingSince time.Time
	Err          error
	// Erased lists the deletes whose lines have left the store.
	Erased []deletion.ID
	// Disputed counts the segments that differ from a replica's copies, and that no second replica agrees with.
	Disputed     int
	Lines, Bytes int64
	// LostLines are in the cold segments that are missing or damaged.
	LostLines int64
	// ColdLines has about how many of each dataset's lines the replica has only in the archive, as last counted. CountedCold says that they have been.
	ColdLines   []msg.Holding
	CountedCold bool
	Gap         catalog.Gap
}

func newArchiver(h Host, objects objstore.Store, shard line.ShardID, s *store.Store, progressPath string) *archiver {
	a := &archiver{host: h, objects: objects, shard: shard, store: s, progressPath: progressPath, wake: make(chan struct{}, 1), passed: make(chan struct{}), stopped: make(chan struct{})}
	a.unreadable, a.evicting = map[*catalog.Segment]error{}, new(atomic.Int32)
	a.forget()
	a.status.WaitingSince, a.publishedAt = a.waitingSince(), time.Now()
	return a
}

func (a *archiver) run(ctx context.Context) {
	defer close(a.stopped)
	for ctx.Err() == nil {
		flushes := a.sweepIfFlushed()
		worked, err := a.pass(ctx)
		if err != nil || len(a.suspects) > 0 || a.hasUnreadCopies() {
			flushes = 0
		}
		if errors.Is(err, catalog.ErrOvertaken) {
			worked, err = true, nil
		} else if errors.Is(err, catalog.ErrRewound) {
			a.logger.Warn("the archive's catalog will be read anew", "shard", a.shard, "error", err)
			a.forget()
			a.reader.Forget()
		}
		a.publish(err, flushes)
		wait := a.hurried(calmPass)
		switch {
		case err != nil:
			wait = retryPass
		case worked:
			continue
		case a.urgent():
			wait = urgentPass
		}
		select {
		case <-time.After(wait):
		case <-a.wake:
		case <-ctx.Done():
		}
	}
}

// sweepIfFlushed has the next pass look for missing objects, if a flush waits for that. It returns the number of flushes so far.
func (a *archiver) sweepIfFlushed() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.flushes > a.audited && !a.hasUnreadCopies() {
		a.sweptAt = time.Time{}
	}
	if a.flushes > a.flushesSeen {
		a.flushesSeen, a.sweptAt, a.rereadAt, a.recordedAt = a.flushes, time.Time{}, time.Time{}, time.Time{}
	}
	return a.flushes
}

// pass does at most one piece of each kind of work, so that none starves another, and one that fails stops no other.
func (a *archiver) pass(ctx context.Context) (worked bool, err error) {
	defer func() { // Lines that meet a bug must not stop every replica.
		if p := recover(); p != nil {
			err = fmt.Errorf("internal error: %v", p)
		}
	}()
	a.noteEnd()
	// An archive that never had the cold lines can still take the others. But new commits would keep lost ones from being put back.
	if err = a.checkHistory(ctx); err != nil && !errors.Is(err, errElsewhere) {
		return false, err
	}
	a.adopt()
	if time.Since(a.sweptAt) >= sweepEvery {
		if err := a.checkCatalog(ctx); err != nil {
			return false, err
		}
	}
	for _, work := range []func(context.Context) (bool, error){a.recover, a.audit, a.sweep, a.repair, a.readCopies, a.upload, a.check, a.erase, a.expire, a.index, a.evict} {
		did, failure := work(ctx)
		if errors.Is(failure, catalog.ErrRewound) {
			return false, failure
		}
		if errors.Is(failure, objstore.ErrAbsent) && a.log.IsOvertaken(ctx) { // A peer may have replaced that object.
			failure = catalog.ErrOvertaken
		}
		worked = worked || did
		if err == nil || errors.Is(err, catalog.ErrOvertaken) && failure != nil {
			err = failure
		}
	}
	a.suspectDamaged()
	return worked, err
}

func (a *archiver) publish(err error, audited int) {
	status := Status{WaitingSince: a.waitingSince(), Err: err, Erased: a.erasedForSure(), ColdLines: a.coldLines, CountedCold: a.countedCold}
	if a.log != nil {
		status.Gap = a.log.Gap
		for _, s := range a.log.Segments {
			status.Bytes += s.Bytes
			status.Lines += s.LiveLines()
			if s.Cold && a.suspects[s.Name] != nil {
				status.LostLines += s.Lines()
			}
			if _, different := s.CountVotes(); different > 0 && !s.Checked() {
				status.Disputed++
			}
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.status, a.covered, a.publishedAt = status, a.progress.Pos, time.Now()
	a.audited = max(a.audited, audited)
	close(a.passed)
	a.passed = make(chan struct{})
}

func (a *archiver) current() Status {
	a.mu.Lock()
	defer a.mu.Unlock()
	status := a.status
	if status.WaitingSince.IsZero() && a.store.End() > a.covered { // So the lag grows even if a pass hangs.
		status.WaitingSince = a.publishedAt
	}
	return status
}

func (a *archiver) flushing(pos line.Pos) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.flushTo >= pos
}

func (a *archiver) urgent() bool {
	a.mu.Lock()
	awaitsAudit := a.flushes > a.audited
	a.mu.Unlock()
	return awaitsAudit && a.hasUnreadCopies() || a.flushing(a.progress.Pos+1) || len(unerased(a.store.Deleted(), a.swept)) > 0 && a.place() >= 0
}

func (a *archiver) rouse() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// flush returns once the store has every batch up to a position, or a pass has failed meanwhile.
func (a *archiver) flush(ctx context.Context, through line.Pos) error {
	a.mu.Lock()
	a.flushTo, a.flushes = max(a.flushTo, through), a.flushes+1
	number := a.flushes
	a.mu.Unlock()
	for passes := 0; ; passes++ {
		a.mu.Lock()
		done, err, passed := a.covered >= through && a.audited >= number, a.status.Err, a.passed
		a.mu.Unlock()
		if done {
			return nil
		} else if err != nil && passes > 0 {
			return err
		} else if passes == 0 {
			a.rouse()
		}
		select {
		case <-passed:
		case <-a.stopped:
			return errors.New("its replica or its archive has changed")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// members returns the names of the shard's, in the order in which they do its work. That differs between shards, to spread the work.
func (a *archiver) members() (names []string) {
	m := a.host.Assignment()
	ids := slices.Sorted(slices.Values(m.Entry(a.shard).Members))
	for i := range ids {
		names = append(names, m.Name(ids[(i+int(a.shard))%len(ids)]))
	}
	return names
}

func (a *archiver) self() string {
	m := a.host.Assignment()
	return m.Name(m.Self)
}

// place returns how many replicas are ahead of this one, or -1 if it is to do no work.
func (a *archiver) place() int { return a.placeAmong(a.members()) }

func (a *archiver) placeAmong(names []string) int {
	if !a.proven() {
		return -1
	}
	return slices.Index(names, a.self())
}

// hasTurn is for work that is due. Only progress rests on it: two replicas that do the same work merely waste some.
func (a *archiver) hasTurn(work string, place int) bool {
	if a.dueSince == nil || a.dueInEdition != a.log.Edition {
		a.dueSince, a.dueInEdition = map[string]time.Time{}, a.log.Edition
	}
	if a.dueSince[work].IsZero() {
		a.dueSince[work] = time.Now()
	}
	turn := calmTurn
	if a.urgent() {
		turn = urgentTurn
	}
	return place >= 0 && time.Since(a.dueSince[work]) >= time.Duration(place)*turn
}

// checkCatalog fails if a new cluster would not find the catalog that this replica has read.
func (a *archiver) checkCatalog(ctx context.Context) error {
	if err := a.checkCharter(ctx); err != nil {
		return err
	}
	err := a.log.CheckCommits(ctx)
	if errors.Is(err, catalog.ErrMissing) {
		return fmt.Errorf("%w. Put it back, or remove the shard's commits and snapshots from that number on", err)
	}
	return err
}

// annotate commits a change that makes no edition.
func (a *archiver) annotate(ctx context.Context, change catalog.Change) error {
	if err := a.checkCharter(ctx); err != nil {
		return err
	}
	return a.log.Commit(ctx, change)
}

// commit uploads some segments, and adds them with the rest of a change.
func (a *archiver) commit(ctx context.Context, change catalog.Change, segments ...built) error {
	if err := a.checkCharter(ctx); err != nil {
		return err
	}
	if err := a.makeRoom(ctx); err != nil {
		return err
	}
	if m := a.host.Assignment(); len(segments) > 0 { // A new cluster needs the shards, datasets and deletes that they were built with.
		if err := record(ctx, a.objects, m.Map, m.Deleted, a.credentials); err != nil {
			return err
		}
	}
	sweptAt := a.sweptAt
	a.sweptAt = time.Time{} // A failure from here on may leave garbage.
	if err := a.uploadAll(ctx, &change, segments); err != nil {
		for _, s := range segments {
			a.log.Withdraw(ctx, s.Name, len(s.index.parts))
		}
		return err
	}
	if len(a.log.Segments) == 0 && a.log.Place != a.url {
		change.Place = a.url
	}
	change.RemoveIndexes = append(change.RemoveIndexes, a.ownIndexes(change.Remove)...)
	if err := a.log.Commit(ctx, change); err != nil {
		return err
	}
	a.dueInEdition = a.log.Edition // Having stepped in, it goes on for as long as there is work.
	if err := a.log.Discard(ctx, change.Remove); err != nil {
		return err
	}
	if change.RemoveIndexes != nil {
		if _, err := a.log.SweepIndexes(ctx); err != nil {
			return err
		}
	}
	a.sweptAt = sweptAt
	return nil
}

// uploadAll adds the segments and their indexes to a change.
func (a *archiver) uploadAll(ctx context.Context, change *catalog.Change, segments []built) error {
	if len(segments) > 0 {
		if err := a.giveUpUndecided(ctx); err != nil {
			return err
		}
	}
	for _, s := range segments {
		if err := a.log.Upload(ctx, s.Segment, s.data); err != nil {
			return a.uploadFailed(err)
		}
		if s.Cold { // The segment that it replaces is the only other copy.
			if _, err := a.log.Load(ctx, s.Segment); err != nil {
				return err
			}
		}
		change.Add = append(change.Add, s.Segment)
		index, err := a.uploadIndex(ctx, s)
		if err != nil {
			return a.uploadFailed(err)
		}
		change.AddIndexes = append(change.AddIndexes, index)
	}
	if bytes := largestAdded(change); bytes > 0 && change.Remove == nil && !a.erasing {
		return a.holdRoom(ctx, bytes)
	}
	return nil
}
