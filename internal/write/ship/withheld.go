package ship

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/line"
)

// A quota holds up only its own dataset. On a request's first try the gateway saves the lines of the datasets that have room,
// and says at once which files' lines it has withheld. Then
//
//   - the request waits in that dataset's lane, which has a sender of its own. It is the same bytes under the same key;
//   - those files' next lines get requests of their own, so that few other lines wait with them or are sent twice;
//   - if the outbox fills, those files wait, and the others go on in a reserve.
//
// None of this is saved. A new run tries each request again, and learns the same.

// withheld is the requests of an outbox that wait for a quota. It is safe for concurrent use.
type withheld struct {
	mu    sync.Mutex
	lanes map[string][]withheldRequest // by dataset, oldest first
	bytes int64
	debts map[string]debt // by source
}

type withheldRequest struct {
	waiting
	// shares has the bytes that are withheld of each source.
	shares map[string]int64
}

// debt is how much of one source's text is withheld, and the last dataset that it was for.
type debt struct {
	bytes   int64
	dataset string
}

// sourceOf returns the name by which a gateway reports lines with some fields. Pipes share the empty one.
func sourceOf(fields []line.Field) string {
	name, _ := (&line.Record{Fields: fields}).Field(FileField)
	return string([]rune(name)) // as JSON has it
}

// add reports whether the request's lane has no sender yet.
func (w *withheld) add(r waiting, over *api.OverQuota) (isFirst bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lanes == nil {
		w.lanes, w.debts = map[string][]withheldRequest{}, map[string]debt{}
	}
	shares := make(map[string]int64, len(over.Files))
	for source, share := range over.Files {
		shares[source] = max(1, int64(share*float64(r.bytes)))
		w.debts[source] = debt{w.debts[source].bytes + shares[source], over.Dataset}
	}
	w.bytes += r.bytes
	w.lanes[over.Dataset] = append(w.lanes[over.Dataset], withheldRequest{r, shares})
	return len(w.lanes[over.Dataset]) == 1
}

// pop forgets the first request of a lane, and returns the next.
func (w *withheld) pop(dataset string) (next waiting, more bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	done, rest := w.lanes[dataset][0], w.lanes[dataset][1:]
	w.bytes -= done.bytes
	for source, bytes := range done.shares {
		if d := w.debts[source]; d.bytes > bytes {
			w.debts[source] = debt{d.bytes - bytes, d.dataset}
		} else {
			delete(w.debts, source)
		}
	}
	if len(rest) == 0 {
		delete(w.lanes, dataset)
		return waiting{}, false
	}
	w.lanes[dataset] = rest
	return rest[0].waiting, true
}

// debtOf also returns the bytes of all the withheld requests.
func (w *withheld) debtOf(source string) (_ debt, all int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.debts[source], w.bytes
}

// hasRoomFor reports whether more may be read from a source. If withheld requests have filled the outbox, it may grow by a quarter.
// A source stops once it has half as much withheld as is left of that, so some is always left for those that have none.
func (o *outbox) hasRoomFor(source string, limitBytes int64) bool {
	bytes := o.bytes.Load()
	if bytes < limitBytes {
		return true
	}
	owed, withheld := o.withheld.debtOf(source)
	left, untried := limitBytes+limitBytes/4-bytes, bytes-withheld
	switch {
	case withheld == 0 || untried > limitBytes/64: // Those may turn out to be withheld too.
		return false
	case owed.bytes == 0: // Reading stops only after a whole request, which may take all of a small outbox's quarter.
		return left > -senders*requestBytes
	}
	return owed.bytes < left/2
}

// overQuota returns nil unless a gateway has withheld lines for a quota.
func overQuota(err error) *api.OverQuota {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.OverQuota
	}
	return nil
}

// sendAll empties the outbox until ctx ends.
func (l *link) sendAll(ctx context.Context, o *outbox, stream string) error {
	group, ctx := errgroup.WithContext(ctx)
	sendLane := func(dataset string, next waiting) error {
		for more := true; more; next, more = o.withheld.pop(dataset) {
			if err := l.send(ctx, o, stream, next, true); err != nil {
				return err
			}
		}
		return nil
	}
	for range senders {
		group.Go(func() error {
			for next, ok := o.take(ctx); ok; next, ok = o.take(ctx) {
				err := l.send(ctx, o, stream, next, false)
				over := overQuota(err)
				if over == nil && err != nil {
					return err
				} else if over != nil && o.withheld.add(next, over) {
					group.Go(func() error { return sendLane(over.Dataset, next) })
				}
				signal(o.changed)
			}
			return nil
		})
	}
	return group.Wait()
}
