package backup

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Restored counts the lines of one backup that did not come back as they were. No line is in two of the counts.
type Restored struct {
	// Renewed lines had expired, and were given a new arrival.
	Renewed int64
	// Deleted lines are covered by a delete that was made after the backup.
	Deleted int64
}

// restoreCounts follows the restore of one backup. It is safe for concurrent use.
type restoreCounts struct {
	mu sync.Mutex
	Restored
	// counted has the batches with lines in Deleted, since a diverted one may come again.
	counted map[line.BatchID]bool
}

// add counts a page that has been written.
func (t *restoreCounts) add(p *page, reply written) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Renewed += reply.Renewed
	for i, b := range p.batches {
		if lines := reply.Deleted[i]; lines > 0 && !t.counted[b.ID] {
			t.Deleted, t.counted[b.ID] = t.Deleted+lines, true
		}
	}
}

// addRemoved counts the batches of a page that went with their dataset.
func (t *restoreCounts) addRemoved(p *page, isRemoved func(*line.Batch) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var lines int64
	for _, b := range p.batches {
		if isRemoved(b) && !t.counted[b.ID] {
			lines, t.counted[b.ID] = lines+int64(b.Lines), true
		}
	}
	t.Deleted += min(lines, p.lines()) // A page does not say which batches have its blanks.
}
