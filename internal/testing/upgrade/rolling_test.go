//go:build external

package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

const (
	settingsBefore = `{datasets: {default: {}, payments: {}}, rules: [{match: "level:debug", drop: true}, {match: "service:=payments", dataset: payments}]}`
	settingsAfter  = `{datasets: {default: {}, payments: {}}, rules: [{match: "level:debug", drop: true}, {match: "service:=web", dataset: payments}]}`
	// keptLines is how many of a request's lines both settings keep.
	keptLines = 20
)

// traffic sends each request to both gateways, as a retry would go, and checks both gateways' answers after each.
type traffic struct {
	// gateways each prefer another gateway, and fail over to the other.
	gateways []*client.Client
	sent     []client.IngestRequest
}

func newTraffic(t *testing.T, c *clustertest.Cluster) *traffic {
	tr := new(traffic)
	for _, urls := range [][]string{{c.Gateways[0].URL, c.Gateways[1].URL}, {c.Gateways[1].URL, c.Gateways[0].URL}} {
		gateway, err := client.New(client.Config{URLs: urls})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(gateway.Close)
		tr.gateways = append(tr.gateways, gateway)
	}
	return tr
}

func (tr *traffic) send(request client.IngestRequest) error {
	ctx, cancel := context.WithTimeout(context.Background(), clustertest.Patience)
	defer cancel()
	for _, gateway := range tr.gateways {
		if _, err := gateway.Ingest(ctx, request); err != nil {
			return fmt.Errorf("request %s: %w", request.Key, err)
		}
	}
	return nil
}

func (tr *traffic) sendNext() error {
	number, now := len(tr.sent), time.Now().Format(time.RFC3339Nano)
	body := fmt.Appendf(nil, `{"time":%q,"level":"debug","message":"line to drop"}`+"\n", now)
	for i := range keptLines {
		body = fmt.Appendf(body, `{"time":%q,"service":%q,"message":"line %d.%d"}`+"\n", now, []string{"web", "payments"}[i%2], number, i)
	}
	tr.sent = append(tr.sent, client.IngestRequest{Body: body, Key: fmt.Sprint(number)})
	slices.Reverse(tr.gateways) // so that each release gets first tries
	return tr.send(tr.sent[number])
}

// check requires a complete answer from each gateway, with every kept line once.
func (tr *traffic) check() error {
	want := keptLines * len(tr.sent)
	for _, gateway := range tr.gateways {
		lines, summary, err := gateway.SearchAll(context.Background(), client.SearchRequest{Query: "line", From: "1h", Timeout: time.Minute})
		if err != nil {
			return err
		}
		seen := map[string]bool{}
		for _, l := range lines {
			seen[l.Message] = true
		}
		if summary.Status != "complete" || len(lines) != want || len(seen) != want {
			return fmt.Errorf("%d lines, %d different, of %d saved: %+v", len(lines), len(seen), want, summary)
		}
	}
	return nil
}

// during keeps sending and checking until do has returned.
func (tr *traffic) during(t *testing.T, do func()) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			err := tr.sendNext()
			if err == nil {
				err = tr.check()
			}
			if err != nil {
				t.Error(err)
				return
			}
		}
	})
	do()
}

func TestTheUpgradeRollsUnderLoad(t *testing.T) { forEach(t, rolling, rollInEachOrder) }

func rollInEachOrder(t *testing.T, old string) {
	current := clustertest.Binary(t)
	for name, orderOf := range map[string]func(c *clustertest.Cluster) []*clustertest.Member{
		"gateways last": func(c *clustertest.Cluster) []*clustertest.Member {
			return slices.Concat(c.Controls, c.Nodes, c.Gateways)
		},
		"nodes last": func(c *clustertest.Cluster) []*clustertest.Member {
			return slices.Concat(c.Gateways[1:], c.Controls, c.Nodes[1:], c.Gateways[:1], c.Nodes[:1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{Nodes: 4, Gateways: 2, Program: old, InMemory: true})
			roll(t, c, orderOf(c), old, current)
		})
	}
}

func roll(t *testing.T, c *clustertest.Cluster, order []*clustertest.Member, old, current string) {
	restartWith := func(program string, members ...*clustertest.Member) {
		for _, m := range members {
			m.Stop()
			m.Argv[0] = program
			m.Start()
			if m.URL != "" {
				clustertest.Eventually(t, m.Name+" to be ready", func() error { return m.Client().Call(t.Context(), "GET", "/ready", nil, nil) })
			}
			c.WaitFor(m.Name+" to return", func(s *api.Cluster) bool {
				return diagnose.Settled(s) && !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return !n.Up })
			})
		}
	}
	run(t, c, "admin", "apply", fileWith(t, settingsBefore), "--yes")
	first, tr, last := c.Status().ClusterVersion, newTraffic(t, c), len(order)-1

	tr.during(t, func() {
		restartWith(current, order[:last]...)
		if first < int(shardmap.VersionReceipts) {
			if said := c.Run("admin", "apply", fileWith(t, settingsAfter), "--yes"); said.Code == 0 || !strings.Contains(said.Stderr, "upgrade") {
				t.Errorf("a change of rules beside a member that keeps no receipts gave %+v", said)
			}
		}
		if got := c.Status().ClusterVersion; got != first {
			t.Errorf("beside an old member, the cluster version went from %d to %d", first, got)
		}
		back := c.Nodes[1] // There is still a way back.
		restartWith(old, back)
		restartWith(current, back, order[last])
		c.WaitFor("the cluster version to rise", func(s *api.Cluster) bool { return s.ClusterVersion == int(shardmap.SupportedClusterVersion) })
	})
	if t.Failed() {
		return
	}

	// Retries from all through the upgrade are stored once. So are those that also cross a change of rules, whether or not they have a receipt.
	for i, request := range tr.sent {
		if i%4 < 2 { // The gateways take turns at first tries, and each half has some of both.
			must(t, tr.send(request))
		}
	}
	must(t, tr.check())
	c.Up.Argv[0] = current
	must(t, tr.sendNext())
	run(t, c, "admin", "apply", fileWith(t, settingsAfter), "--yes")
	for _, request := range tr.sent {
		must(t, tr.send(request))
	}
	must(t, tr.check())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
