package search

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// A gateway of another cluster asks this one as it would ask a shard. Each of its rounds is an ordinary Call here, which
// asks only this cluster's own shards, and keeps nothing. Whatever a shard failed to give to any part of the reply is in its Missing.

const sourceName = "source"

// reasonEarlierRound is why a shard in a request's Without is missing.
const reasonEarlierRound = "the shard did not answer an earlier round of this search"

// partPatience is the least that lines which are ready wait for the counts that were asked with them. Asking for those again costs a round trip between the clusters.
const partPatience = 100 * time.Millisecond

// Names asks each shard once for the names of fields.
type Names interface {
	fanout.Asker
	// Result returns what the answers come to, and says why each shard did not answer, or "" if it did.
	Result() (*msg.FieldNames, func(line.ShardID) string)
}

// AskNames returns the Names for a question of a call.
type AskNames func(*Call, msg.ListFields) Names

// Source returns the handler of a POST to msg.SourcePath.
func (s *Service) Source(askNames AskNames) http.Handler {
	return s.sourceEndpoint(sourceName, func(asked *msg.SourceRequest, bytes int) (serveSource, error) {
		r := &sourceRound{SourceRequest: asked, askNames: askNames}
		r.requestBytes = bytes
		return r.serve, r.take(asked.Request)
	})
}

// sourceRound is one request of another cluster.
type sourceRound struct {
	*msg.SourceRequest
	sourceQuestion
	askNames AskNames
	call     *Call
	// replies has an element for each part, and is a msg.ReadRefused for one that is put off. bytes is their size.
	replies []msg.Reply
	bytes   int
	// missing has an element for each reply that is not.
	missing []func(line.ShardID) string
	lines   int64
}

func (r *sourceRound) serve(c *Call) error {
	r.call, c.From, c.To, c.ranged = c, r.from, r.to, true
	if c.Datasets == "" {
		return r.sendNothing()
	}
	c.sourceKind, c.planBytes = r.kind(), r.requestBytes
	if err := c.Admit(min(r.leastBytes(), maxReservedBytes), r.Request.Asking().Broad); err != nil {
		return err
	}
	if err := r.reserveCopies(); err != nil {
		return err
	}
	g := c.NewGroup()
	defer g.Close()
	c.Fanout.Exclude(reasonEarlierRound, slices.DeleteFunc(r.Without, func(shard line.ShardID) bool { return int(shard) >= c.Shards })...)
	r.replies = slices.Repeat([]msg.Reply{&msg.ReadRefused{Reason: "put off"}}, len(r.parts))
	var err error
	if slices.ContainsFunc(r.parts, sharesRounds) {
		err = r.answerTogether(g)
	} else {
		err = r.answerAlone(0)
	}
	switch {
	case err != nil && !errors.Is(err, sum.ErrPutOff):
		return err
	case r.missing == nil: // The time has run out, and the other cluster should know that no answer is coming.
		return ErrBusy
	}
	return r.send()
}

// reserveCopies takes the memory of the requests to the shards, past what admission reserves. The other cluster sized its lists for its own shards, which may be far fewer.
func (r *sourceRound) reserveCopies() error {
	const maxCopiesBytes = 384 << 20
	bytes := r.requestBytes * r.call.Shards
	if bytes > maxCopiesBytes {
		return fmt.Errorf("the question is too large to send to %d shards: narrow the query", r.call.Shards)
	}
	return r.call.sums().Reserve(bytes - maxReservedBytes)
}

func sharesRounds(part msg.Request) bool {
	count, counts := part.(*msg.Count)
	return !counts || sum.SharesRounds(count)
}

// isBrief reports whether the parts are an overview's, or some of them.
func (r *sourceRound) isBrief() bool { return len(r.parts) > 1 }

func (r *sourceRound) leastBytes() int {
	bytes := outputBytes
	for _, part := range r.parts {
		switch m := part.(type) {
		case *msg.Scan:
			config := r.call.mergeOf(framePage(m))
			bytes += config.LeastBytes() + m.Bytes
		case *msg.Count:
			bytes += sum.SourceBytes(m, r.call.Shards, r.isBrief())
		case *msg.ListFields:
			bytes += nameset.MaxBytes
		}
	}
	return bytes
}

// answerTogether answers the parts that can share rounds. The scans come first, and a count that would hold their lines up is put off.
func (r *sourceRound) answerTogether(g *Group) error {
	c, began := r.call, fanout.Now()
	others, scans := map[int]func(until scatter.Time) error{}, map[int]*scanner{}
	for i, part := range r.parts {
		switch m := part.(type) {
		case *msg.Scan:
			scans[i] = g.newScanner(m.Plan, c.mergeOf(framePage(m)))
		case *msg.ListFields:
			others[i] = r.addNames(g, i, m)
		case *msg.Count:
			if sum.SharesRounds(m) {
				await := c.sums().ReplyAmong(g.forSums(), *m, r.isBrief())
				others[i] = func(until scatter.Time) error {
					counts, err := await(until)
					return r.keepCounts(i, counts, err)
				}
			}
		}
	}
	for i, part := range r.parts {
		if s := scans[i]; s != nil {
			if err := r.answerScan(i, s, part.(*msg.Scan), len(others) > 0); err != nil {
				return err
			}
		}
	}
	until := c.Budget.Deadline()
	if now := fanout.Now(); len(scans) > 0 {
		until = now + max(now-began, partPatience)
	}
	for i := range r.parts {
		if await := others[i]; await != nil {
			if err := await(until); err != nil && !errors.Is(err, sum.ErrPutOff) {
				return err
			}
		}
	}
	return nil
}

