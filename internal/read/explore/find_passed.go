package explore

import (
	"errors"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// foundAtOnce is how many batches a step looks up.
const foundAtOnce = 32

// findPassedJob is a node's side of an inquiry.
type findPassedJob struct {
	request *msg.FindPassed
	log     *store.Snapshot
	logs    logMapping
	next    int
	reply   msg.FoundPassed
}

func (j *findPassedJob) Close() {}

func (j *findPassedJob) Step() (msg.Reply, error) {
	m := j.request
	if len(m.In) != len(m.Batches) {
		return nil, errors.New("each batch needs a prefix")
	}
	for end := min(j.next+foundAtOnce, len(m.Batches)); j.next < end; j.next++ {
		absent, err := j.isAbsent(m.Batches[j.next], m.In[j.next])
		if err != nil {
			return nil, err
		}
		if absent {
			j.reply.Absent = append(j.reply.Absent, j.next)
		}
	}
	if j.next < len(m.Batches) {
		return nil, nil
	}
	j.reply.Horizon = horizonOf(j.log)
	return &j.reply, nil
}

// isAbsent reports whether a batch is surely not in a prefix. Only the prefix's own log knows exactly
// where it ends, so another that cannot rule the batch out refuses while that one might answer.
func (j *findPassedJob) isAbsent(batch line.BatchRef, prefix msg.Cursor) (bool, error) {
	copies, err := j.log.Copies(batch)
	if err != nil {
		return false, err
	}
	by, known := holding(j.log, j.logs, prefix)
	absent := known && (len(copies) == 0 || copies[0] > by)
	if !absent && prefix.Incarnation != j.logs.Incarnation() && !j.request.LastResort {
		return false, errStale
	}
	return absent, nil
}
