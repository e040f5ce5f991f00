package script

import (
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

const (
	remoteRoundTrip = 80 * time.Millisecond
	// remoteBackWithin allows for TCP's waits after a cut, and for a probe.
	remoteBackWithin = 10 * time.Second
)

// remoteScenes give the cluster a remote, 80 ms away, for the rest of the round. Half of the lines then go there, and most questions ask it too.
// The checker knows nothing of a remote's datasets or deletes, so "*/*" leaves these out.
func remoteScenes() (scenes []Scene) {
	add := func(name string, play func(*Director)) {
		scenes = append(scenes, Scene{Name: "remote-" + name, weight: 1, isolated: true, play: func(d *Director) {
			d.joinRemote()
			if d.going() {
				play(d)
				d.awaitRemote()
			}
		}})
	}
	add("cut", func(d *Director) { d.troubleLink("cut", 1, true, true) })
	add("cut-requests", func(d *Director) { d.troubleLink("cut outwards", 1, true, false) })
	add("cut-replies", func(d *Director) { d.troubleLink("cut inwards", 1, false, true) })
	add("loss", func(d *Director) { d.troubleLink("made lossy", 0.05, true, true) })
	for _, how := range []string{"kill", "pause"} {
		// The remote rides these two out, so every answer must be complete.
		add(how+"-gateway", func(d *Director) { d.stopRemote(how, d.some(1, rig.With(rig.Gateway, d.neighbour.Members))) })
		add(how+"-node", func(d *Director) { d.stopRemote(how, d.some(1, rig.With(rig.Node, d.neighbour.Members))) })
		for _, role := range []rig.Role{rig.Gateway, rig.Node} {
			add(how+"-"+string(role)+"s", func(d *Director) {
				d.allow(history.Span{Kind: history.RemoteOut})
				d.stopRemote(how, rig.With(role, d.neighbour.Members))
			})
		}
	}
	add("cut-and-own-node", func(d *Director) {
		d.inflict(pick(d.r, kill, pause, cut), oneNode.pick(d), d.r, func() { d.troubleLink("cut", 1, true, true) })
	})
	return scenes
}

func (d *Director) joinRemote() {
	if d.hasRemote {
		return
	}
	if d.neighbour != nil {
		d.check(errors.New("a scene with a remote cannot follow one with a foreign cluster"))
		return
	}
	var err error
	d.neighbour, err = d.StartNeighbour()
	d.check(err)
	if d.going() {
		d.check(d.awaitNeighbour())
	}
	if !d.going() {
		return
	}
	_, settings := d.Join(history.OwnCluster, history.RemoteCluster, d.neighbour, remoteRoundTrip)
	d.insist("apply", api.AdminRequest{Settings: settings, Confirm: true})
	d.awaitRemote()
	access, err := d.neighbour.Access()
	d.check(err)
	d.t.Begin(history.Span{Kind: history.Joined, Shards: d.neighbour.Shards})()
	d.t.Span(access.URLs)
	d.hasRemote = true
	d.sleep(2 * time.Second) // so that both clusters have lines
}

// awaitRemote waits until the remote is healthy, and every gateway has a complete answer from it.
func (d *Director) awaitRemote() {
	d.check(d.awaitNeighbour())
	defer d.t.Begin(history.Span{Kind: history.Recovery, What: "the remote is searched again", Limit: remoteBackWithin})()
	d.await(d.t.ReachesRemote)
}

func (d *Director) troubleLink(what string, loss float64, outwards, inwards bool) {
	d.allow(history.Span{Kind: history.RemoteOut})
	defer d.fault("the link to the remote is %s", what)()
	if outwards {
		defer d.Disturb(rig.Trouble{From: d.Members, To: d.neighbour.Members, Loss: loss})()
	}
	if inwards {
		defer d.Disturb(rig.Trouble{From: d.neighbour.Members, To: d.Members, Loss: loss})()
	}
	d.sleep(time.Second + hold(d.r))
}

func (d *Director) stopRemote(how string, victims members) {
	defer d.fault("%s the remote's %v", how, victims)()
	for i, g := range rig.With(rig.Gateway, d.neighbour.Members) {
		if slices.Contains(victims, g) {
			d.allow(history.Span{Kind: history.GatewayOut, Gateway: history.RemoteGateways + i})
		}
	}
	if how == "kill" {
		d.each(victims, (*rig.Member).Kill)
	} else {
		d.each(victims, (*rig.Member).Pause)
	}
	d.sleep(time.Second + hold(d.r))
	for _, m := range victims {
		m.Resume()
		d.check(m.Start())
	}
}
