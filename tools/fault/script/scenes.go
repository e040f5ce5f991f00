package script

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
	"github.com/shardlight/shardlight/tools/fault/traffic"
)

// Scene takes a whole cluster through some faults, and ends them.
type Scene struct {
	Name string

	// isolated means that it needs an isolated cluster, built with rig.Hooks.
	isolated bool
	weight   int
	suits    func(*Director) bool
	play     func(*Director)
}

// Scenes returns those whose names match a pattern, such as "kill/*".
func Scenes(patterns []string) (scenes []Scene, err error) {
	for _, pattern := range patterns {
		before := len(scenes)
		for _, s := range allScenes() {
			if match, _ := path.Match(pattern, s.Name); match { // a bad pattern matches nothing
				scenes = append(scenes, s)
			}
		}
		if len(scenes) == before {
			return nil, fmt.Errorf("no fault matches %q; `fault list` names them", pattern)
		}
	}
	return scenes, nil
}

func allScenes() (scenes []Scene) {
	cross := func(weight int, harms []harm, targets ...target) {
		for _, h := range harms {
			for _, t := range targets {
				scenes = append(scenes, simple(weight, h, t))
			}
		}
	}
	process := []harm{kill, stop, pause}
	network := []harm{cut, oneWayCut, raggedCut, delay, loss}
	lostDisk := []harm{emptyDisk, oldDisk, flippedBits}
	cross(6, []harm{halvedLog}, oneNode)
	badDisk := []harm{fullDisk, fullDiskRestart, failingDisk, slowDisk}

	cross(6, slices.Concat(process, network, lostDisk, badDisk, []harm{flap, steppedClock}), oneNode)
	cross(2, slices.Concat(process, network, []harm{flap}), twoNodes, zone, oneGateway, oneControl)
	cross(1, process, site, allButOneNode, allNodes, allGateways, twoControls, allControls, controlAndNode, everything)
	cross(2, []harm{cut}, site, allButOneNode, allControls)
	cross(1, []harm{delay, loss, steppedClock}, everything)
	cross(1, lostDisk, zone, oneGateway, oneControl)
	cross(1, []harm{emptyDisk}, twoControls, allControls)
	cross(1, badDisk, twoNodes, allButOneNode, allNodes)
	cross(1, []harm{fullDisk}, oneGateway, oneControl)
	cross(2, []harm{steppedClock}, oneGateway, oneControl)

	for _, t := range []target{oneNode, twoNodes, zone, site, allNodes, allControls, everything} {
		s := simple(8, powerLoss, t)
		s.suits = func(d *Director) bool { return d.RealDisks }
		scenes = append(scenes, s)
	}

	scenes = slices.Concat(scenes, relayScenes(), retentionScenes(), settingsScenes(), growthScenes(), deleteScenes(), lossScenes(), mixUpScenes(), lastingScenes(), spreadingScenes(), sickScenes(), pairScenes(), archiveScenes(), builderScenes(), remoteScenes())

	return append(scenes,
		Scene{Name: "rolling/nodes", weight: 3, play: func(d *Director) { d.roll(d.nodes()) }},
		Scene{Name: "rolling/controls", weight: 2, play: func(d *Director) { d.roll(d.controls()) }},
		Scene{Name: "rolling/hasty", weight: 3, play: (*Director).rollHastily},
		Scene{Name: "move/drain", weight: 3, suits: roomy, play: (*Director).drain},
		Scene{Name: "move/swap", weight: 3, suits: (*Director).HasRoom, play: (*Director).swap},
		Scene{Name: "move/replace-dead", weight: 3, suits: func(d *Director) bool { return roomy(d) && d.HasRoom() }, play: (*Director).replaceDead},
		Scene{Name: "move/storm", weight: 8, isolated: true, suits: roomy, play: (*Director).stormyMove},
		Scene{Name: "move/stale-gateway", weight: 3, isolated: true, suits: roomy, play: (*Director).staleGateway},
		Scene{Name: "storm/anywhere", weight: 12, isolated: true, play: func(d *Director) { d.storm(d.some(5, d.Members)) }},
		Scene{Name: "storm/one-shard", weight: 12, isolated: true, play: func(d *Director) { d.storm(append(d.replicas(), oneControl.pick(d)...)) }},
		Scene{Name: "storm/control", weight: 6, isolated: true, play: func(d *Director) { d.storm(d.some(3, d.controls())) }},
		Scene{Name: "lose/lagging-survivor", weight: 6, isolated: true, play: func(d *Director) { d.loseOneCopy(hold, emptyDisk, oldDisk) }},
		// The cut ends before control drops the lagging replica, so that only a barrier keeps it from answering.
		Scene{Name: "lose/briefly-lagging-survivor", weight: 3, isolated: true, play: func(d *Director) {
			d.loseOneCopy(func(*rand.Rand) time.Duration { return 0 }, emptyDisk)
		}},
		// These take all the CPU that they can get, so "*/*" leaves them out.
		overload("ingest", rig.Node, lasting, (*traffic.Traffic).FloodWrite),
		overload("ingest", rig.Gateway, lasting, (*traffic.Traffic).FloodWrite),
		overload("burst", rig.Node, burst, (*traffic.Traffic).FloodWrite),
		overload("burst", rig.Gateway, burst, (*traffic.Traffic).FloodWrite),
		overload("search", rig.Node, lasting, (*traffic.Traffic).FloodScan),
		overload("search", rig.Gateway, lasting, (*traffic.Traffic).FloodSearch),
		Scene{Name: "overload-with-faults", weight: 1, isolated: true, play: (*Director).hurtBesideFlood},
		Scene{Name: "overload-one-caller", weight: 1, play: (*Director).floodAsOneCaller},
	)
}

