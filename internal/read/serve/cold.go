package serve

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// A search that cannot read the archive is refused, since another replica may do better. Once all have refused,
// or its time is nearly up, it goes on without what failed. Its answer then has the other lines, and is partial.

var (
	errSlowArchive = errors.New("it was not read in time")
	errManyCold    = errors.New("too many searches are waiting for it")
)

// maxAwaitingArchive leaves nearly all of maxPending to hot searches, while the store hangs.
const maxAwaitingArchive = 256

// downloadRate is the bytes a second that a shard is expected to get from the archive.
const downloadRate = 200_000_000

// downloadBudget returns the bytes that a request may set out to download. So a longer timeout is the way to allow more.
// A scan that could need more gets a trial, of a second's bytes or a tenth of the budget.
func downloadBudget(timeLeft time.Duration) (budget, trial int64) {
	budget = int64(max(timeLeft.Seconds(), 1) * downloadRate)
	return budget, max(budget/10, downloadRate)
}

// withSize adds to a failure for lack of time what the search would need, and how far any scan got.
func withSize(failure *cold.Error, unread int64, had time.Duration, scan *openScan) *cold.Error {
	const margin = 2
	if unread == 0 {
		return failure
	}
	needed := time.Duration(1+margin*unread/downloadRate) * time.Second
	advice := "Ask again, since what was read is kept, and see `shardlight status` if that does not help"
	if needed > api.MaxTimeout {
		advice = fmt.Sprintf("Add an ID, or narrow the range: all of that takes about %s, and the longest timeout is %s", api.FormatDuration(needed), api.FormatDuration(api.MaxTimeout))
	} else if needed > had {
		advice = "Narrow the range, add an ID, or give a longer timeout: all of that takes about " + api.FormatDuration(needed)
	}
	if scan != nil && scan.at.Time != line.MinKey.Time && scan.at.Time != line.MaxKey.Time {
		bound, at := "from", time.Unix(0, scan.at.Time)
		if scan.order == merge.Descending { // A range leaves out its end.
			bound, at = "to", at.Add(1)
		}
		advice = fmt.Sprintf("For the rest, ask with %s=%s. %s", bound, at.UTC().Format(time.RFC3339Nano), advice)
	}
	return &cold.Error{Err: fmt.Errorf("%w: the search may need %s of it on this shard. %s", failure.Err, humanize.Bytes(uint64(unread)), advice)}
}

// slowArchive returns an error once a request can wait no longer for the archive, and still answer from the rest.
func (r *request) slowArchive(now time.Time) error {
	if !r.awaitsArchive || r.timeLeft(now) > r.message.Asking().Budget/4 {
		return nil
	}
	return &cold.Error{Err: errSlowArchive}
}

// isStalled reports whether the request waits for a store that has stopped answering the node. Another replica may still reach it.
func (r *request) isStalled(now time.Time) bool {
	const silence = 250 * time.Millisecond
	return r.awaitsArchive && now.Sub(r.awaitedSince) >= silence && r.session.snapshot.ArchiveSilentSince(now.Add(-silence))
}

// archiveFailed reports whether the request goes on.
func (r *request) archiveFailed(failure *cold.Error) bool {
	s := r.session
	var scan *openScan
	if _, scans := r.job.(*scanJob); scans {
		scan = s.scan
	}
	if errors.Is(failure.Err, errSlowArchive) || errors.Is(failure.Err, store.ErrOverBudget) {
		failure = withSize(failure, s.snapshot.Unread(), r.message.Asking().Budget, scan)
	} else if !r.message.Asking().LastResort {
		s.park = false
		r.finish(refused, &msg.ReadRefused{Reason: failure.Error(), CouldPartly: !errors.Is(failure.Err, cold.ErrOutOfDate)})
		r.id.conn.FlushNow()
		return false
	}
	s.snapshot.LeaveOut(failure)
	if scan != nil { // Its job keeps the lines that it has.
		scan.failed = true
		return true
	}
	if r.job != nil {
		r.job.Close()
	}
	r.job = nil
	s.closeScan()
	s.releaseTallies()
	return true
}
