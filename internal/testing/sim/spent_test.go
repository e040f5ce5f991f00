package sim

import (
	"slices"
	"testing"
	"time"
)

// besideSpares runs f on two members of a shard that has three empty nodes beside it.
func besideSpares(t *testing.T, f func(o *ordeal)) {
	simulate(t, func() {
		w := newScriptedWorld(6, 1)
		defer w.close()
		w.awaitHealthy("the start")
		members := w.control.layout.Shards[0].Members
		o := &ordeal{world: w, a: w.nodes[members[0]-1], b: w.nodes[members[1]-1], ongoing: true}
		o.keepSending()
		f(o)
		o.ongoing = false
		if w.violation != "" {
			t.Error(w.violation)
		}
	})
}

// The disk has no ballast, as if another program took each piece that is given up.
func TestEmptyNodesTakeOverFromADeadOneAndOneThatIsKeptFull(t *testing.T) {
	besideSpares(t, func(o *ordeal) {
		send := func(requests int) {
			for range requests {
				o.send(o.newRequest(2000), o.gateways[0])
			}
		}
		send(30)
		o.run(time.Second)
		o.fillBeyondReserve(o.a)
		if err := o.a.files.RemoveAll("ballast"); err != nil {
			t.Fatal(err)
		}
		defer o.fill(o.a, 0)()
		send(15) // more than the zeros at a log's end can hold
		o.run(50 * time.Millisecond)
		o.kill(o.b)
		o.run(time.Second)
		o.expectWrites("a shard leaves a full member and a dead one")
	})
}

// The good member would be the only one to know of a later epoch.
func TestADeadNodeBesideADiskThatStoresNothingWaitsForEither(t *testing.T) {
	for _, mended := range []string{"the node", "the disk"} {
		besideSpares(t, func(o *ordeal) {
			mend := raise(&o.a.broken)
			o.kill(o.b)
			o.run(time.Second)
			saved := len(o.acks)
			o.run(20 * time.Second)
			sources := o.shard().Sources()
			if len(o.acks) > saved || !slices.Contains(sources, o.a.id) || !slices.Contains(sources, o.b.id) {
				t.Errorf("the shard went on from one disk: %+v", o.shard())
			}
			if !o.shard().Available(o.reports(o.shard())) {
				t.Errorf("the shard cannot be searched:%s", o.status())
			}
			if mended == "the disk" {
				mend()
			} else {
				o.startNode(o.b)
			}
			o.expectWrites("writes resume with " + mended)
		})
	}
}