// roomy reports whether a shard has a node to move to.
func roomy(d *Director) bool { return len(d.nodes()) > 3 }

// hold is how long a fault lasts: before control notices, around the moment
// when it acts, or well after.
func hold(r *rand.Rand) time.Duration {
	const ms = time.Millisecond
	return pick(r, 0, 500*ms, 1500*ms, 2700*ms, 5200*ms, 7000*ms) + time.Duration(r.IntN(1000))*ms
}

func simple(weight int, h harm, t target) Scene {
	return Scene{Name: h.name + "/" + t.name, isolated: h.isolated, weight: weight, play: func(d *Director) {
		victims := t.pick(d)
		if h.destroys && !d.ridesOut(victims) { // a zone with two of a shard's replicas
			victims = victims[:1]
		}
		d.inflict(h, victims, d.r, func() { d.sleep(hold(d.r)) })
		if slices.Contains([]string{kill.name, stop.name, powerLoss.name}, h.name) && t.name == oneNode.name {
			d.timeReturn(victims[0])
		}
	}}
}

// timeReturn times a node's way back into its shards, unless they may have been
// given to others meanwhile.
func (d *Director) timeReturn(m *rig.Member) {
	if d.ReplaceAfter < 15*time.Second {
		return
	}
	defer d.t.Begin(history.Span{Kind: history.Recovery, What: "a restarted node counts again", Limit: countsWithin})()
	d.await(func() bool {
		return d.t.Ready(m.StatusURL()) && d.readStatus() && d.status.Healthy &&
			slices.ContainsFunc(d.status.Nodes, func(n api.NodeStatus) bool { return n.Name == m.Name && n.Up })
	})
}

// roll restarts members just as the operations manual says to.
func (d *Director) roll(all members) {
	for _, m := range all {
		d.inflict(stop, members{m}, d.r, func() {})
		d.await(d.settled)
	}
}

// rollHastily does not wait for one member to catch up before killing the next.
func (d *Director) rollHastily() {
	d.allowOutage()
	for _, m := range d.some(len(d.Members), d.Members) {
		d.inflict(kill, members{m}, d.r, func() {})
		d.sleep(d.upTo(600 * time.Millisecond))
	}
}

// storm gives each victim a harm of its own, at overlapping times. At most one
// destroys anything: two copies may be all that a saved line has.
func (d *Director) storm(victims members) {
	d.allowOutage()
	var wg sync.WaitGroup
	haste := pick[time.Duration](d.r, 1, 1, 8) // the faster kind lands in the middle of a return
	for i, m := range victims {
		harms := []harm{kill, kill, stop, pause, flap, cut, oneWayCut, raggedCut, delay, loss}
		if d.RealDisks {
			harms = append(harms, powerLoss, powerLoss, powerLoss)
		}
		switch {
		case i == 0 && d.r.IntN(3) > 0:
			harms = []harm{emptyDisk, oldDisk}
			if m.Role == rig.Node {
				harms = append(harms, halvedLog, swappedFolders)
			}
		case m.Role == rig.Node:
			harms = append(harms, fullDisk, failingDisk, slowDisk)
		default:
			harms = append(harms, steppedClock)
		}
		h, r := pick(d.r, harms...), rand.New(rand.NewPCG(d.r.Uint64(), 0))
		wait := d.upTo(6*time.Second) / haste
		wg.Go(func() {
			d.sleep(wait)
			d.inflict(h, members{m}, r, func() { d.sleep(hold(r) / haste) })
		})
	}
	wg.Wait()
}

// loseOneCopy wipes one of two replicas that alone have the newest lines, and
// keeps the other away while the first and the lagging third are together.
func (d *Director) loseOneCopy(lag func(*rand.Rand) time.Duration, losses ...harm) {
	replicas := d.replicas()
	d.allowOutage()
	heal := sync.OnceFunc(cut.apply(&harming{Director: d, victims: replicas[:1]}))
	defer d.fault("cut %v", replicas[:1])()
	d.sleep(time.Second + lag(d.r))
	d.inflict(pick(d.r, kill, pause), replicas[1:2], d.r, func() {
		d.inflict(pick(d.r, losses...), replicas[2:], d.r, heal)
		d.sleep(time.Second + hold(d.r))
	})
}
