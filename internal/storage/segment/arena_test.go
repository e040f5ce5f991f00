package segment

import "github.com/shardlight/shardlight/internal/storage/segment/intern"

var usualMappedBytes = intern.LeastMappedBytes

// With this, the tests' small segments crash the writer if it uses a list that it has freed.
func init() { intern.LeastMappedBytes = 256 }
