package shardmap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// A stored map is the same in etcd, in a member's directory and in a backup:
//
//	0       4         8         12
//	| SLMP  | version | CRC-32C | protobuf ... |
//
// docs/formats/map.md lists the fields.
const (
	mapMagic = "SLMP"
	// Version 2 only adds fields. It keeps out release 0.1.0, which would write the map back without them.
	mapFormatVersion = 2
	mapHeaderSize    = 12
)

// ErrDamagedMap reports stored bytes that are not a whole map.
var ErrDamagedMap = errors.New("the stored shard map is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Walk implements pb.Walker.
func (n *Node) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &n.ID)
	pb.String(c, 2, &n.Name)
	pb.String(c, 3, &n.Address)
	pb.String(c, 4, &n.Zone)
	pb.String(c, 5, &n.Machine)
	pb.Uint(c, 6, &n.State)
	pb.Bool(c, 7, &n.Down)
	pb.Bool(c, 8, &n.Unheard)
	pb.Uint(c, 9, &n.Unchecked)
}

// Walk implements pb.Walker.
func (m *Map) Walk(c *pb.Codec) {
	pb.String(c, 1, &m.Cluster)
	pb.Uint(c, 2, &m.Version)
	pb.Structs(c, 3, &m.Nodes)
	pb.Structs(c, 4, &m.Shards)
	pb.Int(c, 5, &m.Horizon)
	pb.Strings(c, 6, &m.Revoked)
	pb.Int(c, 7, &m.Retention)
	pb.Int(c, 8, &m.Created)
	pb.Bool(c, 9, &m.OneMachine)
	pb.Int(c, 10, &m.Present)
	pb.Int(c, 11, &m.RetentionSet)
	pb.Structs(c, 16, &m.Growths)
	pb.Structs(c, 17, &m.Rates)
	pb.Int(c, 18, &m.RatesSet)
	pb.Structs(c, 30, &m.Deletions)
	pb.Bool(c, 31, &m.MayLackNodes)
	pb.Bool(c, 32, &m.OldLossNoted)
	if c.Decoding() || m.Tally != (Tally{}) {
		pb.Struct(c, 41, &m.Tally)
	}
	// Fields 50 and 51 are retired. Stored maps may still have them.
}

// Sum tells apart two maps with the same version, which can only arise after control has lost its state.
func (m *Map) Sum() uint32 { return crc32.Checksum(pb.Append(nil, m), castagnoli) }

// Encode returns the map's stored form.
func (m *Map) Encode() []byte {
	data := pb.Append(make([]byte, mapHeaderSize), m)
	copy(data, mapMagic)
	binary.LittleEndian.PutUint32(data[4:], mapFormatVersion)
	binary.LittleEndian.PutUint32(data[8:], checksum(data))
	return data
}

// checksum covers the version too, so that damage never passes for a later release.
func checksum(data []byte) uint32 {
	return crc32.Update(crc32.Checksum(data[:8], castagnoli), castagnoli, data[mapHeaderSize:])
}

// Decode is the inverse of Encode.
func Decode(data []byte) (*Map, error) {
	if len(data) < mapHeaderSize || string(data[:4]) != mapMagic || binary.LittleEndian.Uint32(data[8:]) != checksum(data) {
		return nil, ErrDamagedMap
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version < 1 || version > mapFormatVersion {
		return nil, fmt.Errorf("the stored shard map has format %d, which needs a later release", version)
	}
	m := new(Map)
	if pb.Decode(data[mapHeaderSize:], m) != nil || !m.wellFormed() {
		return nil, ErrDamagedMap
	}
	return m, nil
}

// wellFormed reports whether every ID in the map can be used as an index.
func (m *Map) wellFormed() bool {
	for i := range m.Nodes {
		if int(m.Nodes[i].ID) != i+1 {
			return false
		}
	}
	for i := range m.Shards {
		s := &m.Shards[i]
		if int(s.ID) != i || int(s.Leaving) > len(m.Nodes) || int(s.Learner) > len(m.Nodes) {
			return false
		}
		for _, ids := range [][]NodeID{s.Members, s.Retired, s.GivenUp} {
			for _, id := range ids {
				if m.Node(id) == nil {
					return false
				}
			}
		}
	}
	for _, g := range m.Growths {
		if g.Before < 1 || g.After < g.Before || g.After > len(m.Shards) {
			return false
		}
	}
	return m.Cluster != "" && len(m.Shards) > 0
}
