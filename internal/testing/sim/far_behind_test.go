package sim

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Seeds seldom take this path, since a flood raises the number of batches that a barrier will fetch. A trickle does not.
func TestAReplicaThatIsFarBehindRefusesSearches(t *testing.T) {
	path := "a search is refused: " + msg.ReasonBehind.String()
	keepMembers := func(p *plan) { p.policy.ShrinkAfter, p.policy.ReplaceAfter = time.Hour, time.Hour }
	scriptOn(t, path, keepMembers, func(w *world) {
		behind, g := w.nodes[0], w.gateways[0]
		cutFrom := func(other int) func() {
			return w.cutWhere(func(from, to int) bool {
				return from == behind.index && to == other || from == other && to == behind.index
			})
		}
		joinGateway, joinPeer := cutFrom(g.index), cutFrom(w.nodes[1].index)
		w.endAfter(time.Hour, cutFrom(w.nodes[2].index))
		for range 400 {
			w.send(w.newRequest(1), g)
			w.run(50 * time.Millisecond)
		}
		joinGateway()
		w.endAfter(time.Hour, raise(&behind.slow))
		w.endAfter(time.Hour, w.narrow(g, behind))
		w.run(5 * time.Second)
		joinPeer()
		for range 20 {
			w.ask(w.everything("search"), g, w.turnPage)
			w.run(50 * time.Millisecond)
		}
		w.run(patientSearch)
	})
}
