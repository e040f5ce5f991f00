package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Prefix is the path under which a gateway serves backups.
const Prefix = "/api/v1/admin/backup/"

const (
	requestTimeout = time.Minute
	nodeTimeout    = 15 * time.Second
	// maxRequests bounds a gateway's memory, at about 8 MB for each.
	maxRequests    = 16
	writesInFlight = 64
	// A request with a body of up to smallBody waits its turn, for less than a snapshot waits for it.
	// A larger one is told to come again, since its unread body would hold up others on its connection.
	smallBody = 4 << 10
	turnWait  = sessionIdle * 3 / 4
)

// errBusy gets 429. Nothing has been done, and the same request will be served once others end.
var errBusy = errors.New("too many backups are under way")

// restoreVersion rises with any change to the requests of a restore, so that a command and a gateway can tell that they differ.
const restoreVersion = 2

// clusterInfo is the reply of "info".
type clusterInfo struct {
	Cluster string    `json:"cluster"`
	Shards  int       `json:"shards"`
	Revoked []string  `json:"revoked"`
	Now     time.Time `json:"now"`
	// Restores is the gateway's restoreVersion.
	Restores int `json:"restores"`
	// Restoring means that a restore is unfinished.
	Restoring bool `json:"restoring,omitempty"`
	// GrowthStep is as in msg.Export.
	GrowthStep uint64 `json:"growth_step"`
	// InDoubt names the shards that may lack saved lines.
	InDoubt []string `json:"in_doubt,omitempty"`
	// Deletes is how many the map lists.
	Deletes int `json:"deletes,omitempty"`
	// DeletedBefore is the map's.
	DeletedBefore int64 `json:"deleted_before,omitempty"`
	// WithoutQuery names the records that have not kept their queries.
	WithoutQuery []deletion.ID `json:"without_query,omitempty"`
	// Refilled is as in shardmap.Shard, for the shards that have been, by a loss or a restore. For one that still may be, it is now.
	Refilled map[line.ShardID]int64 `json:"refilled,omitempty"`
	// Strays is the map's.
	Strays shardmap.Strays `json:"strays,omitzero"`
	// Records names those of the deletes.
	Records []deletion.ID `json:"records,omitempty"`
	Removed Removals      `json:"removed,omitempty"`
	KeptSettings
	// TakesSettings is true from cluster version 4 on. The `restore` of release 0.3.3 needs it.
	TakesSettings bool `json:"takes_settings,omitempty"`
}

// snapshotPosition is a place in one replica's snapshot of a shard.
type snapshotPosition struct {
	Shard      line.ShardID    `json:"shard"`
	GrowthStep uint64          `json:"growth_step"` // as in msg.Export
	Since      int64           `json:"since"`
	Node       shardmap.NodeID `json:"node"` // 0 at the start
	Session    uint64          `json:"session"`
	After      line.Pos        `json:"after"`
}

// transfer is the reply of "read".
type transfer struct {
	Page []byte            `json:"page,omitempty"`
	Next *snapshotPosition `json:"next,omitempty"`
	// Deletions are those that the page's replica hides.
	Deletions []deletion.ID `json:"deletions,omitempty"`
	// Horizon is the map's.
	Horizon int64 `json:"horizon,omitempty"`
	// Datasets are as in Manifest.
	Datasets []string `json:"datasets,omitempty"`
}

// Gateway is a gateway's side of backup and restore.
type Gateway struct {
	Maps     shardmap.Source
	Security wire.Security
	Deletes  deletes.Committer
	Records  *deletes.Cache
	// Now returns the cluster's time in Unix nanoseconds, by which lines arrive.
	Now func(context.Context) (int64, error)
}

// invalid is a request that no retry can mend.
type invalid struct{ error }

