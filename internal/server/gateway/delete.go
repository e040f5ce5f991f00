package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/search"
)

const deletePath, deletesPath = "/api/v1/admin/delete", "/api/v1/admin/deletes"

var (
	errTooMany = fmt.Errorf("until every member has been upgraded, one delete takes at most %d lines, from %d batches; "+
		"narrow the query, or delete one range of time after another", deletion.MaxLines, deletion.MaxBatches)
	errNotRunning = failure{http.StatusServiceUnavailable, errors.New("the cluster is not running yet")}
)

// deleter serves deletePath. It finds the lines with a search, and commits their IDs and the query.
type deleter struct {
	archives  archive.Gateway
	searches  *search.Service
	committer deletes.Committer
	keys      deletes.KeySource
	log       *slog.Logger
	// running lets one confirmed delete run at a time, since each may hold 50 MB of keys.
	running sync.Mutex
}

// failure is an error with the HTTP status that it calls for.
type failure struct {
	status int
	error
}

// unfinished is the failure of a delete's later part.
type unfinished struct {
	deleted int64
	error
}

func (u unfinished) Unwrap() error { return u.error }

func (d *deleter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply, err := d.serve(r)
	answerDelete(w, reply, err)
}

func answerDelete(w http.ResponseWriter, reply any, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	if err == nil {
		_ = json.NewEncoder(w).Encode(reply) // The client has gone.
		return
	}
	status, body := http.StatusBadRequest, api.Error{Error: err.Error()}
	failed, hasStatus := errors.AsType[failure](err)
	mistake, inQuery := errors.AsType[*syntax.Error](err)
	switch {
	case hasStatus:
		status = failed.status
	case inQuery:
		body.Position = &mistake.Offset
	case errors.Is(err, search.ErrBusy):
		status, body.Error = http.StatusTooManyRequests, "nothing was deleted, since the gateway is busy"
	case errors.Is(err, search.ErrIncomplete):
		status, body.Error = http.StatusServiceUnavailable, "nothing was deleted, since "+err.Error()
	}
	if earlier, ok := errors.AsType[unfinished](err); ok {
		body.Error = fmt.Sprintf("%d lines are deleted, and the same delete goes on from there. Of the rest, %s", earlier.deleted, body.Error)
	}
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // The client has gone.
}

// tally is what a request has come to, for the audit.
type tally struct {
	counted bool
	// deleted counts the lines of the finished parts, and matched those of the present one.
	deleted, matched int64
	ids              string
}

func (t *tally) String() string {
	if !t.counted {
		return ""
	}
	return fmt.Sprintf("&matched=%d%s", t.deleted+t.matched, t.ids)
}

// serve goes on to the last part unless the caller asks to hear of each, since a program may well take 200 to mean that all is gone.
func (d *deleter) serve(r *http.Request) (*api.DeleteReply, error) {
	request, err := readDeleteRequest(r)
	if err != nil {
		return nil, err
	}
	entry, outcome := audit.EntryOf(r.Context()), new(tally)
	defer func() {
		entry.Query, entry.Request = fingerprint(request), fmt.Sprintf("confirm=%t%s", request.Confirm, outcome)
	}()
	for {
		reply, err := d.servePart(r, request, outcome)
		switch {
		case err != nil && outcome.deleted > 0:
			entry.Verdict = "unknown" // Whatever the status, it has changed something.
			return nil, unfinished{outcome.deleted, err}
		case err != nil:
			return nil, err
		case !reply.More || r.Header.Get(api.PartsHeader) != "":
			reply.Lines += outcome.deleted
			return reply, nil
		}
		request, outcome.deleted, outcome.matched = request.Rest(reply), outcome.deleted+reply.Lines, 0
	}
}

