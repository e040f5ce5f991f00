//go:build external

package web_test

import (
	"strings"
	"testing"
)

func TestFanOutShowsTheCriticalPath(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	const stats = `"stats":{"elapsed_ms":40,"shard_requests":2,"hedges":0,"failovers":0,"bytes_from_shards":1,"lines_from_shards":1,
		"path":{"parts":[{"name":"queue","ms":30},{"name":"later_rounds","ms":10}],"node_cpu_ms":2,"rounds":[
		{"shard":1,"node":"n1","relay":"n2","ms":30,"parts":[{"name":"queue","ms":30}],"cpu_ms":0},
		{"shard":0,"node":"n3","reason":"put_off","ms":10,"parts":[{"name":"work","ms":10}],"cpu_ms":2}]}}`
	s.reply("search", lineAt(1, "a"), `{"summary":{`+complete+","+strings.Join(strings.Fields(stats), "")+"}}")
	b := openBrowser(t, s.url)
	b.expect(".toolbar .verdict", "Complete")
	b.press("f")
	b.expect(".critical-path h3", "40 ms")
	b.expect(".critical-path .timeline", "later rounds")
	b.expect(".critical-path", "30 ms for shard 1 on n1, through n2")
	b.expect(".critical-path", "asked again for: put off")
}