func (r *sourceRound) addNames(g *Group, i int, m *msg.ListFields) func(until scatter.Time) error {
	asker := r.askNames(r.call, *m)
	part := g.AskAll(asker)
	return func(until scatter.Time) error {
		for g.owed[part] > 0 {
			if fanout.Now() >= until {
				return sum.ErrPutOff
			}
			if err := g.wait(until); err != nil && !errors.Is(err, fanout.ErrDeadline) {
				return err
			}
		}
		names, missing := asker.Result()
		return r.keep(i, names, missing)
	}
}

func (r *sourceRound) answerAlone(i int) error {
	counts, err := r.call.sums().ReplyAlone(*r.parts[i].(*msg.Count))
	for at := 0; err == nil && at < len(counts.Samples); at++ {
		counts.Samples[at].JSON = serve.AppendInCluster(nil, counts.Samples[at].JSON, r.Name)
		r.lines++
	}
	return r.keepCounts(i, counts, err)
}

func (r *sourceRound) keepCounts(i int, counts sum.SourceCounts, err error) error {
	if err != nil {
		return err
	}
	r.lines += int64(counts.Lines)
	return r.keep(i, counts.Counts, counts.Missing)
}

// maxPartsBytes leaves room in a reply for its Missing.
const maxPartsBytes = msg.MaxSourceBytes - 1<<20

// keep takes a part's reply, unless that must be put off for lack of room.
func (r *sourceRound) keep(i int, reply msg.Reply, missing func(line.ShardID) string) error {
	bytes := sizeOf(reply)
	switch {
	case bytes > maxPartsBytes:
		return fmt.Errorf("the answer takes over %d MiB: narrow the query", maxPartsBytes>>20)
	case r.bytes+bytes <= maxPartsBytes:
		r.replies[i], r.bytes, r.missing = reply, r.bytes+bytes, append(r.missing, missing)
	}
	return nil
}

func sizeOf(reply msg.Reply) int {
	if lines, ok := reply.(*msg.Lines); ok {
		return len(lines.Data)
	}
	return len(pb.Append(nil, reply))
}

// send gives the verdict on all the replies together.
func (r *sourceRound) send() error {
	c := r.call
	summary := c.Fanout.Summary(c.From, func(shard line.ShardID) (reason string) {
		for _, missing := range r.missing {
			reason = cmp.Or(reason, missing(shard))
		}
		return reason
	})
	reply := &msg.SourceReply{Missing: summary.Missing, Shards: c.Shards}
	for _, m := range summary.Missing {
		reply.Shards = max(reply.Shards, m.Shard+1)
		if m.Shard < c.Shards && c.Fanout.Excluded(line.ShardID(m.Shard)) {
			reply.Silent = append(reply.Silent, line.ShardID(m.Shard))
		}
	}
	c.release(&summary)
	c.permit.Force(2 * r.bytes) // for the encoding, and its copy in the output
	return r.write(reply, &summary)
}

// sendNothing answers for a cluster that has none of the datasets.
func (r *sourceRound) sendNothing() error {
	if r.call.unvouched { // One of them may be new.
		return ErrBusy
	}
	for _, part := range r.parts {
		switch m := part.(type) {
		case *msg.Scan:
			r.replies = append(r.replies, &msg.Lines{Done: true})
		case *msg.Count:
			r.replies = append(r.replies, &msg.Counts{Next: m.Page.To})
		default:
			r.replies = append(r.replies, &msg.FieldNames{})
		}
	}
	return r.write(&msg.SourceReply{Shards: r.call.Shards}, &api.Summary{Status: api.Complete})
}

func (r *sourceRound) write(reply *msg.SourceReply, summary *api.Summary) error {
	c := r.call
	summary.Lines = r.lines
	c.complete(summary)
	for _, hint := range summary.Hints {
		reply.Hints = append(reply.Hints, hint.Message)
	}
	reply.ClusterID, reply.Datasets, reply.Reply = c.layout.Cluster, c.Datasets.Plain(), r.replies[0]
	if _, several := r.Request.(*msg.Several); several {
		reply.Reply = &msg.SeveralReplies{Parts: r.replies}
	}
	c.out.head.MediaType, c.out.last = msg.SourceMediaType, true
	if _, err := c.Write(reply.Encode()); err != nil {
		return err
	}
	defer c.record(summary)
	return c.Flush()
}
