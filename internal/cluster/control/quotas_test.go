package control

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Each gateway draws what its senders offer, as far as its last allowance goes.
func TestGatewaysTogetherKeepToAQuota(t *testing.T) {
	const rate, seconds = 1e6, 120
	quota := settings.Quota{Bytes: rate, Period: time.Second}
	known := settings.Of(settings.Datasets.Put("a", settings.Dataset{Quota: quota}))
	rapid.Check(t, func(t *rapid.T) {
		var q quotas
		var now time.Duration
		gateways := rapid.IntRange(1, 40).Draw(t, "gateways")
		reports, allowed := make([]msg.Intake, gateways), make([]float64, gateways)
		for range 3 {
			offers := rapid.SliceOfN(rapid.SampledFrom([]float64{0, 0, rate / 100, rate / 3, 100 * rate}), gateways, gateways).Draw(t, "offers")
			var offered, drawn float64
			own := make([]float64, gateways)
			for range seconds {
				for g, offer := range offers {
					bytes := min(offer, allowed[g])
					offered, drawn, own[g] = offered+offer, drawn+bytes, own[g]+bytes
					reports[g] = msg.Intake{Dataset: "a", Drawn: reports[g].Drawn + uint64(bytes), Slowed: offer > allowed[g]}
					now += time.Second / time.Duration(gateways)
					reply := q.hear(known, &msg.Heartbeat{Run: uint64(g), Intake: reports[g : g+1]}, now)
					allowed[g] = rate * float64(reply[0].Now) / msg.WholeQuota
				}
			}
			if drawn > 1.05*(rate*seconds+quota.BurstBytes()) || drawn < 0.9*min(offered, rate*seconds) {
				t.Fatalf("%.0f bytes a second are drawn, of %.0f that are offered", drawn/seconds, offered/seconds)
			}
			for g, offer := range offers {
				if fair := min(offer, rate/float64(gateways)) * seconds; own[g] < 0.75*fair {
					t.Fatalf("gateway %d gets %.0f bytes, where an even share is %.0f", g, own[g], fair)
				}
			}
		}
	})
}
