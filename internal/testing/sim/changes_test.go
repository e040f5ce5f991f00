package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/search"
)

const (
	teamAlias, shipperRole = "team", "shipper"
	secretText, maskedText = "hunter2", "[masked]"
	dropped                = "" // in place of a dataset's name
)

// colours are the values of the field that the rules test.
var colours = []string{"red", "green", "blue"}

// policy is one version of the settings that decide a request's batches, in a form that needs none of the product's code.
type policy struct {
	since    uint64   // the version of the first map that has it
	datasets []string // the default one first
	// aliased has the alias, and written is the one that the role may write.
	aliased, written string
	routes           map[string]string // by colour; a line of any other colour stays in its sender's dataset
	masks            bool
}

func firstPolicy() policy {
	const only = line.DefaultDataset
	return policy{datasets: []string{only}, aliased: only, written: only, routes: map[string]string{}}
}

// file returns the policy as an operator would write it.
func (p policy) file() string {
	var datasets, rules []string
	for _, name := range p.datasets {
		if name == p.aliased {
			datasets = append(datasets, name+": {aliases: ["+teamAlias+"]}")
		} else {
			datasets = append(datasets, name+": {}")
		}
	}
	for _, colour := range slices.Sorted(maps.Keys(p.routes)) {
		action := "dataset: " + p.routes[colour]
		if p.routes[colour] == dropped {
			action = "drop: true"
		}
		rules = append(rules, fmt.Sprintf(`{match: "colour:=%s", %s}`, colour, action))
	}
	if p.masks {
		rules = append(rules, "{mask: "+secretText+"}")
	}
	return fmt.Sprintf("datasets: {%s}\nroles: {%s: {write: [%s]}}\nrules: [%s]\n", strings.Join(datasets, ", "), shipperRole, p.written, strings.Join(rules, ", "))
}

// destination returns the dataset of a sender that gives a name, and false if the policy refuses that name.
func (p policy) destination(name naming) (dataset string, known bool) {
	switch {
	case name.byRole:
		return p.written, true
	case name.text == teamAlias:
		return p.aliased, true
	case name.text == "" || name.inHeader && len(p.datasets) == 1:
		return line.DefaultDataset, true
	}
	return name.text, slices.Contains(p.datasets, name.text)
}

// fate returns the dataset that takes a line, or dropped.
func (p policy) fate(l *retriedLine) string {
	if dataset, routed := p.routes[l.colour]; routed {
		return dataset
	}
	dataset, _ := p.destination(l.request.naming)
	return dataset
}

// policyIn returns the index of the policy that a map has.
func (w *world) policyIn(m *shardmap.Map) (index int) {
	for i, p := range w.policies {
		if m != nil && p.since <= m.Version {
			index = i
		}
	}
	return index
}

func (w *world) latestPolicy() policy { return w.policies[len(w.policies)-1] }

// isRemoved reports whether a dataset is gone. No name is used twice.
func (w *world) isRemoved(dataset line.Dataset) bool {
	return !slices.ContainsFunc(w.latestPolicy().datasets, func(name string) bool { return line.DatasetNamed(name) == dataset })
}

// nextPolicy changes one thing in the latest policy.
func (w *world) nextPolicy() policy {
	p := w.latestPolicy()
	p.datasets, p.routes = slices.Clone(p.datasets), maps.Clone(p.routes)
	if len(p.datasets) < 3 && w.oneIn(2) {
		p.datasets = append(p.datasets, fmt.Sprint("d", len(w.policies)))
	}
	other, colour := pick(w, p.datasets), pick(w, colours)
	switch w.rand.IntN(9) {
	case 0:
		p.aliased = other
	case 1:
		p.written = other
	case 2:
		p.masks = !p.masks
	case 3:
		p.routes[colour] = other
	case 4, 5:
		if _, routed := p.routes[colour]; routed {
			delete(p.routes, colour)
		} else {
			p.routes[colour] = dropped
		}
	case 6:
		clear(p.routes)
	case 7, 8:
		if other != line.DefaultDataset {
			p.remove(other)
		}
	}
	return p
}

func (p *policy) remove(dataset string) {
	p.datasets = slices.DeleteFunc(p.datasets, func(name string) bool { return name == dataset })
	maps.DeleteFunc(p.routes, func(_, name string) bool { return name == dataset })
	for _, name := range []*string{&p.aliased, &p.written} {
		if *name == dataset {
			*name = p.datasets[len(p.datasets)-1]
		}
	}
}

