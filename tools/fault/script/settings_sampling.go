package script

import (
	"fmt"
	"maps"
	"math"
	"net/url"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// A change of the settings also narrows a sample, beside a removal that is always in force.
const (
	earlyShare, laterShare = 0.6, 0.2
	sampledTraces          = 40
)

func (c *settingsChange) tracesScene() string { return c.name + "-traces" }

func (c *settingsChange) sampling(share float64) string {
	return fmt.Sprintf(`{match: "scene:=%s", sample: %v, by: trace}, {match: "scene:=%[1]s", remove: [cookie]}`, c.tracesScene(), share)
}

// saveTraces sends two lines of each trace to the alias. The same label gives the same request.
func (c *settingsChange) saveTraces(gateway int, label string) {
	var body []byte
	for i := range 2 * sampledTraces {
		body = fmt.Appendf(body, `{"time":%q,"scene":%q,"label":%q,"trace":"%s-%d","message":"paid n=1 cookie=crumb%[5]d"}`+"\n",
			c.t.Recorder.Start.Format(time.RFC3339), c.tracesScene(), label, c.name, i/2)
	}
	c.sendUntil(c.admins[gateway], client.IngestRequest{Body: body, Key: c.tracesScene() + label, Params: url.Values{"dataset": {c.name}}}, isSaved)
}

// checkTraces requires exactly the traces that each request's first try was to keep, by the hash of docs/formats/settings.md.
func (c *settingsChange) checkTraces() {
	want := map[string]int{}
	for i := range sampledTraces {
		trace := fmt.Sprint(c.name, "-", i)
		lot := float64(xxh3.HashString(trace)) / math.MaxUint64
		if lot < earlyShare {
			want["early "+c.from+" "+trace] = 2
		}
		if lot < laterShare {
			want["later "+c.to+" "+trace] = 2
		}
	}
	c.read(c.admins[0], c.tracesScene(), func(lines []api.Line, complete bool) {
		got := map[string]int{}
		for _, l := range lines {
			got[l.Fields["label"]+" "+l.Dataset+" "+l.Fields["trace"]]++
			if _, has := l.Fields["cookie"]; has || strings.Contains(l.Message, "crumb") {
				c.stale("a removed field is stored, in %q with %v", l.Message, l.Fields)
			}
		}
		if complete && !maps.Equal(got, want) {
			c.stale("the sampled lines are stored as %v, and should be %v", got, want)
		}
	})
}
