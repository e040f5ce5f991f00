package mcp_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestToolsSpanClusters(t *testing.T) {
	t.Parallel()
	small := clustertest.Options{Shards: 2, InMemory: true}
	eu, us := clustertest.StartPair(t, small, small)
	eu.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "paris"})
	us.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "boston"})
	a := connect(t, overHTTP(t, &http.Transport{}, "", eu.URL()), nil)

	if r := a.whole("count", args{}); r.Total != 1 {
		t.Errorf("the default is not this cluster: %s", r.text)
	}
	if r := a.whole("count", args{"cluster": "*"}); r.Total != 2 || !strings.Contains(r.text, `"clusters":{"eu":"complete","us":"complete"}`) {
		t.Errorf("the clusters are not listed: %s", r.text)
	}
	found := a.whole("search", args{"q": "boston", "cluster": []string{"eu", "us"}})
	if len(found.Lines) != 1 || found.Lines[0].Cluster != "us" {
		t.Fatalf("the line does not say its cluster: %s", found.text)
	}
	if r := a.whole("context", around(found.Lines[0], args{"cluster": "us"})); len(r.Lines) != 1 || r.Lines[0].Message != "boston" {
		t.Errorf("the context is not the remote's: %s", r.text)
	}

	kept := connect(t, overStdio(t, nil, "--url", eu.URL(), "--cluster", "us"), nil)
	for _, arguments := range []args{{}, {"cluster": "*"}} {
		if r := kept.whole("search", arguments); len(r.Lines) != 1 || r.Lines[0].Message != "boston" {
			t.Errorf("--cluster us, with %v: %s", arguments, r.text)
		}
	}
	kept.expect("error", "search", args{"cluster": "eu"})

	us.Gateways[0].Kill()
	r := a.expect("partial", "count", args{"cluster": "*"})
	if !strings.HasPrefix(r.Verdict, "PARTIAL: Cluster us missing, eu ") || !strings.Contains(r.text, `"cluster":"us"`) {
		t.Errorf("the verdict does not lead with the missing cluster: %s", r.text)
	}
}
