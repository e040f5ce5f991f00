package control

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// loneController has a real etcd, which holds its map. Nothing else writes there.
func loneController(t *testing.T) *controller {
	const url = "http://127.0.0.1:0"
	env := &member.Env{Log: slog.New(slog.DiscardHandler)}
	env.Name, env.Dir = "c0", t.TempDir()
	m := &Member{env: env, metrics: newMetrics(prometheus.NewRegistry()), peerURL: url, listenURL: url}
	e, err := m.startEtcd(decision{entry: found, founding: msg.Founding{Members: []msg.ControlMember{{Name: env.Name, PeerURL: url}}}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(e.stop)
	<-e.Server.ReadyNotify()
	first := formedMap(t, 3)
	revision, err := e.store(t.Context(), first, true, 0)
	if err != nil {
		t.Fatal(err)
	}
	c := newController(m, e, revision)
	c.install(first)
	return c
}

// issueEpoch has a tick give out a new epoch.
func (c *controller) issueEpoch(ctx context.Context) error {
	c.requests = []*adminCall{{committed: make(chan struct{}), run: func(_ *controller, d *draft, _ api.AdminRequest) (string, error) {
		d.edit().Shards[0].Epoch++
		return "", nil
	}}}
	return c.tick(ctx, tickInterval)
}

// Its etcd still takes it for the leader, as it would beside a member on an old disk.
func TestAControllerThatWasFrozenCommitsNothingAndVouchesForNothing(t *testing.T) {
	t.Parallel()
	c := loneController(t)
	c.sure.Store(true)
	c.member.controller.Store(c)
	c.awakeAt.Store(new(time.Now().Add(-2 * maxFreeze)))
	c.noteAwake()
	if c.member.checkedStanding().Sure {
		t.Error("it makes witnesses of those who ask")
	}
	version := c.current.Version
	if err := c.issueEpoch(t.Context()); !errors.Is(err, errFrozen) {
		t.Errorf("its tick ends with %v", err)
	}
	if stored, err := c.etcd.peek(t.Context()); err != nil || stored.Version != version {
		t.Errorf("etcd has %+v, %v", stored, err)
	}
}

func TestOneMoreEntryFollowsAnEpochBeforeItIsGivenOut(t *testing.T) {
	t.Parallel()
	c := loneController(t)
	before := c.etcd.Server.CommittedIndex()
	const epochs = 5 // more than the entries that etcd makes for itself
	for range epochs {
		if err := c.issueEpoch(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if entries := c.etcd.Server.CommittedIndex() - before; entries < 2*epochs {
		t.Errorf("%d entries were committed", entries)
	}
}
