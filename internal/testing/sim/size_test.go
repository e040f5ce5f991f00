//go:build !large

package sim

// A world has room for so many machines, and may grow to so many shards. Histories depend on both.
const maxSites, maxShards = 12, 16
