package serve

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// expectNoPartial runs a scene in which every search must be complete or refused.
func (c scene) expectNoPartial(t *testing.T) {
	if r := c.run(1); r.flood.partial > 0 {
		t.Error(r)
	}
}

// On the slow nodes a search takes 40 ms on average, and up to a second.
func TestSlowNodesRefuseAndDoNotAnswerInPart(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, c := range []scene{
		{name: "nodes that have a tenth of their processors", nodes: 3, gateways: 1, cost: cheapCost, load: calmLoad, sickGroup: 10},
		{name: "one slow group", nodes: 30, gateways: 9, cost: cheapCost, load: calmLoad, sickGroup: 10},
	} {
		t.Run(c.name, func(t *testing.T) { known.Bug(t, "bug-overload-answers-partial.md", c.expectNoPartial) })
	}
}
