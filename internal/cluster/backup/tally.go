package backup

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Restored counts the lines of one backup that did not come back as they were. No line is in two of the counts.
type Restored struct {
	// Renewed lines had expired, and were given a new arrival.
	Renewed int64
	// Held lines had expired, but the cluster has later copies of them, which keep their arrivals.
	Held int64
	// Deleted lines are listed by a delete that was made after the backup.
	Deleted int64
}

// tally follows the restore of one backup. It is safe for concurrent use.
type tally struct {
	// own are the backup's deletes, whose lines its total leaves out. all has the cluster's too.
	own, all deletion.Set

	mu sync.Mutex
	Restored
	// counted has the batches with lines in Deleted, since a diverted one may come again.
	counted map[line.BatchID]bool
}

// deletedIn returns, by index, how many lines are deleted in each of a page's batches that has any.
func (t *tally) deletedIn(p *page) map[int]int64 {
	deleted := map[int]int64{}
	for i, b := range p.batches {
		if lines := len(t.all.Of(b)); lines > 0 {
			deleted[i] = int64(lines)
		}
	}
	return deleted
}

// add counts a page that has been written. deleted is its deletedIn.
func (t *tally) add(p *page, deleted map[int]int64, reply written) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Renewed, t.Held, t.Deleted = t.Renewed+reply.Renewed, t.Held+reply.Held, t.Deleted-p.blanks
	for i, b := range p.batches {
		switch {
		case deleted[i] == 0:
		case t.counted[b.ID]:
			t.Deleted += int64(len(t.own.Of(b))) // The total has none of this copy's lines.
		default:
			t.Deleted, t.counted[b.ID] = t.Deleted+deleted[i], true
		}
	}
}
