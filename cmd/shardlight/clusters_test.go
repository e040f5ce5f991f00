package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestCommandsSpanClusters(t *testing.T) {
	t.Parallel()
	small := clustertest.Options{Shards: 2, InMemory: true}
	eu, us := clustertest.StartPair(t, small, small)
	start := time.Now().Add(-time.Minute)
	line := func(second time.Duration, message string) clustertest.Record {
		return clustertest.Record{"time": start.Add(second * time.Second), "host": "web-1", "level": "info", "message": message}
	}
	eu.Save(line(0, "paris"), line(2, "rome"))
	us.Save(line(1, "boston"), line(3, "denver"))
	expect := func(code int, command string, wanted ...string) (r clustertest.Result) {
		t.Helper()
		clustertest.Eventually(t, command, func() error {
			if r = eu.Run(strings.Fields(command)...); r.Code != code {
				return errors.New(r.Stdout + r.Stderr)
			}
			return nil
		})
		for _, want := range wanted {
			if !strings.Contains(r.Stdout+r.Stderr, want) {
				t.Errorf("%s lacks %q:\n%s%s", command, want, r.Stdout, r.Stderr)
			}
		}
		return r
	}
	exactly := func(command, want string) {
		t.Helper()
		if got := expect(0, command).Stdout; got != want {
			t.Errorf("%s printed %q, want %q", command, got, want)
		}
	}

	exactly("search * --fields message", "paris\nrome\n")
	exactly("search * --cluster * --fields shardlight_cluster,message", "eu\tparis\nus\tboston\neu\trome\nus\tdenver\n")
	exactly("search denver --cluster eu --cluster us -C 1 --fields message", "  boston\n> denver\n")
	exactly("count * --cluster eu,us", "4\n")
	expect(0, "search * --cluster *", " [eu] info  paris", " [us] info  boston")
	expect(0, "search * --cluster us -o csv", `"time","shardlight_cluster","level"`, `"us","info","boston"`)
	expect(0, "overview * --cluster *", "[us]")
	expect(0, "patterns * --cluster us", "boston")
	expect(0, "saved add both boston --cluster eu,us", "--cluster eu,us")
	expect(0, "saved open both", "[us] info  boston")
	if got := eu.Run("tail", "boston", "--cluster", "*", "--newest", "5", "--timeout", "3s"); strings.Count(got.Stdout, "[us] info  boston") != 1 {
		t.Errorf("a tail printed %+v", got)
	}
	expect(1, "search * --cluster asia", "the clusters are: eu, us")
	expect(1, "admin delete boston --cluster us", "unknown flag")

	us.Gateways[0].Kill()
	for _, command := range []string{"search *", "search * -n 5 -C 1", "count *", "overview *", "patterns *", "fields"} {
		expect(exitPartial, command+" --cluster * --timeout 1s", "(us missing, eu complete)", "2 of 4 shards", "shards 0-1 of us: ")
	}
}

func TestALaterRequestsMissingShardsGoToTheirCluster(t *testing.T) {
	lost := api.Missing{Cluster: "us", Shard: 1, Reason: "slow"}
	whole := func(name string) api.ClusterVerdict {
		return api.ClusterVerdict{Name: name, Status: api.Complete, Answered: []int{0, 1}}
	}
	later := api.Summary{Status: api.Partial, Answered: []int{0, 1}, Missing: []api.Missing{lost}, Clusters: []api.ClusterVerdict{
		whole("eu"), {Name: "us", Status: api.Partial, Answered: []int{0}, Missing: []api.Missing{lost}},
	}}
	got := api.Summary{Status: api.Complete, Answered: []int{0, 1}, Clusters: []api.ClusterVerdict{whole("eu"), whole("us")}}
	addMissing(&got, &later)
	if diff := cmp.Diff(later, got); diff != "" {
		t.Error(diff)
	}
	addMissing(&got, unanswered(&got, "no time"))
	if verdicts := got.ClusterVerdicts(); verdicts != "eu missing, us missing" || len(got.Missing) != 4 || len(got.Answered) != 0 {
		t.Errorf("%s: %+v", verdicts, got)
	}
}
