package script

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// These scenes change a mask, a sample, a removal, an alias and a role while some members cannot hear of it, and then remove a dataset. The steady load
// goes on, with its retries. Lines of the scene's own show which settings each gateway goes by.
func settingsScenes() (scenes []Scene) {
	// Commands go through the first gateway.
	lastGateway := target{"gateway", func(d *Director) members { return d.gateways()[len(d.gateways())-1:] }}
	withOthers := target{"site", func(d *Director) members {
		return slices.Concat(lastGateway.pick(d), oneNode.pick(d), oneControl.pick(d))
	}}
	for _, h := range []harm{pause, cut} {
		scenes = append(scenes, Scene{Name: "settings/quota-" + h.name, weight: 2, isolated: h.isolated, play: func(d *Director) {
			d.exhaustQuotaBeside(h, withOthers.pick(d))
		}})
		for _, t := range []target{lastGateway, oneNode, withOthers} {
			scenes = append(scenes, Scene{Name: "settings/" + h.name + "-" + t.name, weight: 2, isolated: h.isolated, play: func(d *Director) {
				d.changeSettingsBeside(h, t.pick(d))
			}})
		}
	}
	return scenes
}

// settingsChange is one such scene. Its name is that of its alias and its role, and is in each of its lines.
type settingsChange struct {
	*Director
	name string
	// from and to are the datasets of the alias and the role, before and after the change. others were there before the scene.
	from, to string
	others   []string
	// admins and readers have a client for each gateway. Readers have only the role.
	admins, readers []*client.Client
}

func (d *Director) newSettingsChange() *settingsChange {
	name := fmt.Sprint("change", d.t.Now().Milliseconds())
	return &settingsChange{Director: d, name: name, from: name + "-from", to: name + "-to", others: d.otherDatasets()}
}

// otherDatasets names those that the last status had beside the default one.
func (d *Director) otherDatasets() (names []string) {
	for _, dataset := range d.status.Datasets {
		if dataset.Name != "default" {
			names = append(names, dataset.Name)
		}
	}
	return names
}

// datasetsSection has some entries, and keeps the named datasets. Leaving one out would delete the lines of an earlier scene.
func datasetsSection(kept []string, entries ...string) string {
	var all []string
	for _, name := range kept {
		all = append(all, name+": {}")
	}
	return "datasets: {" + strings.Join(append(all, entries...), ", ") + "}"
}

func (d *Director) changeSettingsBeside(what harm, victims members) {
	c := d.newSettingsChange()
	name := c.name
	c.apply(c.from, c.sampling(earlyShare), fmt.Sprintf("%s: {aliases: [%s]}", c.from, name))
	defer c.connect()()
	if !d.going() {
		return
	}
	for gateway := range c.admins { // With its connections open, a gateway that wakes has the requests as soon as the new map.
		c.saveEarly(gateway)
		c.checkRole(gateway, c.from, "early")
	}
	c.saveTraces(0, "early")

	var probes sync.WaitGroup
	d.inflict(what, victims, d.r, func() {
		d.sleep(d.upTo(time.Second))
		c.apply(c.to, "{mask: secret-"+name+"}, "+c.sampling(laterShare), c.from+": {}", fmt.Sprintf("%s: {aliases: [%s]}", c.to, name))
		c.save(0, "first")
		for gateway := range c.admins {
			probes.Go(func() { c.saveEarly(gateway) })
			probes.Go(func() { c.save(gateway, fmt.Sprint("through", gateway)) })
			probes.Go(func() { c.saveTraces(gateway, "early") })
			probes.Go(func() { c.saveTraces(gateway, "later") })
			probes.Go(func() { c.checkRole(gateway, c.to, "first") })
		}
		d.sleep(200*time.Millisecond + d.upTo(time.Second)) // A paused gateway wakes to those requests.
	})
	probes.Wait()
	d.recover("healthy after the last fault")
	c.checkStored("early "+c.from+" secret-"+name, "role "+c.from+" secret-"+name)
	c.checkTraces()

	// The alias and the role lead to the other dataset, and a retry must not bring its lines back there.
	c.apply(c.to, "", fmt.Sprintf("%s: {aliases: [%s]}", c.to, name))
	for gateway := range c.admins {
		c.saveEarly(gateway)
	}
	c.checkStored()
	c.undo()
}

func (c *settingsChange) undo() {
	c.insist("apply", api.AdminRequest{Settings: "roles: {}\nrules: []\n" + datasetsSection(c.others), Confirm: true})
}

