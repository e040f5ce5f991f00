package intake_test

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// datasetWriter notes the dataset of each write.
type datasetWriter struct {
	intaketest.Store
	datasets []line.Dataset
}

func (w *datasetWriter) Write(ctx context.Context, request ingest.Request) error {
	w.datasets = append(w.datasets, request.Dataset)
	return w.Store.Write(ctx, request)
}

var severalDatasets = settings.Of(
	settings.Datasets.Put("payments", settings.Dataset{Aliases: []string{"team-a"}}), settings.Datasets.Put("audit", settings.Dataset{}))

func gatewayWith(t *testing.T, known settings.Set, access settings.Access) (*gateway, *datasetWriter) {
	w := new(datasetWriter)
	return &gateway{t: t, store: &w.Store, service: intake.New(intake.Config{
		Writer: w, Map: func() *shardmap.Map { return &shardmap.Map{Settings: known} }, Access: func(context.Context) settings.Access { return access },
	})}, w
}

func TestASenderNamesItsDatasetByEveryProtocol(t *testing.T) {
	all, only := settings.Access{All: true}, func(names ...string) settings.Access { return settings.Access{Write: names} }
	for _, c := range []struct {
		known                    settings.Set
		access                   settings.Access
		parameter, header        string
		dataset, tenant, refusal string
	}{
		{access: all, dataset: "default"},
		{access: only("default"), header: "fake", dataset: "default", tenant: "fake"},
		{access: all, parameter: "payments", refusal: "there is no dataset"},
		{known: severalDatasets, access: all, dataset: "default"},
		{known: severalDatasets, access: all, parameter: "payments", header: "audit", dataset: "payments"},
		{known: severalDatasets, access: all, header: "audit", dataset: "audit"},
		{known: severalDatasets, access: only("payments"), header: "team-a", dataset: "payments", tenant: "team-a"},
		{known: severalDatasets, access: all, header: "fake", refusal: "there is no dataset"},
		{known: severalDatasets, access: only("default"), header: "team-a", refusal: "may not write"},
		{known: severalDatasets, access: only("payments"), dataset: "payments"},
		{known: severalDatasets, access: only("payments", "audit"), refusal: "may not write"},
		{known: severalDatasets, refusal: "may not write"},
	} {
		for _, p := range intaketest.Protocols {
			g, writer := gatewayWith(t, c.known, c.access)
			w := g.post(p.Path+"?dataset="+c.parameter, string(p.Encode(sample)), "Content-Type", p.ContentType, "X-Scope-OrgID", c.header)
			if c.refusal != "" {
				g.expect(w, http.StatusServiceUnavailable, c.refusal, 0)
				continue
			}
			records := g.store.Records()
			if len(records) != len(sample) || !slices.Equal(writer.datasets, []line.Dataset{line.DatasetNamed(c.dataset)}) {
				t.Fatalf("%s, %+v: %d %s, written to %v", p.Name, c, w.Code, w.Body, writer.datasets)
			}
			for _, r := range records {
				if tenant, _ := r.Field("tenant"); tenant != c.tenant {
					t.Errorf("%s, %+v: the tenant is %q", p.Name, c, tenant)
				}
			}
		}
	}
}

func TestAKeyCountsWithinItsDataset(t *testing.T) {
	g, _ := gatewayWith(t, severalDatasets, settings.Access{All: true})
	const body = `{"time":"2027-01-05T10:00:00Z","message":"paid"}`
	for _, step := range []struct {
		query  string
		stored int
	}{{"", 1}, {"?dataset=default", 1}, {"?dataset=payments", 2}, {"?dataset=team-a", 2}, {"?dataset=audit", 3}} {
		g.expect(g.post(ingestPath+step.query, body, "Idempotency-Key", "k"), http.StatusOK, "", step.stored)
	}
}
