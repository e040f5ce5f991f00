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

func TestOverloadIsRefusedAndNotAnsweredInPart(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, c := range []scene{
		{name: "too many searches", nodes: 30, gateways: 9, cost: cheapCost, load: 3},
		{name: "a crowd of costly ones", nodes: 3, gateways: 1, cost: cheapCost, load: 0.3, longLoad: 3},
		{name: "nodes that have a tenth of their processors", nodes: 3, gateways: 1, cost: cheapCost, load: calmLoad, sickGroup: 10},
		{name: "one slow group", nodes: 30, gateways: 9, cost: cheapCost, load: calmLoad, sickGroup: 10},
	} {
		t.Run(c.name, func(t *testing.T) { known.Bug(t, "bug-overload-answers-partial.md", c.expectNoPartial) })
	}
}

// Two zones have room for this load: their slowest group would be 87% busy.
func TestAFleetAtHalfItsCapacitySurvivesAZoneCut(t *testing.T) {
	race.Skip(t, race.LongModel)
	known.Bug(t, "bug-zone-outage-under-load.md", scene{nodes: 60, gateways: 9, cost: cheapCost, load: 0.5, cutZone: true}.expectNoPartial)
}
