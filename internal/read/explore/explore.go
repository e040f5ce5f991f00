// Package explore serves what an engineer needs beside a search: live tail, the
// lines around a line, and field names and values. All three run on package
// search's admission, fan-out and summaries. Routes is the gateway's side, and
// Job the node's.
//
// # Tail
//
// A tail follows positions in a replica's log, so a late line is as new as any
// other. But replicas number the same batches differently, and any round may be
// answered by any of them:
//
//	A's log   x y z        the tail has read all of this
//	B's log   x z w y      and A is known to hold B's first two
//
// So the tail keeps a bookmark in every replica's log: its own place in A's, and
// A's cursor into B's. All that lies before a bookmark has been passed, so moving
// to B skips nothing. Past B's bookmark lie w, which is new, and y, which is not.
// To tell them apart the tail remembers the batches that it showed lately.
//
// That memory is bounded. A batch is settled once the log being read has held it
// for 8 s, and a peer has copied it. It may then be forgotten, and is known only as part of that log's prefix,
// and of a span of timestamps. Each replica can say by which position it held such
// a prefix, even across restarts of either. It stores no batch twice, so whatever lies past that is new, however late
// or often it was sent. If no replica remembers the prefix, the end of a log that
// has passed a barrier since takes its place, as that log has every batch that two replicas held.
// Batches that a flood pushed out before they settled get no such new place, so a flood spares those of a log that the tail has left.
//
// A batch between the bookmark and that position may or may not have been shown,
// unless its timestamp settles it. A replica that would have to send one refuses
// while another might answer. If none does, the tail leaves the batch out and
// announces a gap.
//
// A position in one shard's log cannot speak for a batch that another shard may have too, because one
// copy was diverted. If such a batch lies in a forgotten span, an inquiry asks the shards on which that span was read.
// Nothing can speak for one that was saved again after an expiry or a loss, or whose shards have no replica
// left to ask. So the settled batches with the latest timestamps stay listed,
// and batches dated ahead are kept out of the span that lines on time are judged by.
//
// A node replies within a part of the round's time, with however far it has come. A
// batch that takes longer than that by itself becomes a slowMatch, which the node keeps for the next round.
//
// All of this is in the cursor, so a gateway keeps nothing between connections.
//
// A gateway's tails share a poller, which has bookmarks of its own, and asks each shard about all of their queries at once. From its
// reply each tail works out the one that it would have got by asking. Where it cannot, it does ask. So a poll only saves requests.
package explore

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// Calls serve the endpoints that other protocols build on.
type Calls struct{ Tail, Fields func(*search.Call) error }

// Routes adds the endpoints to a gateway's mux.
func Routes(mux *http.ServeMux, s *search.Service) Calls {
	tails := pollers{service: s, wideRounds: make(chan struct{}, maxWideRounds), byDatasets: map[line.DatasetList]*poller{}}
	tail := func(c *search.Call) error { return serveTail(c, &tails) }
	var known knownNames
	fields := func(c *search.Call) error { return serveFields(c, &known) }
	overview := func(c *search.Call) error { return serveOverview(c, &known) }
	for name, handler := range map[string]func(*search.Call) error{"tail": tail, "context": serveContext, "fields": fields, "overview": overview} {
		mux.Handle("GET /api/v1/"+name, s.Endpoint(name, handler))
		mux.Handle("POST /api/v1/"+name, s.Endpoint(name, handler))
	}
	mux.Handle("POST "+msg.SourcePath, s.Source(func(c *search.Call, request msg.ListFields) search.Names { return newNameAsker(c, &known, request) }))
	mux.Handle("POST "+msg.SourceTailPath, s.SourceTail(tails.serveOwnTail))
	return Calls{Tail: tail, Fields: fields}
}

// parked serves all of the process's stores.
var parked parkedMatches

// Job is a node's serve.Config.Jobs.
func Job(request msg.Request, snapshot *store.Snapshot, logs replica.LogMapping, pause query.Pause) serve.Job {
	switch m := request.(type) {
	case *msg.Tail:
		return &tailJob{request: m, log: snapshot, logs: logs, peers: logs.Peers, pause: pause, parked: &parked, now: time.Now}
	case *msg.Poll:
		return &pollJob{request: m, log: snapshot, logs: logs, peers: logs.Peers, pause: pause, now: time.Now}
	case *msg.FindPassed:
		return &findPassedJob{request: m, log: snapshot, logs: logs}
	case *msg.ListFields:
		return newFieldsJob(m, snapshot, pause)
	}
	return nil
}

// number reads a parameter that is a whole number from least to most.
func number(c *search.Call, name string, fallback, least, most int) (int, error) {
	text := c.Form.Get(name)
	if text == "" {
		return fallback, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < least || n > most {
		return 0, fmt.Errorf("%s must be a whole number from %d to %d, and is %q", name, least, most, text)
	}
	return n, nil
}
