//go:build large

package sim

// These make room for TestLargeCluster.
const maxSites, maxShards = 2004, 2000
