package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// writes are the batches from gateways that await a confirmation.
type writes struct {
	unsynced   []write
	writeBytes int // including those still to be appended
}

type write struct {
	held  store.Held
	bytes int
	since time.Time
	reply func(msg.Message)
}

// Write saves a batch, which the replica keeps. since is as in msg.Write. It calls
// reply once, with a *msg.Confirm or a *msg.Refuse.
func (r *Replica) Write(b *line.Batch, since int64, reply func(msg.Message)) {
	r.begin()
	defer r.advance()
	w := write{bytes: len(b.Payload) + writeOverhead, since: r.now, reply: reply}
	refusal := r.refusal()
	if refusal == 0 && r.lag() > r.recent.allowance.maxLag() && !r.failing() {
		// Under overload each replica would miss a different third, until none
		// could pass a barrier. This way senders wait once two are behind.
		// One whose disk fails may never catch up, so senders must not wait for it.
		refusal = msg.ReasonBusy
	}
	if refusal == msg.ReasonBusy || refusal == msg.ReasonUnproven && r.stored() && !r.lost {
		// Refuse, but keep the batch: it is one less to fetch. A lost replica
		// keeps its log clear for whole segments.
		reply(&msg.Refuse{Reason: refusal})
		refusal, w.reply = 0, func(msg.Message) {}
	}
	horizon := r.log.HorizonOf(b.Dataset)
	if refusal == 0 && b.Arrival < horizon {
		refusal = msg.ReasonBusy // until the gateway learns of the horizon, and dates the batch after it
	}
	if refusal == 0 {
		refusal = r.room(w.bytes, r.recent.has(b.ID, max(since, horizon)))
	}
	if refusal != 0 {
		w.reply(&msg.Refuse{Reason: refusal})
		return
	}
	r.writeBytes += w.bytes
	r.appendAll([]*line.Batch{b}, since, func(held store.Held, same bool, err error) {
		w.held = held
		switch {
		case !same:
			r.answer(w, &msg.Refuse{Reason: msg.ReasonUnproven})
		case err != nil:
			r.answer(w, &msg.Refuse{Reason: r.appendRefusal(err)})
		default:
			r.unsynced = append(r.unsynced, w)
			r.confirmDurable()
		}
	})
}

// room says why a write of that size cannot be taken now, or is 0. A batch
// that is held already, as a barrier may have brought it, needs no room in the store.
func (r *Replica) room(bytes int, held bool) msg.Reason {
	err := r.checkWritable()
	switch {
	case r.failing():
		return msg.ReasonDisk
	case err != nil && !held || r.writeBytes > 0 && r.writeBytes+bytes > maxWriteBytes:
		return msg.ReasonBusy
	}
	return 0
}

func (r *Replica) appendRefusal(err error) msg.Reason {
	if errors.Is(err, store.ErrBusy) {
		return msg.ReasonBusy
	}
	if r.checkWritable() != nil {
		return msg.ReasonDisk
	}
	r.logger.Error("refused a batch", "error", err)
	if !errors.Is(err, store.ErrBadBatch) {
		return msg.ReasonDisk
	}
	return msg.ReasonInvalid
}

// confirmDurable answers the writes that can be answered. A confirmation reads
// the epoch and the incarnations only now, when its batch is in every listing:
// so a peer that pulls either gets the batch, or is named in the confirmation.
func (r *Replica) confirmDurable() {
	refusal := r.refusal()
	if refusal == 0 && (r.syncFailed || r.cannotCheck()) {
		refusal = msg.ReasonDisk
	}
	r.unsynced = slices.DeleteFunc(r.unsynced, func(w write) bool {
		switch {
		case refusal != 0:
			r.answer(w, &msg.Refuse{Reason: refusal})
		case !r.mayConfirm():
			if !r.due(w.since.Add(unclearedPatience)) {
				return false
			}
			r.answer(w, &msg.Refuse{Reason: msg.ReasonUnproven})
		case w.held.Pos <= r.vouched() && r.stored() && !r.checking():
			slot := slices.Index(r.config.Members, r.self)
			end := r.recent.lastToOutlive(w.held.Pos, r.vouched())
			last := r.recent.stamp(end)
			r.answer(w, &msg.Confirm{
				Epoch: r.config.Epoch, Slot: uint32(slot), Known: r.incarnations(), End: end, Tag: last.tag, Arrived: last.arrived,
				Dataset: last.dataset, Until: w.held.Arrival, Relieves: r.relieved(),
			})
		default:
			return false
		}
		return true
	})
}

// relieved is as in msg.Confirm's Relieves.
func (r *Replica) relieved() shardmap.NodeID {
	if !r.synced {
		return 0
	}
	return r.config.Leaving
}

func (r *Replica) answer(w write, m msg.Message) {
	r.writeBytes -= w.bytes
	w.reply(m)
}