func (c *settingsChange) apply(allowed, rule string, datasets ...string) {
	text := fmt.Sprintf("roles: {%s: {read: [%s], write: [%[2]s]}}\nrules: [%s]\n%s", c.name, allowed, rule, datasetsSection(c.others, datasets...))
	c.insist("apply", api.AdminRequest{Settings: text, Confirm: true})
	c.note("  applied %q", text)
}

func (c *settingsChange) connect() (closeAll func()) {
	access, err := c.Access()
	c.check(err)
	token, err := c.Token(c.name, c.name)
	c.check(err)
	open := func(gateway, token string) []*client.Client {
		opened, err := client.New(client.Config{URLs: []string{gateway}, CAFile: access.CAFile, Token: token})
		c.check(err)
		if err != nil {
			return nil
		}
		return []*client.Client{opened}
	}
	for _, gateway := range access.URLs {
		c.admins, c.readers = append(c.admins, open(gateway, access.Token)...), append(c.readers, open(gateway, token)...)
	}
	return func() {
		for _, opened := range slices.Concat(c.admins, c.readers) {
			opened.Close()
		}
	}
}

// saveEarly sends the two requests whose first tries come before the change. One names the alias, and the other leaves its dataset to the role.
func (c *settingsChange) saveEarly(gateway int) {
	c.save(gateway, "early")
	c.send(c.readers[gateway], "role", nil)
}

// save sends one line to the alias.
func (c *settingsChange) save(gateway int, label string) {
	c.send(c.admins[gateway], label, url.Values{"dataset": {c.name}})
}

// send sends one keyed line, until a gateway takes it. The same label gives the same request.
func (c *settingsChange) send(through *client.Client, label string, params url.Values) {
	body := fmt.Appendf(nil, `{"time":%q,"scene":%q,"label":%q,"message":"secret-%[2]s"}`, c.t.Recorder.Start.Format(time.RFC3339), c.name, label)
	c.sendUntil(through, client.IngestRequest{Body: body, Key: c.name + label, Params: params}, isSaved)
}

func isSaved(err error) bool { return err == nil }

func (c *settingsChange) sendUntil(through *client.Client, request client.IngestRequest, isDone func(error) bool) {
	c.await(func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		defer cancel()
		_, err := through.Ingest(ctx, request)
		return isDone(err)
	})
}

// read asks for the lines of a scene until an answer is complete, and shows check every answer.
func (c *settingsChange) read(through *client.Client, scene string, check func(lines []api.Line, complete bool)) {
	c.await(func() bool {
		lines, summary, err := through.SearchAll(c.ctx, client.SearchRequest{
			Query: "scene:=" + scene, From: client.Time(c.t.Recorder.Start.Add(-time.Minute)), To: client.Time(c.t.Recorder.Start.Add(time.Minute)), Timeout: 5 * time.Second,
		})
		complete := err == nil && summary.Status == api.Complete
		check(lines, complete)
		return complete
	})
}

// checkRole requires the role to read just one dataset, which has a line with the label.
func (c *settingsChange) checkRole(gateway int, dataset, label string) {
	c.read(c.readers[gateway], c.name, func(lines []api.Line, complete bool) {
		if slices.ContainsFunc(lines, func(l api.Line) bool { return l.Dataset != dataset }) {
			c.stale("gateway %d showed a role a dataset that it may not read", gateway)
		}
		if complete && !slices.ContainsFunc(lines, func(l api.Line) bool { return l.Fields["label"] == label }) {
			c.stale("gateway %d gave a role a complete answer without the saved line of its dataset", gateway)
		}
	})
}

// checkStored requires the lines that were first sent after the change, and of the early ones only those given.
func (c *settingsChange) checkStored(early ...string) {
	want := append(early, "first "+c.to+" [masked]")
	for gateway := range c.admins {
		want = append(want, fmt.Sprint("through", gateway, " ", c.to, " [masked]"))
	}
	slices.Sort(want)
	c.read(c.admins[0], c.name, func(lines []api.Line, complete bool) {
		var got []string
		for _, l := range lines {
			got = append(got, l.Fields["label"]+" "+l.Dataset+" "+l.Message)
		}
		slices.Sort(got)
		if complete && !slices.Equal(got, want) {
			c.stale("the lines that were sent around the change are stored as %q, and should be %q", got, want)
		}
	})
}

func (c *settingsChange) stale(format string, args ...any) {
	c.t.Begin(history.Span{Kind: history.OldSettings, What: fmt.Sprintf(format, args...)})()
}
