package clustertest

import (
	"net/http"
	"strings"

	"github.com/shardlight/shardlight/api"
)

// SetDatasets leaves the cluster with these datasets beside the default one. They have no retention.
func (c *Cluster) SetDatasets(names ...string) {
	c.t.Helper()
	request := api.AdminRequest{Settings: "datasets: {" + strings.Join(names, ": {}, ") + ": {}}", Confirm: true}
	Eventually(c.t, "the datasets to be set", func() error {
		return c.Client().Call(c.t.Context(), http.MethodPost, "/api/v1/admin/apply", request, nil)
	})
}
