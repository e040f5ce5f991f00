package search

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Shard 0 has no line that claims an origin, shard 1 has a few, and in shard 2 all do. Each has a sealed table and fresh lines.
func newRigWithImpostors(t *testing.T) (r *rig, lines int64) {
	r = newRig(t, rigConfig{shards: 3, sealLines: 500})
	for shard, every := range []int{0, 300, 1} {
		for _, n := range []int{600, 50} {
			records := make([]line.Record, n)
			for i := range records {
				records[i] = line.Record{Time: at(i), Message: `{"shardlight_cluster":"us"} shardlight_cluster=us shardlight_cluster:us`, Fields: fieldsOf("host", "a")}
				if every > 0 && i%every == 0 {
					records[i].Fields = fieldsOf("host", "a", query.ClusterField, "us")
				}
			}
			r.save(records, shard, shard)
		}
	}
	return r, int64(len(r.lines))
}

func TestNoLineOverridesItsOrigin(t *testing.T) {
	r, all := newRigWithImpostors(t)
	spell := strings.NewReplacer("ORIGIN", query.ClusterField).Replace
	for q, want := range map[string]int64{
		"ORIGIN:local": all, "ORIGIN:=local": all, "ORIGIN:lo*": all, "ORIGIN:*": all, "ORIGIN!=us": all, "-ORIGIN:us": all, "ORIGIN:(us OR local)": all,
		"ORIGIN:us": 0, "ORIGIN=us": 0, "ORIGIN: us": 0, "ORIGIN!=local": 0, "* | json | where ORIGIN:us": 0, "* | rename ORIGIN as o | where o:local": all,
		"ORIGIN:in(* | fields ORIGIN)": all, "host:in(ORIGIN:us | fields host)": 0,
	} {
		if got := r.count("q", spell(q)); got.Total != want || len(got.Summary.Missing) > 0 || strings.Contains(fmt.Sprint(got.Summary.Hints), "has the field") {
			t.Errorf("%s counts %d lines, want %d: %+v", q, got.Total, want, got.Summary)
		}
	}
	for _, q := range []string{"*", "* | json", "* | rename host as ORIGIN", "* | fields host", "*" + strings.Repeat(" | logfmt", query.MaxStages)} {
		for _, step := range []string{"", "1h"} {
			if got := r.count("q", spell(q), "by", query.ClusterField, "step", step).Buckets; len(got) != 1 || *got[0].Value != "local" || got[0].Count != all {
				t.Errorf("%.40s has the buckets %+v", q, got)
			}
		}
	}
	for _, q := range []string{"* | stats count() as n by ORIGIN", "* | stats count() as n, max(time) by host, ORIGIN", "* | json | stats count() if (ORIGIN:local) as n by ORIGIN"} {
		if got := r.stats("q", spell(q)).Rows; len(got) != 1 || got[0].By[query.ClusterField] != "local" || *got[0].Values["n"] != float64(all) {
			t.Errorf("%s has the rows %+v", q, got)
		}
	}
}

// Neither runs through a gateway, so the field would be one that lines lack.
func TestDeletesAndRulesCannotTestTheOrigin(t *testing.T) {
	q := syntax.MustParse("secret -shardlight_cluster:local")
	if q.RefuseForDelete() == nil || q.RefuseForNewRule() == nil {
		t.Error("the filter is taken")
	}
}

func TestTheOriginAwaitsTheUpgrade(t *testing.T) {
	r := newRig(t, rigConfig{shards: 1, editMap: func(m *shardmap.Map) { m.ClusterVersion = shardmap.VersionRemotes - 1 }})
	r.refuses("count", "until every member has been upgraded", "q", "*", "by", query.ClusterField)
}

func BenchmarkCountByOrigin(b *testing.B) {
	r := newRig(b, rigConfig{shards: 3, sealLines: 50_000})
	r.fill(200_000, "paid")
	for i := 0; b.Loop(); i++ {
		r.count("q", "*", "by", query.ClusterField, "step", "10s", "from", rfc(at(i)))
	}
}