func (d *deleter) servePart(r *http.Request, request api.DeleteRequest, outcome *tally) (*api.DeleteReply, error) {
	entry, m := audit.EntryOf(r.Context()), d.committer.Control.Current()
	if m == nil {
		return nil, errNotRunning
	}
	upgraded := m.ClusterVersion >= shardmap.VersionDeleteVolumes
	if request.Field != "" && !upgraded {
		return nil, failure{http.StatusConflict, fmt.Errorf("a list of values %w", shardmap.ErrAwaitsUpgrade)}
	}
	var unseen error
	if request.ForgetQuery {
		unseen = unseenLines(m) // before the search, since they may be copied back behind it
	}
	if unseen != nil && request.Confirm {
		return nil, failure{http.StatusConflict, fmt.Errorf("nothing was deleted: %w", unseen)}
	}
	before, err := d.arrivedBefore(r.Context(), m)
	if err != nil {
		return nil, err
	}
	selection := d.searches.Select(r, request)
	lines, err := selection.Count()
	if err != nil {
		return nil, err
	}
	reply := &api.DeleteReply{Lines: lines, From: time.Unix(0, selection.From).UTC(), To: time.Unix(0, selection.To).UTC(), Hints: selection.Hints}
	reply.Datasets = selection.Datasets.Names()
	if remotes := m.Settings.Clusters().RemoteNames(); len(remotes) > 0 {
		reply.Hints = append(reply.Hints, api.Hint{Message: fmt.Sprintf(
			"A delete covers only this cluster, %s. Run it in %s too, if such lines are there.", m.Settings.Clusters().Name(), strings.Join(remotes, ", "))})
	}
	outcome.counted, outcome.matched = true, lines
	for name := range selection.Datasets.All {
		// Only the default dataset's expired lines go with such a delete. Others' could stay on a replica, with no query to find them.
		if request.ForgetQuery && m.Horizons.Of(line.DatasetNamed(name)) != 0 {
			return nil, failure{http.StatusConflict, fmt.Errorf("nothing was deleted: the dataset %s has had a retention, so a delete there must keep its query", name)}
		}
	}
	if request.From != "" {
		countOutside(selection, reply)
	}
	if !request.Confirm {
		if lines > deletion.MaxLines && !upgraded {
			reply.Obstacle = errTooMany.Error()
		} else if obstacle := cmp.Or(unseen, m.RoomForDeletion(new(deletion.Record))); obstacle != nil {
			reply.Obstacle = obstacle.Error()
		}
		reply.Sample, err = selection.Sample()
		entry.Lines = int64(len(reply.Sample))
		return reply, err
	}
	if lines > deletion.MaxLines && !upgraded {
		return nil, failure{http.StatusConflict, fmt.Errorf("nothing was deleted: %d lines match, and %w", lines, errTooMany)}
	}

	if !d.running.TryLock() {
		return nil, failure{http.StatusTooManyRequests, errors.New("nothing was deleted, since this gateway is running another delete")}
	}
	defer d.running.Unlock()
	record, err := d.resolve(m, selection, before, request, entry.Who)
	if err != nil {
		return nil, err
	}
	reply.Lines, reply.More = int64(record.Lines()), record.Note() != nil && record.Note().Part
	reply.Deleted = !reply.More
	if reply.More {
		reply.Left = max(lines-reply.Lines, 0)
	}
	outcome.matched, outcome.ids = reply.Lines, outcome.ids+"&id="+record.ID().String()
	if record.HasQuery() && len(d.keys.DeleteKeys()) == 0 {
		reply.Hints = append(reply.Hints, api.Hint{Message: "The cluster keeps the query. It has no credentials to encrypt it with, so whoever has a disk or a later backup can recover it."})
	}
	err = d.committer.Commit(r.Context(), record, m)
	if _, refused := errors.AsType[deletes.Refusal](err); refused {
		return nil, failure{http.StatusConflict, fmt.Errorf("nothing was deleted: %w", err)}
	}
	if err != nil {
		return nil, failure{http.StatusServiceUnavailable, err}
	}
	if err := d.committer.Fold(r.Context()); err != nil {
		d.log.Info("the records of earlier deletes were not folded, which the next delete tries again", "error", err)
	}
	if err := d.tellArchive(r.Context(), record.ID()); err != nil {
		return nil, failure{http.StatusServiceUnavailable, fmt.Errorf("the lines are deleted, but the archive has yet to be told, and keeps them until it has been (%w)", err)}
	}
	return reply, nil
}

