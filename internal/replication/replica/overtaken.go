package replica

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	// An overtaken mark goes into the barriers and proofs of the next overtakenFor.
	overtakenFor = 10 * time.Second
	maxGateways  = 80
	maxOvertaken = maxGateways * shardmap.Copies
)

// overtakenMark is a mark of a peer that this replica has since seen in a
// later incarnation. That peer may have proven itself on an old disk, before the
// mark's holder could show it the mark. So barriers must show it.
type overtakenMark struct {
	shardmap.Mark
	until time.Time
}

func (r *Replica) keepIfOvertaken(marks shardmap.Marks) {
	for _, m := range marks {
		if r.isOvertaken(m) {
			r.keepOvertaken(m)
		}
	}
}

func (r *Replica) isOvertaken(m shardmap.Mark) bool {
	return m.Incarnation < r.seen.Of(m.Node).Incarnation
}

func (r *Replica) keepOvertaken(m shardmap.Mark) {
	r.overtaken = slices.DeleteFunc(r.overtaken, func(o overtakenMark) bool { return o.Mark == m })
	r.overtaken = append(r.overtaken, overtakenMark{m, r.now.Add(overtakenFor)})
	r.overtaken = r.overtaken[max(0, len(r.overtaken)-maxOvertaken):]
}

// withOvertaken returns marks, followed by the overtaken ones that are still kept.
func (r *Replica) withOvertaken(marks shardmap.Marks) shardmap.Marks {
	r.overtaken = slices.DeleteFunc(r.overtaken, func(o overtakenMark) bool { return o.until.Before(r.now) })
	marks = slices.Clip(marks)
	for _, o := range r.overtaken {
		marks = append(marks, o.Mark)
	}
	return marks
}
