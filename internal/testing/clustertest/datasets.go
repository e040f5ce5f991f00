package clustertest

import "strings"

// SetDatasets leaves the cluster with these datasets beside the default one. They have no retention.
func (c *Cluster) SetDatasets(names ...string) {
	c.t.Helper()
	c.Apply("datasets: {" + strings.Join(names, ": {}, ") + ": {}}")
}
