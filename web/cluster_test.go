//go:build external

package web_test

import "testing"

func TestClusterViewSaysWhatShardsCanLoseAndWhenCopiesStart(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("cluster", `{"healthy":false,"controller":"c0","controls":[],"gateways":[],"nodes":[],"problems":[],"shards":[
		{"shard":0,"replicas":["n0","n1","n2"],"healthy":true,"available":true,"failures_tolerated":1},
		{"shard":1,"replicas":["n0","n1"],"healthy":false,"available":true,"failures_tolerated":0,"next_copy":{"waits_for":"return","in_seconds":754}},
		{"shard":2,"replicas":["n1","n2"],"healthy":false,"available":true,"failures_tolerated":0,"next_copy":{"waits_for":"node"}}]}`)
	b := openBrowser(t, s.url+"/?view=cluster")
	b.expect(".cluster .tolerance", "2 shards can take no more failures; 1 shard can take 1 more failure.")
	b.expect(".cluster .next-copy", "The next copy starts in 12 min 34 s.")
	b.expect(".cluster table", "once another machine has a node with room")
}

func TestClusterViewSaysThatOneReplicaAndItsArbiterAnswer(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.reply("cluster", `{"healthy":false,"controller":"c0","controls":[],"gateways":[],"nodes":[],"problems":[],"shards":[
		{"shard":0,"replicas":["n0","n1"],"arbiter":"n2","healthy":false,"available":false,"diverted":true,"failures_tolerated":0},
		{"shard":1,"replicas":["n2","n3"],"arbiter":"n1","healthy":false,"available":true,"failures_tolerated":1}]}`)
	b := openBrowser(t, s.url+"/?view=cluster")
	b.expect(".cluster", "but searches are complete")
	b.expect(".cluster table", "n0, n1; arbiter n2")
	b.expect(".cluster .shard.is-diverted", "0")
}
