package shardmap

import (
	"bytes"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// withRetiredFields is a map as a cluster that had restored a backup used to store it.
type withRetiredFields struct{ *Map }

func (m withRetiredFields) Walk(c *pb.Codec) {
	m.Map.Walk(c)
	pb.Bytes(c, 50, new([]byte("\x0a\x06\x0a\x01a\x18\xc8\x01")))
	pb.Int(c, 51, new(int64(300)))
}

func TestAMapWithRetiredFieldsOpens(t *testing.T) {
	want, got := &Map{Cluster: "b", Version: 7, Horizon: 150, Shards: []Shard{{}}}, new(Map)
	if err := pb.Decode(pb.Append(nil, withRetiredFields{want}), got); err != nil || got.Sum() != want.Sum() {
		t.Errorf("got %+v, %v", got, err)
	}
}

// withRestoreLock is a map as an earlier program stores it during a restore.
type withRestoreLock struct{}

func (withRestoreLock) Walk(c *pb.Codec) {
	pb.String(c, 1, new("b"))
	pb.Bool(c, 52, new(true))
	pb.Bytes(c, 53, new([]byte("\x0a\x01a\x10\xc8\x01")))
	pb.Struct(c, 61, new(settings.Set))
}

func TestAMapKeepsAnEarlierProgramsLockOnRestores(t *testing.T) {
	stored, m := pb.Append(nil, withRestoreLock{}), new(Map)
	if err := pb.Decode(stored, m); err != nil || !bytes.Equal(pb.Append(nil, m), stored) {
		t.Errorf("got %+v, %v", m, err)
	}
}
