package serve

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// modelSlack follows machine.Slack.
type modelSlack struct {
	since, busy time.Duration
	spare       bool
}

func (m *model) hasSpareTime(node *modelNode) bool {
	s := &node.slack
	if window := m.now - s.since; window >= 250*time.Millisecond {
		busy := m.world.busy(node, float64(s.busy)/float64(window))
		*s = modelSlack{since: m.now, spare: busy < 0.55 || busy <= 0.65 && s.spare}
	}
	return m.races && s.spare && node.queue.all.backlog()[0] < spareBacklog
}

func TestRacesShortenTheTailOfACalmFleet(t *testing.T) {
	race.Skip(t, race.LongModel)
	t.Parallel()
	var with, without modelTally
	for seed := range uint64(4) { // One fleet's tail is that of its one or two most robbed machines.
		plain, r := robbedScene{nodes: 90, load: 0.1}.run(seed), robbedScene{nodes: 90, load: 0.1, races: true}.run(seed)
		if r.wait(0.5) > plain.wait(0.5)*9/10 || r.wait(0.9) >= plain.wait(0.9) {
			t.Errorf("fleet %d with: %v; without: %v", seed, r, plain)
		}
		without.waits = append(without.waits, plain.waits...)
		with.waits, with.refused = append(with.waits, r.waits...), with.refused+r.refused+r.partial
	}
	t.Logf("the p90 is %v with, and %v without", with.wait(0.9), without.wait(0.9))
	if with.wait(0.9) > without.wait(0.9)*9/10 || with.refused > 0 {
		t.Errorf("with: %v; without: %v", &with, &without)
	}
}

// The load steps from a tenth of the capacity to three times it.
func TestRacesDoNotFeedAnOverload(t *testing.T) {
	race.Skip(t, race.LongModel)
	t.Parallel()
	scene := robbedScene{nodes: 24, load: 0.1, rush: 3}
	plain, without := scene.runModel(1)
	scene.races = true
	m, with := scene.runModel(1)
	const step = time.Second + unevenStart
	further := func(from, to time.Duration) int { return m.hedgedIn(from, to) - plain.hedgedIn(from, to) }
	before, first, later := further(0, step), further(step, step+100*time.Millisecond), further(step+100*time.Millisecond, time.Hour)
	t.Logf("further requests: %d before, %d in the first 100 ms, %d later. With: %v; without: %v", before, first, later, with, without)
	if before <= 0 || later > with.requests/100 || len(with.waits) < len(without.waits)*98/100 || with.partial > without.partial {
		t.Fail()
	}
}

func (m *model) hedgedIn(from, to time.Duration) int {
	first, _ := slices.BinarySearch(m.hedged, from)
	end, _ := slices.BinarySearch(m.hedged, to)
	return end - first
}

// BenchmarkRaces takes a seed for each iteration. journal/searching/races.md has the results.
func BenchmarkRaces(b *testing.B) {
	for _, c := range []robbedScene{{load: 0.12}, {load: 0.12, zoneDown: true}, {load: 0.3}, {load: 0.5}} {
		for _, c.races = range []bool{false, true} {
			c.nodes = 300
			b.Run(fmt.Sprintf("zoneDown=%v/load=%v/races=%v", c.zoneDown, c.load, c.races), func(b *testing.B) { benchmarkSeeds(b, c.run) })
		}
	}
}
