package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Version is the protocol's version. Both ends must have the same, so raising it means stopping
// every member at once. A new message or field should wait for a cluster version instead: see shardmap.ClusterVersion.
const Version = 4

const (
	magic = "SHLT"
	// prefixSize covers the magic, the version and the lane, which every version begins with.
	prefixSize       = len(magic) + 2
	maxGreetingBytes = 1024
)

// greeting is the first thing that each end sends:
//
//	0      4         5      6      8
//	| SHLT | version | lane | size | protobuf ... |
type greeting struct {
	lane Lane // 0 in an answer is a refusal
	from Identity
	to   shardmap.NodeID // the node that the dialling end wants, or 0
	// address is the one that was dialled.
	address string
}

func (g *greeting) Walk(c *pb.Codec) {
	pb.String(c, 1, &g.from.Cluster)
	pb.Uint(c, 2, &g.from.Node)
	pb.Uint(c, 3, &g.to)
	pb.String(c, 4, &g.address)
}

func (g *greeting) write(w io.Writer) error {
	body := pb.Append(nil, g)
	data := append([]byte(magic), Version, byte(g.lane))
	data = binary.LittleEndian.AppendUint16(data, uint16(len(body)))
	_, err := w.Write(append(data, body...))
	return err
}

// versionError is the protocol version of a member from another release.
type versionError byte

func (v versionError) Error() string {
	return fmt.Sprintf("the other end speaks protocol version %d, and this one %d; "+
		"their releases cannot work together, so stop every member, upgrade them all, and start them again", byte(v), Version)
}

// IsEarlierProtocol reports whether err comes from a member that speaks an earlier version than this one.
func IsEarlierProtocol(err error) bool {
	theirs, ok := errors.AsType[versionError](err)
	return ok && theirs < Version
}

func readGreeting(r io.Reader) (g greeting, err error) {
	var prefix [prefixSize]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return g, fmt.Errorf("no greeting (do both members have the same credentials?): %w", err)
	}
	if string(prefix[:len(magic)]) != magic {
		return g, errors.New("the other end is not a member (do both have the same credentials?)")
	}
	if version := prefix[len(magic)]; version != Version {
		return g, versionError(version)
	}
	var size uint16
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return g, err
	}
	if size > maxGreetingBytes {
		return g, fmt.Errorf("a greeting of %d bytes is over the limit of %d", size, maxGreetingBytes)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return g, err
	}
	err = pb.Decode(body, &g)
	g.lane = Lane(prefix[len(magic)+1])
	return g, err
}