// Handler serves the paths under Prefix.
func (g Gateway) Handler() http.Handler {
	slots := make(chan struct{}, maxRequests)
	mux := http.NewServeMux()
	mux.Handle("POST "+Prefix+"info", endpoint(g, slots, g.info))
	mux.Handle("POST "+Prefix+"read", endpoint(g, slots, g.read))
	mux.Handle("POST "+Prefix+"write", endpoint(g, slots, g.write))
	mux.Handle("POST "+Prefix+"read-deletion", endpoint(g, slots, g.readDeletion))
	mux.Handle("POST "+Prefix+"unlock-deletion", endpoint(g, slots, g.unlockDeletion))
	mux.Handle("POST "+Prefix+"spread-deletion", endpoint(g, slots, g.spreadDeletion))
	mux.Handle("POST "+Prefix+"commit-deletion", endpoint(g, slots, g.commitDeletion))
	mux.Handle("POST "+Prefix, endpoint(g, slots, func(context.Context, struct{}) (any, error) { return nil, invalid{ErrOtherRelease} }))
	return http.MaxBytesHandler(mux, 2*maxPageBytes) // a page, in base64
}

func endpoint[In any](g Gateway, slots chan struct{}, do func(context.Context, In) (any, error)) http.HandlerFunc {
	answer := func(r *http.Request) (any, error) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		var in In
		if err := json.NewDecoder(r.Body).Decode(&in); err != nil {
			return nil, invalid{err}
		}
		if g.Maps.Current() == nil {
			return nil, errors.New("the cluster is not running yet")
		}
		return do(ctx, in)
	}
	return func(w http.ResponseWriter, r *http.Request) {
		admitted := awaitSlot(r, slots)
		control, deadline := http.NewResponseController(w), time.Now().Add(2*requestTimeout)
		_, _ = control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline) // not every writer has deadlines
		defer control.SetWriteDeadline(time.Time{})                                  //nolint:errcheck // likewise
		var out any
		err := errBusy
		if admitted {
			defer func() { <-slots }()
			out, err = answer(r)
		}
		w.Header().Set("Content-Type", "application/json")
		if _, ok := errors.AsType[invalid](err); ok {
			w.WriteHeader(http.StatusBadRequest)
		} else if errors.Is(err, errBusy) {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		} else if err != nil {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		if err != nil {
			out = api.Error{Error: err.Error()}
		}
		_ = json.NewEncoder(w).Encode(out) // the client has gone
	}
}

// awaitSlot reports whether it has taken a slot. Those who wait are served in order.
func awaitSlot(r *http.Request, slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	if r.ContentLength < 0 || r.ContentLength > smallBody {
		return false
	}
	select {
	case slots <- struct{}{}:
		return true
	case <-time.After(turnWait):
	case <-r.Context().Done():
	}
	return false
}

func (g Gateway) info(ctx context.Context, _ struct{}) (any, error) {
	now, err := g.now(ctx)
	if err != nil {
		return nil, err
	}
	m := g.Maps.Current()
	// A backup lies wholly before the next fence, so that no shard that it leaves out has any line.
	step := m.GrowthStep()
	if m.LastGrowth().Fenced() {
		step--
	}
	info := clusterInfo{Cluster: m.Cluster, Shards: m.Written(), GrowthStep: step, Revoked: settings.Revoked.Names(m.Settings), Deletes: m.DeleteCount(), Now: time.Unix(0, now).UTC()}
	info.Refilled, info.DeletedBefore = map[line.ShardID]int64{}, m.DeletedBefore()
	info.Strays, info.Restoring = m.Strays(), len(m.Settings.UnfinishedRestores()) > 0
	info.Removed, info.KeptSettings = m.Removals(), keptSettings(m.Settings, g.Records.Keys.DeleteKeys())
	info.ClusterVersion, info.Restores, info.TakesSettings = m.ClusterVersion, restoreVersion, true
	for _, d := range m.Deletions {
		if d.NeedsRecord() {
			info.Records = append(info.Records, d.ID)
		}
		if d.LacksQuery() {
			info.WithoutQuery = append(info.WithoutQuery, d.ID)
		}
	}
	restored := m.Settings.LastRestore()
	if info.Restoring {
		restored = now
	}
	for _, s := range m.Shards {
		if s.InDoubt() {
			info.InDoubt, info.Refilled[s.ID] = append(info.InDoubt, fmt.Sprint(s.ID)), now
		} else if refilled := max(s.Refilled, restored); refilled != 0 {
			info.Refilled[s.ID] = refilled
		}
	}
	return info, nil
}

