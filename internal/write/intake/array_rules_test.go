package intake_test

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestARuleReadsArraysInStagesOnlyOnceEveryGatewayDoes(t *testing.T) {
	lines := []string{`{"msg":"a","errors":[{"code":503}]}`, `{"msg":"b"}`}
	g := newRuled(t, `rules: [{match: "* | extract /5(?P<c>..)/ from errors.code | where c:03", drop: true}]`)
	g.layout.ClusterVersion = shardmap.ThirdClusterVersion
	if got := g.postLines(t, lines...); got != `{"accepted":2}` {
		t.Fatalf("beside old gateways, got %s", got)
	}
	g.layout.ClusterVersion = shardmap.FourthClusterVersion
	if g.postLines(t, lines...); !slices.Equal(g.ids[:1], g.ids[1:]) {
		t.Errorf("the retry has other batches: %x", g.ids)
	}
	if got := g.postLines(t, lines[0]); got != `{"accepted":0,"dropped":1}` {
		t.Errorf("a new request gave %s", got)
	}
}