// apply gives a map a policy, as the controller applies a file.
func (w *world) apply(m *shardmap.Map, p policy, now int64) {
	const removalLead = 10 * time.Second
	file, err := settings.ParseFile(p.file())
	if err != nil {
		panic(err)
	}
	before := m.Settings
	if m.Settings, err = file.Apply(before, now); err != nil {
		panic(err)
	}
	for name := range before.EachDataset {
		if number := line.DatasetNamed(name); !slices.Contains(p.datasets, name) {
			m.RaiseHorizon(number, m.RemovalHorizon(number, now+int64(removalLead)))
			m.Settings = m.Settings.With(now, settings.Removals.Put(name, m.HorizonOf(number)))
		}
	}
	w.policies = append(w.policies, p)
	w.tracef("policy %d:\n%s", len(w.policies)-1, p.file())
}

// changePolicy has the operator apply new settings, if control is there to take them.
func (w *world) changePolicy() {
	c := w.control
	if w.healing || !c.running() || c.paused {
		return
	}
	if w.plan.weather != fair && w.oneIn(3) {
		pick(w, w.gateways).deafUntil = w.now + w.upTo(4*time.Second)
	}
	next := w.nextPolicy()
	next.since = c.layout.Version + 1
	c.edit(func(m *shardmap.Map) { w.apply(m, next, w.wall(&c.site)) })
}

// keepChanging changes the settings or deletes lines, and has the latest requests sent again across that.
func (w *world) keepChanging() {
	if w.healing {
		return
	}
	w.after(w.between(0, w.plan.length/3), w.keepChanging)
	switch {
	case w.plan.deletesRetried && w.oneIn(3):
		w.deleteRetried()
	case w.plan.weather != fair && w.oneIn(4):
		w.strandAReceipt()
	default:
		w.changePolicy()
	}
	for _, q := range w.retried[max(0, len(w.retried)-4):] {
		w.after(w.upTo(2*time.Second), func() { w.tryAnywhere(q) })
	}
}

// strandAReceipt lets a first try reach one node, which is then away while the settings change, perhaps for long enough to be dropped.
func (w *world) strandAReceipt() {
	g, n, q := pick(w, w.gateways), pick(w, w.nodes), w.newRetried()
	w.endAfter(w.between(200*time.Millisecond, 2*time.Second), w.narrow(g, n))
	w.try(q, g)
	away := w.upTo(6 * time.Second)
	w.after(w.between(20*time.Millisecond, 100*time.Millisecond), func() {
		w.inject(crashing, n, away)
		w.changePolicy()
	})
	for range 3 {
		w.after(w.between(100*time.Millisecond, away+2*time.Second), func() { w.tryAnywhere(q) })
	}
}

// deleteRetried deletes the lines of one colour, or of one request.
func (w *world) deleteRetried() {
	g := pick(w, w.gateways)
	if !g.running() || g.run.searching > 0 || g.run.layout == nil || len(w.retried) == 0 {
		return
	}
	now, known := g.run.arrivalTime()
	if !known {
		return
	}
	colour, target, all := pick(w, colours), pick(w, w.retried), w.everything("delete").form
	request := api.DeleteRequest{Query: "colour:=" + colour, From: all.Get("from"), To: all.Get("to"), Timeout: "2s"}
	matches := func(l *retriedLine) bool { return l.colour == colour }
	if w.oneIn(2) {
		request.Query, matches = "retried:="+target.name, func(l *retriedLine) bool { return l.request == target }
	}
	before := max(now, g.run.layout.Present, g.run.layout.AfterDeletes()) + 1
	w.selectLines(g.run, request, func(s *search.Selection, keys []line.Key) {
		w.commitRetriedDelete(deletion.Rule{Scope: deletion.Scope{Before: before, From: s.From, To: s.To}, Filter: s.Filter}, keys, matches)
	})
}

func (w *world) commitRetriedDelete(rule deletion.Rule, keys []line.Key, matches func(*retriedLine) bool) {
	c := w.control
	if !c.running() || w.healing || c.layout.DeletionMustWait(w.wall(&c.site), c.view().Reports) {
		return
	}
	record, err := deletion.New(rule, keys, nil)
	if err != nil {
		panic(err)
	}
	d := &deleted{record: record, number: len(w.deletes) + 1, inForce: never, matches: func(*sent) bool { return false }}
	w.deletes = append(w.deletes, d)
	for _, q := range w.retried {
		for _, l := range q.lines {
			if l.listedBy == nil && slices.ContainsFunc(keys, func(key line.Key) bool { return key.ID == l.first.id }) {
				l.listedBy = d
			}
		}
	}
	w.retriedDeletes = append(w.retriedDeletes, matches)
	c.edit(func(m *shardmap.Map) {
		m.AddDeletion(record, w.wall(&c.site))
		m.FenceDeletions()
	})
}
