package explore

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/search"
)

// unionTail is one connection of a tail that spans clusters. Each cluster runs an ordinary tail, and this one passes on their rounds
// whole. A cluster's place moves only once its round's lines have been written, so the joint cursor keeps the promises of each.
type unionTail struct {
	call   *search.Call
	parts  []*tailPart
	rounds chan partRound

	gaps       []api.Gap // since the last checkpoint
	lastCursor string
	lastSent   scatter.Time
	lines      int64
}

// serveUnionTail serves /api/v1/tail for a call that has remotes.
func serveUnionTail(c *search.Call, plan query.Encoded, tail search.ServeTail) (err error) {
	u := &unionTail{call: c, rounds: make(chan partRound)}
	for _, part := range c.TailParts(plan, tail) {
		u.parts = append(u.parts, &tailPart{TailPart: part, trouble: "the cluster has not answered yet", now: c.Clock(), gapped: map[int]string{}})
	}
	if err := u.readStart(); err != nil {
		return err
	}
	c.Budget.Timeout, err = c.Duration("timeout", defaultTailTimeout, search.MaxTimeout)
	if err != nil {
		return err
	}
	if err := c.Admit(c.Remotes()*(leastBacklogBytes+pollBytes), true); err != nil {
		return err
	}
	c.LeaveWindow()
	if err := u.follow(); err != nil {
		return err
	}
	summary := u.verdict(true)
	summary.Lines, summary.Next = u.lines, u.lastCursor
	return c.Finish(&summary)
}

// readStart reads the parameters cursor and rewind.
func (u *unionTail) readStart() error {
	c, text := u.call, u.call.Form.Get("cursor")
	rewind, err := parseRewind(c)
	if err != nil {
		return err
	}
	began := partPlace{began: (c.Now() - int64(fanout.Now()-c.Budget.Arrival+rewind)) / millisecond}
	places := slices.Repeat([]partPlace{began}, len(u.parts))
	if text != "" {
		places, err = parseUnionCursor(text, c.CursorSubject(c.Form.Get("q")), len(u.parts))
	}
	for i := range places {
		u.parts[i].place, u.parts[i].fromNow = places[i], text == "" && rewind == 0
	}
	return err
}

// follow passes on the parts' rounds until the timeout, or until one ends the tail. No part runs once it has returned.
func (u *unionTail) follow() error {
	c := u.call
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(c.Context(), c.Budget.Stop()-fanout.Now())
	defer cancel()
	begun := make(chan struct{})
	for _, p := range u.parts {
		f := &follower{part: p, place: p.place, rounds: u.rounds, begun: begun, stop: c.Budget.Stop()}
		running.Go(func() { f.run(ctx) })
	}
	if err := u.begin(ctx); err != nil {
		return err
	}
	close(begun)
	quiet := time.NewTicker(maxQuiet - quietFor)
	defer quiet.Stop()
	for {
		news := false
		select {
		case r := <-u.rounds:
			if _, refused := errors.AsType[search.RefusedTailError](r.err); refused || !u.mayShow(r) {
				return nil // Its client is told why when it asks again.
			}
			if err := u.take(r); err != nil {
				return err
			}
			news = len(r.lines) > 0 || len(u.gaps) > 0
		case <-quiet.C:
		case <-ctx.Done():
			return c.Context().Err()
		}
		if news || fanout.Now()-u.lastSent >= quietFor {
			if err := u.writeCheckpoint(); err != nil {
				return err
			}
		}
	}
}

// begin writes the first round once every part has begun or failed, so that the first checkpoint says where each begins.
func (u *unionTail) begin(ctx context.Context) error {
	var firsts []partRound
	var read []string
	allSaid := true
	for len(firsts) < len(u.parts) && ctx.Err() == nil {
		select {
		case r := <-u.rounds:
			if _, refused := errors.AsType[search.RefusedTailError](r.err); refused {
				return r.err
			}
			firsts, read, allSaid = append(firsts, r), append(read, r.datasets...), allSaid && r.err == nil
		case <-ctx.Done():
			allSaid = false
		}
	}
	if err := u.call.RefuseUnread(read); err != nil && allSaid {
		return err
	}
	for _, r := range firsts {
		if !u.mayShow(r) {
			return search.ErrBusy
		}
		if err := u.take(r); err != nil {
			return err
		}
	}
	if err := u.call.Context().Err(); err != nil {
		return err
	}
	return u.writeCheckpoint()
}

// mayShow reports whether a round is of the datasets that the caller reads now. A remote knows only those of when its connection began,
// so even a round with no lines may have passed over some.
func (u *unionTail) mayShow(r partRound) bool {
	return len(r.lines) == 0 && r.place == r.part.place || u.call.ClustersStand(scatter.Budget{Arrival: fanout.Now(), Timeout: roundTimeout})
}

// take writes a round's lines, and moves its cluster's place past them.
func (u *unionTail) take(r partRound) error {
	p := r.part
	if r.err != nil {
		p.trouble, p.behind = r.err.Error(), false
		return nil
	}
	if r.summary != nil {
		p.doubts = slices.DeleteFunc(r.summary.Missing, func(m api.Missing) bool { return !m.Doubt })
		return nil
	}
	if _, err := u.call.Write(r.lines); err != nil {
		return err
	}
	u.lines += r.count
	p.place, p.trouble, p.missing, p.behind = r.place, "", r.Missing, r.Behind
	for _, gap := range r.Gaps {
		gap.Cluster = u.call.RemoteName(p.Cluster)
		u.gaps = append(u.gaps, gap)
		if _, known := p.gapped[gap.Shard]; !known && len(p.gapped) < shardmap.MaxShards {
			p.gapped[gap.Shard] = gap.Reason
		}
	}
	return nil
}

// verdict names the shards that cannot be followed at the moment, and at the end, those that are in doubt or have had a gap in this connection.
func (u *unionTail) verdict(atEnd bool) api.Summary {
	var missing []api.Missing
	troubles := map[string]string{}
	for _, p := range u.parts {
		troubles[p.Cluster] = p.trouble
		cluster := u.call.RemoteName(p.Cluster)
		for _, m := range p.missing {
			missing = append(missing, api.Missing{Cluster: cluster, Shard: m.Shard, Reason: m.Reason})
		}
		if !atEnd {
			continue
		}
		for shard, reason := range p.gapped {
			missing = append(missing, api.Missing{Cluster: cluster, Shard: shard, Reason: reason})
		}
		for _, m := range p.doubts {
			if cluster != "" { // This cluster's are in any verdict.
				m.Cluster = cluster
				missing = append(missing, m)
			}
		}
	}
	return u.call.SummaryOfParts(missing, troubles)
}

func (u *unionTail) writeCheckpoint() error {
	c := u.call
	checkpoint := api.Checkpoint{Gaps: u.gaps}
	var places []partPlace
	for _, p := range u.parts {
		places, checkpoint.Behind = append(places, p.place), checkpoint.Behind || p.behind
	}
	if cursor := unionCursor(places, c.CursorSubject(c.Form.Get("q"))); cursor != u.lastCursor {
		checkpoint.Cursor, u.lastCursor = cursor, cursor
	}
	checkpoint.Missing = u.verdict(false).Missing
	u.gaps, u.lastSent = nil, fanout.Now()
	if err := json.NewEncoder(c).Encode(api.Trailer{Checkpoint: &checkpoint}); err != nil {
		return err
	}
	return c.Flush()
}
