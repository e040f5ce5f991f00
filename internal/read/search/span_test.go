package search

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/remote"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// threeClusters are rigs. The gateway of eu reads all three, and its name lies between the others'.
type threeClusters struct{ ap, eu, us *rig }

func newThreeClusters(t *testing.T, c rigConfig) (all threeClusters) {
	text := "clusters:\n  self: eu\n  remotes:\n"
	for name, r := range map[string]**rig{"ap": &all.ap, "us": &all.us} {
		c.clusterID = name
		*r = newRig(t, c)
		mux := http.NewServeMux()
		mux.Handle("POST "+msg.SourcePath, (*r).service.Source(nil))
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		text += fmt.Sprintf("    %s: {urls: [%q]}\n", name, server.URL)
	}
	file, err := settings.ParseFile(text)
	if err != nil {
		t.Fatal(err)
	}
	known, err := file.Apply(settings.Set{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	c.clusterID, c.editMap = "eu", func(m *shardmap.Map) { m.Settings = known }
	c.config.Remotes = remote.New(remote.Config{Current: func() (string, settings.Set) { return "eu", known }})
	all.eu = newRig(t, c)
	all.eu.cluster = "*"
	return all
}

// checkClusters is checkSummary for an answer that spans clusters.
func (r *rig) checkClusters(s *api.Summary) {
	r.t.Helper()
	missing, whole := 0, true
	for _, c := range s.Clusters {
		named := slices.Sorted(slices.Values(slices.Concat(c.Answered, missingShards(api.Summary{Missing: c.Missing}))))
		missing, whole = missing+len(c.Missing), whole && c.Status == api.Complete
		if len(slices.Compact(named)) != len(c.Answered)+len(c.Missing) || (c.Status == api.Complete) != (len(c.Missing) == 0) {
			r.t.Fatalf("the verdict on %s does not add up: %+v", c.Name, s)
		}
	}
	if missing != len(s.Missing) || whole != (s.Status == api.Complete) {
		r.t.Fatalf("the summary is not that of its clusters: %+v", s)
	}
}

// The naive evaluator has the lines of all three clusters, as one cluster would.
func TestPipelinesSpanClusters(t *testing.T) {
	t.Parallel()
	for _, config := range []rigConfig{{shards: 3}, cramped(rigConfig{shards: 2})} {
		seed := rand.Uint64()
		t.Log("seed", seed)
		all := newThreeClusters(t, config)
		d := &drawer{Rand: rand.New(rand.NewPCG(seed, 0))}
		before := new(rig)
		for _, r := range []*rig{all.ap, all.us, all.eu} {
			r.batches, r.lines, d.rig, d.all, before = before.batches, before.lines, r, nil, r
			d.fill()
		}
		for range short.Trials(40) {
			d.checkRows()
		}
	}
}

// sameEverywhere gives the three clusters lines with the same keys, and returns them in order.
func (all threeClusters) sameEverywhere(perShard int, message string) (want []string) {
	for _, r := range []*rig{all.ap, all.eu, all.us} {
		r.fill(perShard, message)
	}
	for _, id := range all.eu.allIDs() {
		want = append(want, id+" ap", id+" eu", id+" us")
	}
	return want
}

func withClusters(lines []api.Line) (ids []string) {
	for _, l := range lines {
		ids = append(ids, l.ID+" "+l.Cluster)
	}
	return ids
}

// pages follows the cursors, and returns the lines from the oldest on.
func (r *rig) pages(end string, size int, order string, params ...any) (lines []api.Line, last api.Summary) {
	for first := true; first || last.Next != ""; first = false {
		var page []api.Line
		page, last = r.search(append([]any{"q", "*", end, size, "order", order, "cursor", last.Next}, params...)...)
		if order == "desc" {
			slices.Reverse(page)
		}
		if end == "newest" {
			lines, page = page, lines
		}
		lines = append(lines, page...)
	}
	return lines, last
}

func TestEqualKeysInSeveralClustersAreSeveralLines(t *testing.T) {
	t.Parallel()
	all := newThreeClusters(t, rigConfig{shards: 2})
	want := all.sameEverywhere(10, "shipped three times")
	if got, s := all.eu.search("q", "*"); !slices.Equal(withClusters(got), want) || s.Status != api.Complete || len(s.Clusters) != 3 {
		t.Fatalf("an export has %v: %+v", withClusters(got), s)
	}
	for _, end := range []string{"newest", "oldest"} {
		for _, order := range []string{"asc", "desc"} {
			if got, s := all.eu.pages(end, 7, order); !slices.Equal(withClusters(got), want) || s.Status != api.Complete {
				t.Errorf("pages from the %s, in %s order, have %v: %+v", end, order, withClusters(got), s)
			}
		}
	}
	for _, clusters := range []string{"eu", "us", "ap,us", "us,eu"} {
		some := slices.DeleteFunc(slices.Clone(want), func(id string) bool { return !strings.Contains(clusters, id[len(id)-2:]) })
		got, _ := all.eu.pages("newest", 7, "asc", "cluster", clusters)
		if count := all.eu.count("q", "*", "cluster", clusters); !slices.Equal(withClusters(got), some) || count.Total != int64(len(some)) {
			t.Errorf("%s: %d lines are counted, and pages have %v", clusters, count.Total, withClusters(got))
		}
	}
	if got, s := all.eu.search("q", "*", "cluster", ""); len(got) != len(want)/3 || got[0].Cluster != "" || s.Clusters != nil {
		t.Errorf("a search that names no cluster has %v: %+v", withClusters(got), s)
	}
	_, first := all.eu.search("q", "*", "newest", 1)
	all.eu.refuses("search", "another search", "q", "*", "newest", 1, "cursor", first.Next, "cluster", "eu,us")
	all.eu.refuses("count", "none of the clusters has a dataset", "q", "*", "dataset", "nowhere")
}

// Such a page is found by one scan and sent by another, and both of its ends fall between equal keys.
func TestLargeReversedPagesSpanClusters(t *testing.T) {
	t.Parallel()
	all := newThreeClusters(t, rigConfig{shards: 2})
	want := all.sameEverywhere(50, strings.Repeat("x", 160<<10))
	if got, s := all.eu.pages("newest", 140, "asc"); !slices.Equal(withClusters(got), want) || s.Status != api.Complete {
		t.Fatalf("%d lines of %d: %+v", len(got), len(want), s)
	}
}

// A remote has more values than its credit, and so has to be asked again.
func TestCountsOfManyValuesSpanClusters(t *testing.T) {
	t.Parallel()
	all, one := newThreeClusters(t, rigConfig{shards: 2}), newRig(t, rigConfig{shards: 2})
	rng := rand.New(rand.NewPCG(1, 2))
	for _, r := range []*rig{all.ap, all.eu, all.us} {
		for shard := range r.stores {
			records := make([]line.Record, 10_000)
			for i := range records {
				user := fmt.Sprintf("%0100d", int(1/(rng.Float64()*rng.Float64()*rng.Float64()*rng.Float64()*rng.Float64()*rng.Float64()*rng.Float64()*rng.Float64()+1e-12)))
				records[i] = line.Record{Time: at(i), Message: "paid", Fields: fieldsOf("user", user, "ms", fmt.Sprint(rng.IntN(1e6)))}
			}
			r.save(records, shard, shard)
			one.save(records, shard, shard)
		}
	}
	got, want := all.eu.count("q", "*", "by", "user"), one.count("q", "*", "by", "user")
	if same := min(len(got.Buckets), len(want.Buckets)); got.Total != want.Total || same < 1000 || !reflect.DeepEqual(got.Buckets[:same], want.Buckets[:same]) {
		t.Errorf("%d values in %d lines, want %d in %d", len(got.Buckets), got.Total, len(want.Buckets), want.Total)
	}
	for _, stages := range []string{
		"stats count() by user | top 10", "stats count(), p99(ms) by user | top 10", "stats max(ms) by user | top 10", "stats sum(ms) by user | top 10",
		"stats count() by user | stats count()", "stats distinct(user)", "user:in(* | stats count() by user | top 3 | fields user) | stats count()",
	} {
		q := stages
		if !strings.HasPrefix(q, "user:") {
			q = "* | " + q
		}
		got, want := all.eu.stats("q", q), one.stats("q", q)
		if !reflect.DeepEqual(got.Rows, want.Rows) || got.Summary.Status != api.Complete {
			t.Errorf("%s: %+v, want %+v", q, got, want.Rows)
		}
	}
}

func TestPatternsSpanClusters(t *testing.T) {
	t.Parallel()
	all := newThreeClusters(t, rigConfig{shards: 2})
	before, clusterOf := new(rig), map[string]string{}
	for i, r := range []*rig{all.ap, all.us, all.eu} {
		r.batches, r.lines, before = before.batches, before.lines, r
		records := make([]line.Record, 400)
		for k := range records {
			records[k] = line.Record{Time: at(k * 37 % 5000), Message: variedMessage(k * (i + 1))}
		}
		r.save(records[:200], 0, 0)
		r.save(records[200:], 0, 0, 1)
		for _, l := range r.lines[400*i:] {
			clusterOf[l.ID.String()] = []string{"ap", "us", "eu"}[i]
		}
	}
	for _, limit := range []int{3, 1000} {
		got := all.eu.patterns("q", "*", "from", rfc(at(2500)), "to", rfc(at(5000)), "compare", "2500ms", "step", "1s", "limit", limit)
		all.eu.checkPatterns(got, "*", at(2500), at(5000), 2500*time.Millisecond, time.Second)
		for _, p := range got.Patterns {
			if p.Sample.Cluster != clusterOf[p.Sample.ID] {
				t.Errorf("a sample of %s is %+v", clusterOf[p.Sample.ID], p.Sample)
			}
		}
	}
}

func TestSortedLinesSpanClusters(t *testing.T) {
	t.Parallel()
	for _, message := range []string{"shipped three times", strings.Repeat("x", 400<<10)} { // The long lines take several rounds.
		all := newThreeClusters(t, rigConfig{shards: 2})
		want := all.sameEverywhere(20, message)
		for _, limit := range []int{1, 2, 100, 200} {
			got, s := all.eu.search("q", fmt.Sprint("* | sort by time | limit ", limit))
			if !slices.Equal(withClusters(got), want[:min(limit, len(want))]) || s.Status != api.Complete || s.More != (limit < len(want)) {
				t.Fatalf("the first %d lines are %v: %+v", limit, withClusters(got), s)
			}
			for i, l := range got {
				if l.Shard != i/3%2 || l.Dataset != line.DefaultDataset {
					t.Fatalf("line %d is of shard %d and the dataset %q", i, l.Shard, l.Dataset)
				}
			}
		}
		if got, _ := all.eu.search("q", "* | sort by shardlight_cluster desc | limit 41", "cluster", "ap,us"); len(got) != 41 || got[39].Cluster != "us" || got[40].Cluster != "ap" {
			t.Errorf("sorted by cluster, the lines are %v", withClusters(got))
		}
	}
}

func TestAlertRulesSpanClustersAndUnlistedReadsRefuse(t *testing.T) {
	t.Parallel()
	all := newThreeClusters(t, rigConfig{shards: 1})
	all.sameEverywhere(10, "failed")
	for clusters, want := range map[string]float64{"": 10, "us": 10, "*": 30} {
		reply, err := all.eu.service.Evaluate(t.Context(), clusters, "failed", base, base.Add(time.Hour), time.Minute)
		if err != nil || reply.Summary.Status != api.Complete || *reply.Rows[0].Values["count()"] != want {
			t.Errorf("in %q: %+v, %v", clusters, reply, err)
		}
	}
	for clusters, want := range map[string]int{"eu": http.StatusOK, "eu,us": http.StatusBadRequest, "*": http.StatusBadRequest} {
		answer := httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodGet, "/api/v1/count?q=*&from="+rfc(at(0))+"&to="+rfc(at(1000))+"&cluster="+clusters, nil)
		if all.eu.service.Endpoint("unlisted", count).ServeHTTP(answer, request); answer.Code != want {
			t.Errorf("in %q, a read that does not span gives %d %s", clusters, answer.Code, answer.Body)
		}
	}
}
