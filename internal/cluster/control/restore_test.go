package control

import (
	"context"
	"fmt"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func restorableMap(t *testing.T) *shardmap.Map {
	m := formedMap(t, 6)
	m.ClusterVersion = shardmap.VersionReceipts
	return m
}

// Commands begin, finish and are interrupted in any order, as the parts of a backup are on several machines. No shard's
// configuration changes meanwhile, since one that stopped serving beside a cut could be neither mended nor safely re-formed.
func TestARestoreIsUnfinishedUntilEachOfItsBackupsIsSaved(t *testing.T) {
	m := restorableMap(t)
	rapid.Check(t, func(t *rapid.T) {
		c, d := &controller{member: &Member{env: new(member.Env)}, roster: newRoster()}, &draft{base: m}
		c.roster.adopt(m)
		latest := map[string]int64{"a": 30, "b": 10, "c": 20}
		owed := map[string]bool{}
		var running []api.AdminRequest
		for range 30 {
			var err error
			if at := rapid.IntRange(0, len(running)).Draw(t, "command"); at < len(running) {
				_, err = finishRestore(c, d, running[at])
				for _, id := range running[at].Restore.Backups {
					delete(owed, id)
				}
				running = slices.Delete(running, at, at+1)
			} else {
				r := &api.Restore{Source: "s", Backups: rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c"}), 1, 2).Draw(t, "backups")}
				for _, id := range r.Backups {
					owed[id], r.Latest = true, max(r.Latest, latest[id])
				}
				running = append(running, api.AdminRequest{Restore: r})
				err = c.recordRestore(d, running[at])
			}
			got := d.read().Settings.UnfinishedRestores()
			if err != nil || len(got) != min(len(owed), 1) || !reflect.DeepEqual(d.read().Shards, m.Shards) {
				t.Fatalf("%v are owed, and the map has %+v: %v", owed, got, err)
			}
			for id := range owed {
				if got[0].Latest < latest[id] || !slices.Contains(got[0].Datasets, settings.DefaultDataset) {
					t.Fatalf("%+v does not cover the lines of %s", got, id)
				}
			}
		}
	})
}

func TestWhichClustersMayTakeARestore(t *testing.T) {
	f := func(into, refusal string, change func(*shardmap.Map)) {
		t.Helper()
		m := restorableMap(t)
		m.Settings = m.Settings.With(1, settings.Datasets.Put("old", settings.Dataset{}), settings.Datasets.Put("payments", settings.Dataset{}))
		change(m)
		err := mayRestore(m, &api.Restore{Source: "s", Into: into, Datasets: []string{"payments"}})
		if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("got %v, want %q", err, refusal)
		}
	}
	doubt := func(kind shardmap.DoubtKind) func(*shardmap.Map) {
		return func(m *shardmap.Map) { m.Shards[1] = m.Shards[1].Question(shardmap.Doubt{Until: 1, Kind: kind}) }
	}
	f("", "", doubt(shardmap.DoubtRestore))
	f("", "has lost lines", doubt(shardmap.DoubtLoss))
	f("old", "", doubt(shardmap.DoubtLoss))
	f("payments", "of their own", func(*shardmap.Map) {})
	f("old", "upgraded", func(m *shardmap.Map) { m.ClusterVersion = shardmap.FloorClusterVersion })
}

func TestAPartIsNotRefusedForTheLinesOfOneThatBeganMeanwhile(t *testing.T) {
	nodes, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer nodes.Close()
	m := restorableMap(t)
	for i := range m.Nodes {
		m.Nodes[i].Address = nodes.Addr().String()
	}
	ctx, endCheck := context.WithCancel(t.Context())
	defer endCheck()
	c := &controller{member: &Member{ctx: ctx, env: new(member.Env)}, roster: newRoster(), current: m}
	c.roster.adopt(m)
	part := func(id string) api.AdminRequest {
		return api.AdminRequest{Restore: &api.Restore{Source: "s", Backups: []string{id}}}
	}
	refusal := make(chan error)
	go func() {
		_, err := c.beginRestore(ticket{}, part("late"))
		refusal <- err
	}()

	checking, err := nodes.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer checking.Close()
	d := &draft{base: m}
	if err := c.recordRestore(d, part("early")); err != nil {
		t.Fatal(err)
	}
	c.mu.Lock()
	c.current = d.read()
	c.mu.Unlock()
	endCheck() // It has not shown the cluster to be empty.
	if err := <-refusal; err != nil {
		t.Error(err)
	}
}
