package shardmap_test

import "testing"

// Control asks for a member's map only if its heartbeat shows more than control has.
func TestARevocationAloneShowsInAHeartbeat(t *testing.T) {
	informed, recovered := sampleMap(), sampleMap()
	informed.Revoked = append(informed.Revoked, "c3")
	recovered.Version += 10
	if !informed.Extent().Exceeds(recovered.Extent()) {
		t.Errorf("the extents are %+v and %+v", informed.Extent(), recovered.Extent())
	}
}
