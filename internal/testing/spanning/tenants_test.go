package spanning

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestLokisTenantNarrowsARemoteThoughThisClusterHasOneDataset(t *testing.T) {
	t.Parallel()
	small := clustertest.Options{InMemory: true, Shards: 1}
	eu, us := clustertest.StartPair(t, small, small)
	us.SetDatasets("pay")
	save(eu, "default", "eu/default")
	save(us, "default", "us/default")
	save(us, "pay", "us/pay")

	for _, c := range []struct{ cluster, tenant, want string }{
		{"us", "pay", "200 [us/pay]"},
		{"*", "pay", "200 [us/pay]"},
		{"*", "default|pay", "200 [eu/default us/default us/pay]"},
		{"*", "nobody", "400 []"},
		{"eu", "nobody", "200 [eu/default]"},
		{"", "nobody", "200 [eu/default]"},
	} {
		form := with(nil, "query", `{shardlight_cluster=~".+"}`, "cluster", c.cluster)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, eu.URL()+"/loki/api/v1/query_range?"+form.Encode(), nil)
		request.Header.Set("X-Scope-OrgID", c.tenant)
		resp, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(resp.Body) // A part that is missing fails the comparison.
		resp.Body.Close()
		lines := slices.Sorted(slices.Values(regexp.MustCompile(`\b(eu|us)/\w+`).FindAllString(string(body), -1)))
		if got := fmt.Sprint(resp.StatusCode, lines); got != c.want {
			t.Errorf("the tenant %s of %q gets %s, want %s: %s", c.tenant, c.cluster, got, c.want, body)
		}
	}
}
