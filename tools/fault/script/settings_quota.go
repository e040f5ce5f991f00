package script

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// exhaustQuotaBeside sends requests as ship does, each with a line for a dataset that is over its quota and one for a dataset that has none.
// The latter must be saved at once. Both must be stored once, after a retry at another gateway, when the quota and the route are gone.
func (d *Director) exhaustQuotaBeside(what harm, victims members) {
	c := d.newSettingsChange()
	c.apply(c.from, fmt.Sprintf(`{match: "scene:=%s label:=noise", dataset: %s}`, c.name, c.to), c.from+": {}", c.to+": {quota: 1kB/d}")
	defer c.connect()()
	if !d.going() {
		return
	}
	request := func(message string, gateway int, labels ...string) client.IngestRequest {
		r := client.IngestRequest{Key: fmt.Sprint(c.name, message[:1], gateway), Params: url.Values{"dataset": {c.from}}, NoQuotaWait: true}
		for _, label := range labels {
			r.Body = fmt.Appendf(r.Body, `{"time":%q,"scene":%q,"label":%q,"message":%q}`+"\n", c.t.Recorder.Start.Format(time.RFC3339), c.name, label, message)
		}
		return r
	}
	mixed := func(gateway int) client.IngestRequest {
		return request(fmt.Sprint(gateway), gateway, "noise", "quiet")
	}
	isAnswered := func(err error) bool {
		refusal, refused := errors.AsType[*client.Error](err)
		return err == nil || refused && refusal.OverQuota != nil
	}
	for gateway, through := range c.admins {
		c.sendUntil(through, request(strings.Repeat("x", 100_000), gateway, "noise"), isAnswered)
	}
	var probes sync.WaitGroup
	d.inflict(what, victims, d.r, func() {
		for gateway, through := range c.admins {
			probes.Go(func() { c.sendUntil(through, mixed(gateway), isAnswered) })
		}
		d.sleep(200*time.Millisecond + d.upTo(2*time.Second))
	})
	probes.Wait()
	d.recover("healthy after the last fault")
	c.checkMixed("quiet " + c.from)

	c.apply(c.from, "", c.from+": {}", c.to+": {}")
	for gateway := range c.admins {
		c.sendUntil(c.admins[(gateway+1)%len(c.admins)], mixed(gateway), isSaved)
	}
	c.checkMixed("quiet "+c.from, "noise "+c.to)
	c.undo()
}

// checkMixed requires each gateway's request to have one line of each of some labels and datasets, and no other.
func (c *settingsChange) checkMixed(stored ...string) {
	want := map[string]int{}
	for gateway := range c.admins {
		for _, kind := range stored {
			want[fmt.Sprint(kind, " ", gateway)] = 1
		}
	}
	c.read(c.admins[0], c.name, func(lines []api.Line, complete bool) {
		got := map[string]int{}
		for _, l := range lines {
			if !strings.HasPrefix(l.Message, "x") {
				got[l.Fields["label"]+" "+l.Dataset+" "+l.Message]++
			}
		}
		if complete && !maps.Equal(got, want) {
			c.stale("the lines that met a quota are stored as %v, and should be %v", got, want)
		}
	})
}
