package node

import (
	"time"

	"github.com/shardlight/shardlight/internal/replica"
)

// readLeases picks an experiment's variant. It is set only by the linker:
// -ldflags '-X github.com/shardlight/shardlight/internal/node.readLeases=long'.
var readLeases string

func leasePolicy() replica.LeasePolicy {
	return map[string]replica.LeasePolicy{
		"short":    {Term: 100 * time.Millisecond},
		"long":     {Term: time.Second},
		"standing": {Term: time.Second, Standing: true},
	}[readLeases]
}
