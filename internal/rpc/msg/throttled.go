package msg

import "github.com/shardlight/shardlight/internal/model/pb"

func init() { register(func() Message { return new(Throttled) }) }

// Throttled tells a gateway why a node's replies to writes are late. It answers no request.
type Throttled struct {
	// SlowDisk asks the gateway not to wait for the node. Otherwise the node
	// is holding its replies back on purpose, and the gateway should wait.
	SlowDisk bool
}

func (*Throttled) Kind() Kind { return 28 }

// Walk implements pb.Walker.
func (m *Throttled) Walk(c *pb.Codec) { pb.Bool(c, 1, &m.SlowDisk) }

const (
	// smallWeight holds a second of a quiet sender's lines.
	smallWeight = 8 << 10
	// lineWeight is about the least that an ordinary line takes in a payload.
	lineWeight = 32
)

// Weight is what the write counts for in a gateway's window, in bytes. Lines
// that repeat each other compress to nothing, and still cost the node its time.
func (m *Write) Weight() int { return max(len(m.Batch.Payload), int(m.Batch.Lines)*lineWeight) }

// Small reports whether the write is of the size that quiet senders make. Gateways
// and nodes let a bounded amount of those pass the ones that they are throttling.
func (m *Write) Small() bool { return m.Weight() <= smallWeight }
