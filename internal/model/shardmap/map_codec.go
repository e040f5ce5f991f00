package shardmap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// A stored map is the same in etcd and in a member's directory, except that etcd keeps the settings apart:
//
//	0       4         8         12
//	| SLMP  | version | CRC-32C | protobuf ... |
//
// docs/formats/map.md lists the fields.
const (
	mapMagic = "SLMP"
	// mapFormatVersion need not rise again: a later format waits for a cluster version, which keeps out earlier programs.
	mapFormatVersion = 3
	mapHeaderSize    = 12
	// usualEntryBytes is a little more than a node or a shard takes. A buffer that grew by steps would allocate five times the map.
	usualEntryBytes = 96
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
	pb.Uint(c, 10, &n.Quarantine)
	pb.Uint(c, 11, &n.SlowRun)
	pb.Int(c, 12, &n.FailedAt)
}

// Walk implements pb.Walker. Maps of earlier formats also have the fields in oldSettings, and 50 and 51.
func (m *Map) Walk(c *pb.Codec) {
	pb.String(c, 1, &m.Cluster)
	pb.Uint(c, 2, &m.Version)
	pb.Structs(c, 3, &m.Nodes)
	pb.Structs(c, 4, &m.Shards)
	pb.Int(c, 5, &m.Horizon)
	pb.Int(c, 8, &m.Created)
	pb.Bool(c, 9, &m.OneMachine)
	pb.Int(c, 10, &m.Present)
	pb.Structs(c, 16, &m.Growths)
	pb.Structs(c, 30, &m.Deletions)
	pb.Bool(c, 31, &m.MayLackNodes)
	pb.Bool(c, 32, &m.OldLossNoted)
	if c.Decoding() || m.RetentionClock != (RetentionClock{}) {
		pb.Struct(c, 41, &m.RetentionClock)
	}
	pb.Int(c, 42, &m.RepairClock)
	pb.Bool(c, 43, &m.Outage)
	pb.Bool(c, 52, &m.HomesFromIDs)
	pb.Strings(c, 53, &m.Restoring)
	pb.Uint(c, 60, &m.ClusterVersion)
	pb.Struct(c, 61, &m.Settings)
	pb.Horizons(c, 62, &m.Horizons)
	pb.Uint(c, 65, &m.ClaimedEra)
	pb.Structs(c, 70, &m.Gateways)
}

// Sum tells apart two maps with the same version, which can only arise after control has lost its state.
func (m *Map) Sum() uint32 { return crc32.Checksum(pb.Append(nil, m.withoutSettings()), castagnoli) }

// bareMap is a map that has only the sum of its settings.
type bareMap struct {
	Map
	settingsSum uint64
}

func (b *bareMap) Walk(c *pb.Codec) {
	b.Map.Walk(c)
	pb.Uint(c, 1000, &b.settingsSum) // above any field that the map may gain
}

func (m *Map) withoutSettings() *bareMap {
	b := &bareMap{Map: *m, settingsSum: m.Settings.Sum()}
	b.Settings = settings.Set{}
	return b
}

// Encode returns the map's stored form.
func (m *Map) Encode() []byte { return encode(m, m.usualBytes()) }

// EncodeWithoutSettings is Encode, for a store that keeps the settings apart, as pb.Append gives them.
// They are far larger than a change to the map, and seldom change.
func (m *Map) EncodeWithoutSettings() []byte { return encode(m.withoutSettings(), m.usualBytes()) }

func (m *Map) usualBytes() int { return usualEntryBytes * (len(m.Nodes) + len(m.Shards)) }

func encode(body pb.Walker, room int) []byte {
	data := pb.Append(make([]byte, mapHeaderSize, mapHeaderSize+room), body)
	copy(data, mapMagic)
	binary.LittleEndian.PutUint32(data[4:], mapFormatVersion)
	binary.LittleEndian.PutUint32(data[8:], checksum(data))
	return data
}

// checksum covers the version too, so that damage never passes for a later release.
func checksum(data []byte) uint32 {
	return crc32.Update(crc32.Checksum(data[:8], castagnoli), castagnoli, data[mapHeaderSize:])
}

// Decode is the inverse of Encode. It also reads the earlier formats.
func Decode(data []byte) (*Map, error) { return DecodeWithSettings(data, nil) }

// DecodeWithSettings is the inverse of EncodeWithoutSettings, and takes the encoded settings too.
func DecodeWithSettings(data, settingsData []byte) (*Map, error) {
	if len(data) < mapHeaderSize || string(data[:4]) != mapMagic || binary.LittleEndian.Uint32(data[8:]) != checksum(data) {
		return nil, ErrDamagedMap
	}
	format, body := binary.LittleEndian.Uint32(data[4:]), data[mapHeaderSize:]
	if format < 1 || format > mapFormatVersion {
		return nil, fmt.Errorf("%w: the stored shard map has format %d", ErrTooOld, format)
	}
	var stored bareMap
	m, err := &stored.Map, pb.Decode(body, &stored)
	if err := m.ClusterVersion.SupportedBy(SupportedClusterVersion); err != nil {
		return nil, err
	}
	switch {
	case err != nil:
	case format < mapFormatVersion:
		err = m.migrate(body)
	case stored.settingsSum != 0:
		if err = pb.Decode(settingsData, &m.Settings); m.Settings.Sum() != stored.settingsSum {
			return nil, ErrDamagedMap
		}
	}
	if err != nil || !m.wellFormed() {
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
		if a := s.Arbitration; a.Exists() && (m.Node(a.Arbiter) == nil || m.Node(a.Pair[0]) == nil || m.Node(a.Pair[1]) == nil) {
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