// countOutside says what a range spares. A delete goes ahead without that count, which may need far more time, or an archive that is away.
func countOutside(selection *search.Selection, reply *api.DeleteReply) {
	outside, err := selection.CountOutside()
	if err != nil {
		reply.Hints = append(reply.Hints, api.Hint{Message: fmt.Sprintf("More lines may match outside the range, and stay. They could not be counted (%v).", err)})
		return
	}
	reply.Outside = &outside
}

// tellArchive returns once a cluster that recovers from the archive, if there is one, would have the delete.
func (d *deleter) tellArchive(ctx context.Context, id deletion.ID) error {
	const patience, recheck = 5 * time.Second, 10 * time.Millisecond
	for began := time.Now(); ; {
		switch m := d.committer.Control.Current(); {
		case !m.Settings.HasArchive():
			return nil
		case m.HasDeletion(id):
			return d.archives.Record(ctx, m)
		case time.Since(began) > patience || !sleep.For(ctx, recheck):
			return errors.New("this gateway has yet to get the new map")
		}
	}
}

// arrivedBefore returns a time before which every line so far has arrived.
func (d *deleter) arrivedBefore(ctx context.Context, m *shardmap.Map) (int64, error) {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	now, err := d.searches.ArrivalTime(ctx)
	if err != nil {
		return 0, failure{http.StatusServiceUnavailable, errors.New("nothing was deleted, since too few nodes are up to agree on the time")}
	}
	return m.LatestArrival(now) + 1, nil
}

// unseenLines returns an error if a node may hold lines that no search finds. Without a rule, its return would bring them back.
func unseenLines(m *shardmap.Map) error {
	for _, s := range m.Shards {
		if len(s.GivenUp) > 0 {
			return fmt.Errorf("%[1]s was given up, and may hold matching lines that would come back. Start it and wait until "+
				"`shardlight status` no longer names it, or destroy its disk and run `shardlight admin remove %[1]s`", m.Name(s.GivenUp[0]))
		}
	}
	if unchecked := m.Unchecked(); len(unchecked) > 0 {
		return diagnose.UncheckedError(m.Name(unchecked[0]))
	}
	return nil
}

// resolve returns the record of a selection's lines. If they are too many for one, or take too long to list, that is only a part.
func (d *deleter) resolve(m *shardmap.Map, selection *search.Selection, before int64, request api.DeleteRequest, who string) (*deletion.Record, error) {
	var keys []line.Key
	batches := map[line.BatchID]bool{}
	err := selection.Each(func(key line.Key) error {
		if len(keys) == deletion.MaxLines || len(batches) == deletion.MaxBatches && !batches[key.ID.Batch] {
			return errTooMany
		}
		keys, batches[key.ID.Batch] = append(keys, key), true
		return nil
	})
	rule := deletion.Rule{Scope: deletion.Scope{Before: before, From: selection.From, To: selection.To}, Filter: selection.Filter}
	if m.ClusterVersion >= shardmap.VersionDeleteVolumes {
		rule.Note = &deletion.Note{Who: who, Values: selection.Filter.Values()}
	}
	switch {
	case rule.Note != nil && len(keys) > 0 && (errors.Is(err, errTooMany) || errors.Is(err, search.ErrTookTooLong)):
		return deletion.NewPart(before, *rule.Note, keys) // A rule would hide the other lines before they are listed.
	case errors.Is(err, errTooMany):
		return nil, failure{http.StatusConflict, fmt.Errorf("nothing was deleted: %w", err)}
	case err != nil:
		return nil, err
	}
	rule.ReadsElements = true
	if request.Dataset != "" { // Otherwise it also covers those that only a backup still has.
		rule.Datasets = selection.Datasets.Numbers()
	}
	record, err := deletion.New(rule, keys, d.keys.DeleteKeys())
	if err != nil || !request.ForgetQuery {
		return record, err
	}
	return record.WithoutQuery()
}

// listDeletes serves deletesPath.
func listDeletes(c deletes.Committer) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		m := c.Control.Current()
		if m == nil {
			answerDelete(w, nil, errNotRunning)
			return
		}
		history, err := c.History(r.Context(), m)
		if err != nil {
			err = failure{http.StatusServiceUnavailable, err}
		}
		answerDelete(w, api.PastDeletes{Deletes: history}, err)
	})
}
