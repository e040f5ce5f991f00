package intake_test

import (
	"net/http"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

func newUpgradedGateway(t *testing.T) (*gateway, *shardmap.Map) {
	g, layout := newGateway(t), &shardmap.Map{ClusterVersion: shardmap.VersionTenantIDs}
	g.service = intake.New(intake.Config{Writer: g.store, Map: func() *shardmap.Map { return layout }})
	return g, layout
}

func TestTwoTenantsOfADatasetMayUseOneKey(t *testing.T) {
	g, _ := newUpgradedGateway(t)
	body := string(textLines.Encode(paddedLines(1, 0)))
	for i, tenant := range []string{"a", "b", "a"} {
		g.expect(g.post(ingestPath, body, "Idempotency-Key", "k", "X-Scope-OrgID", tenant), http.StatusOK, "", min(i+1, 2))
	}
}

func TestEqualPreciseRequestsFromTwoAddressesAreBothStored(t *testing.T) {
	g, _ := newUpgradedGateway(t)
	body := string(textLines.Encode(preciseLines(1, 20)))
	g.expect(g.post(ingestPath, body), http.StatusOK, "", 40)
	g.expect(g.post(ingestPath, body, "X-Forwarded-For", "192.0.2.1:5000, 10.0.0.9"), http.StatusOK, "", 40) // the same one, through proxies
	g.expect(g.post(ingestPath, body, "X-Forwarded-For", "192.0.2.2"), http.StatusOK, "", 80)
}

func TestARestoreThatDeletesNothingMakesNoRetryNew(t *testing.T) {
	g, layout := newUpgradedGateway(t)
	body := string(textLines.Encode(preciseLines(1, 20)))
	g.expect(g.post(ingestPath, body), http.StatusOK, "", 40)
	layout.AdoptDeletion(deletion.OfTombstones(1), 1)
	g.expect(g.post(ingestPath, body), http.StatusOK, "", 40)
}

func TestARefusedRequestIsStoredAnewAfterADelete(t *testing.T) {
	g, layout := newUpgradedGateway(t)
	body := string(textLines.Encode(paddedLines(1, 0)))
	g.refuseAt(ingestPath, body, true, ingest.ErrBusy)
	layout.Deletions = []shardmap.Deletion{{Lines: 1}}
	g.expect(g.post(ingestPath, body), http.StatusOK, "", 2)
}
