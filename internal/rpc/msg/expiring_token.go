package msg

import "github.com/shardlight/shardlight/internal/model/pb"

// MaxExpiringTokens keeps a heartbeat small.
const MaxExpiringTokens = 20

// ExpiringToken is one that is in use near its end, or after it.
type ExpiringToken struct {
	ID, Name string
	Expires  int64 // Unix seconds
}

func (m *ExpiringToken) Walk(c *pb.Codec) {
	pb.String(c, 1, &m.ID)
	pb.String(c, 2, &m.Name)
	pb.Int(c, 3, &m.Expires)
}
