package serve

import (
	"fmt"
	"testing"
)

func TestAFewClumpsTakeOneRound(t *testing.T) {
	t.Parallel()
	for _, c := range []reachScene{{hosts: 3, rate: 45, began: 602, ended: 600}, {hosts: 3, rate: 45, began: 22, ended: 20}, {hosts: 1, rate: 10, began: 640, ended: 600}} {
		if got, _ := c.run(10); got.enough < 0.99 {
			t.Errorf("%+v: %+v", c, got)
		}
	}
}

func TestShardsThatAreBusyByChanceStillTakeOneRound(t *testing.T) {
	t.Parallel()
	if got, _ := (reachScene{hosts: 10, rate: 4}).run(30); got.enough < 0.99 {
		t.Errorf("%+v", got)
	}
}

func TestOneLargeBatchNearTheEdgeIsNotTakenForABurst(t *testing.T) {
	t.Parallel()
	if got, _ := (reachScene{hosts: 1, rate: 300}).run(20); got.enough < 0.8 {
		t.Errorf("%+v", got)
	}
}

// BenchmarkClumps is BenchmarkReach for matches that come many to a batch.
func BenchmarkClumps(b *testing.B) {
	for _, c := range []reachScene{
		{name: "one-request", hosts: 3, rate: 45, began: 602, ended: 600}, {name: "one-request-now", hosts: 3, rate: 45, began: 22, ended: 20},
		{name: "burst", hosts: 1, rate: 10, began: 640, ended: 600}, {name: "burst", hosts: 10, rate: 300, began: 630, ended: 600},
		{hosts: 1, rate: 4}, {hosts: 1, rate: 20}, {hosts: 1, rate: 300}, {hosts: 10, rate: 40}, {hosts: 10, rate: 200}, {hosts: 10, rate: 3000},
		{name: "begun", hosts: 5, rate: 50, began: 60}, {name: "begun", hosts: 100, rate: 3000, began: 5}, {name: "begun", hosts: 100, rate: 3000, began: 100},
		{hosts: 100, rate: 3}, {hosts: 100, rate: 300},
	} {
		b.Run(fmt.Sprintf("%d-hosts-%.0f-%s", c.hosts, c.rate, c.name), func(b *testing.B) {
			got, _ := c.run(40)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(got.lines, "lines")
			b.ReportMetric(100*got.enough, "one-round-%")
		})
	}
}
