package loki

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/search"
)

// keepAliveEvery is how often a quiet tail sends an empty message, since proxies close an idle connection.
const keepAliveEvery = 20 * time.Second

// messageBytes is about the most in one message of new lines, and so what a slow reader holds beside its call.
const messageBytes = 32 << 10

// tail passes one of our own tails on to a WebSocket, as a search.Sink.
//
// It starts with the newest stored lines. Those are fetched after the first checkpoint,
// so that no line falls between the two, and one that comes both ways is shown once.
type tail struct {
	*request
	plan    *query.Plan
	streams *streams
	// earlier and limit select the stored lines, and shown has their IDs.
	earlier span
	limit   int
	shown   map[string]bool

	ctx  context.Context
	stop context.CancelFunc
	// conn is nil until the first checkpoint. answered says that the handshake has had its reply, even a refusal.
	conn     *websocket.Conn
	answered bool
	sentAt   time.Time
	// unread is the start of a record whose end has not come.
	unread  []byte
	cursor  string
	missing []api.Missing
	err     error
}

func serveTail(r *request) (any, error) {
	logs, earlier, err := r.selection(querySpan)
	limit, limitErr := r.number("limit", defaultLines, maxLines)
	if err := cmp.Or(err, limitErr); err != nil {
		return nil, err
	}
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return nil, errors.New("a tail is a WebSocket")
	}
	plan, err := logs.Plan(r.schemaOf(span{min(earlier.from, earlier.to-int64(labelsSpan)), earlier.to}))
	if err != nil {
		return nil, err
	}
	t := &tail{request: r, plan: plan, streams: r.newStreams(plan), earlier: earlier, limit: limit, shown: map[string]bool{}}
	t.ctx, t.stop = context.WithCancel(r.Context())
	defer t.stop()
	for err == nil {
		t.unread = nil
		err = r.run(t.ctx, "tail", url.Values{"cursor": {t.cursor}}, search.MaxTimeout, t, search.WithPlan(plan, r.explore.Tail))
		err = cmp.Or(t.err, err)
	}
	if !t.answered {
		return nil, err
	}
	if t.conn != nil {
		_ = t.conn.Close(websocket.StatusTryAgainLater, fmt.Sprintf("%.30s", err)) // the client may be gone
	}
	return nil, nil
}

func (*tail) Begin(search.Head) {}

func (t *tail) Send(part []byte, _ bool) error {
	for record := range bytes.Lines(part) {
		if t.unread != nil || !bytes.HasSuffix(record, []byte("\n")) {
			t.unread = append(t.unread, record...)
			record = t.unread
		}
		if bytes.HasSuffix(record, []byte("\n")) {
			t.unread, t.err = nil, t.take(record)
		}
		if t.err != nil {
			return t.err
		}
	}
	return nil
}

// idOf returns the ID in a record, or "" if that is no log line. It adds any cluster's name, since two clusters can have one ID.
func idOf(record []byte) string {
	rest, isLine := bytes.CutPrefix(record, []byte(`{"id":"`))
	if !isLine {
		return ""
	}
	head, _, _ := bytes.Cut(rest, []byte(`,"dataset":"`))
	id, _, _ := bytes.Cut(head, []byte(`"`))
	_, cluster, _ := bytes.Cut(head, []byte(`,"cluster":`))
	return string(id) + string(cluster)
}

// take handles one whole record. It sends a message when that is full, and at a checkpoint.
func (t *tail) take(record []byte) error {
	id := idOf(record)
	var trailer api.Trailer
	if id == "" {
		if err := json.Unmarshal(record, &trailer); err != nil || trailer.Checkpoint == nil {
			return err
		}
	}
	if t.conn == nil {
		if err := t.accept(); err != nil {
			return err
		}
	}
	switch {
	case id == "":
		t.takeCheckpoint(trailer.Checkpoint)
		if len(t.streams.all) == 0 && time.Since(t.sentAt) < keepAliveEvery {
			return nil
		}
	case t.shown[id]:
		return nil
	default:
		if err := t.streams.addAll(record); err != nil || t.streams.size() < messageBytes {
			return err
		}
	}
	return t.flush()
}

func (t *tail) flush() error {
	defer t.release() // The first message has the stored lines.
	ctx, cancel := context.WithTimeout(t.ctx, writeTimeout)
	defer cancel()
	t.sentAt = time.Now()
	return t.conn.Write(ctx, websocket.MessageText, append(t.streams.appendTo([]byte("{"+t.streams.flags()+`"streams":`)), '}'))
}

// accept fetches the stored lines, and opens the WebSocket.
func (t *tail) accept() error {
	t.earlier.to = max(t.earlier.to, t.searches.Now())
	t.budget.Timeout -= max(t.timeLeft()-search.DefaultTimeout, 0) // New lines wait meanwhile.
	stored, err := (&answer{request: t.request}).lines(t.plan, t.earlier, "newest", t.limit)
	if err != nil {
		t.notify("the lines from before this tail began are left out: " + err.Error())
	}
	records := slices.Collect(bytes.Lines(stored))
	slices.Reverse(records)
	if err == nil {
		records = append(records, t.datedAhead()...)
	}
	for _, record := range records {
		t.shown[idOf(record)] = true
		if err := t.streams.addAll(record); err != nil {
			return err
		}
	}

	control := http.NewResponseController(t.writer)
	_ = errors.Join(control.SetReadDeadline(time.Time{}), control.SetWriteDeadline(time.Time{})) // Accept fails on such a writer too.
	t.answered, t.sentAt = true, time.Now()
	t.conn, err = websocket.Accept(t.writer, t.Request, &websocket.AcceptOptions{InsecureSkipVerify: true}) // The guard has checked the origin, and knows of proxies.
	if err == nil {
		context.AfterFunc(t.conn.CloseRead(t.ctx), t.stop)
	}
	return err
}

// datedAhead returns the lines that lie between the newest stored ones and the tail.
func (t *tail) datedAhead() [][]byte {
	ahead := span{t.earlier.to, t.earlier.to + min(int64(explore.BacklogAhead), math.MaxInt64-t.earlier.to)}
	stored, err := (&answer{request: t.request}).lines(t.plan, ahead, "oldest", explore.BacklogAheadLines)
	records := slices.Collect(bytes.Lines(stored))
	if err != nil || len(records) == explore.BacklogAheadLines {
		t.notify("a gap: lines that were stored before this tail began, and are dated ahead, may be left out")
	}
	return records
}

func (t *tail) takeCheckpoint(c *api.Checkpoint) {
	t.cursor = cmp.Or(c.Cursor, t.cursor)
	for _, gap := range c.Gaps {
		t.notify(fmt.Sprintf("a gap: lines of %s may be left out: %s", api.Missing{Cluster: gap.Cluster, Shard: gap.Shard}.Name(), gap.Reason))
	}
	if len(c.Missing) > 0 && !slices.EqualFunc(c.Missing, t.missing, func(a, b api.Missing) bool { return a.Name() == b.Name() }) {
		t.notify(partialError(c.Missing).describe() + ". Their lines will come late, or else a gap is reported")
	}
	t.missing = c.Missing
}

// notify adds a line of our own, since a tail's messages have no other place for a warning.
func (t *tail) notify(text string) {
	labels := appendSlot(appendSlot(nil, slot{label: query.DetectedLevelLabel, fixed: "warn"}), slot{label: query.ServiceLabel, fixed: "shardlight"})
	quoted := scan.AppendQuoted(nil, "shardlight: "+text)
	t.streams.add(&spelledLine{time: t.searches.Now(), message: string(quoted[1 : len(quoted)-1])}, &layout{ofStream: labels})
}