// now returns the arrival that a line sent now would get.
func (g Gateway) now(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	now, err := g.Now(ctx)
	if err != nil {
		return 0, errors.New("too few nodes are up to agree on the time")
	}
	return max(now, g.Maps.Current().Present), nil
}

// pool connects for one request. A page takes far longer than a handshake, and
// a gateway then holds no connections for work that it seldom does.
func (g Gateway) pool(lane wire.Lane) *wire.Pool {
	return wire.NewPool(wire.PoolConfig{Security: g.Security, Lane: lane})
}

func callNode(ctx context.Context, link *wire.Link, m msg.Message) (msg.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	return link.Call(ctx, m)
}

func (g Gateway) read(ctx context.Context, at snapshotPosition) (any, error) {
	entry := audit.EntryOf(ctx)
	entry.Request = fmt.Sprintf("shard=%d", at.Shard)
	m := g.Maps.Current()
	if int(at.Shard) >= len(m.Shards) || at.Node != 0 && m.Node(at.Node) == nil {
		return nil, invalid{errors.New("no such shard or node")}
	}
	if at.GrowthStep == 0 { // Release 0.1.0 sends none. It would keep no record of a delete, and notice no growth.
		return nil, invalid{errors.New("this shardlight is too old to back up the cluster; upgrade it to the cluster's release")}
	}
	nodes := []shardmap.NodeID{at.Node}
	if at.Node == 0 {
		nodes = m.Shards[at.Shard].Members
	}
	pool := g.pool(wire.Control)
	defer pool.Close()
	if at.Node == 0 && at.Since != 0 {
		since, err := g.reachBack(ctx, pool, m, at.Shard, at.Since)
		if err != nil {
			return nil, err
		}
		at.Since = since
	}
	exported, from, err := askMembers(ctx, pool, m, nodes, &msg.Export{Shard: at.Shard, Session: at.Session, After: at.After, Since: at.Since, GrowthStep: at.GrowthStep})
	if err != nil {
		return nil, err
	}
	out := transfer{Deletions: exported.Deletions, Horizon: g.Maps.Current().Horizon}
	if len(exported.Batches) > 0 {
		read := &page{at.Shard, exported.Batches, exported.Blanks}
		out.Datasets, err = datasetsOf(g.Maps.Current().Settings, read.batches)
		if err != nil {
			return nil, err
		}
		out.Page, entry.Lines = read.encode(), read.lines()
	}
	if !exported.Done {
		out.Next = &snapshotPosition{Shard: at.Shard, GrowthStep: at.GrowthStep, Since: at.Since, Node: from, Session: exported.Session, After: exported.UpTo}
	}
	return out, nil
}

// askMembers tries the nodes in a random order, and returns the first reply and who gave it.
func askMembers(ctx context.Context, pool *wire.Pool, m *shardmap.Map, nodes []shardmap.NodeID, request *msg.Export) (*msg.Exported, shardmap.NodeID, error) {
	failures := make([]error, 0, len(nodes))
	for _, i := range rand.Perm(len(nodes)) {
		reply, err := callNode(ctx, pool.Link(wire.NodeTarget(m, nodes[i])), request)
		if exported, ok := reply.(*msg.Exported); ok {
			return exported, nodes[i], nil
		}
		if err != nil && strings.HasSuffix(err.Error(), errBusy.Error()) { // which arrives as text
			err = errBusy
		}
		failures = append(failures, fmt.Errorf("%s: %w", m.Name(nodes[i]), err))
	}
	return nil, 0, cmp.Or(errors.Join(failures...), errors.New("its replicas are changing"))
}
