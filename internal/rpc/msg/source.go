package msg

import (
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// One cluster's gateway asks another's as it would ask a shard, by posting a SourceRequest to SourcePath.
// The status 200 comes with a SourceReply, and any other with JSON. docs/formats/source.md has the rules.
const (
	SourcePath = "/api/v1/source"
	// SourceTailPath takes a SourceRequest with a Tail, and replies with a stream of JSON.
	SourceTailPath  = SourcePath + "/tail"
	SourceMediaType = "application/vnd.shardlight.source"
	// SourceVersion changes whenever a request or a reply would mean something else to an earlier release.
	SourceVersion = 1
	// MaxSourceBytes is the largest request, and the largest reply.
	MaxSourceBytes = 8 << 20
)

// SourceRequest is one round for a whole cluster. It stands alone, so any of the cluster's gateways can answer it.
type SourceRequest struct {
	Version int
	// Datasets are those that the caller may read, unless AllDatasets is set. Of them, the cluster reads those that it has, and that the token may read.
	Datasets    line.DatasetList
	AllDatasets bool
	// NamesDatasets says that the caller asked for the Datasets by name, so one that the token may not read is refused.
	NamesDatasets bool
	// Budget is the time within which the cluster replies, from the request's arrival. It does without a shard that takes longer.
	Budget time.Duration
	// Caller and Query are for the audit: who asked the other cluster, and in what words.
	Caller, Query string
	// Name is what the asker calls this cluster. It is the value of "cluster" in each line, and of shardlight_cluster in the plan.
	Name string
	// Without lists shards that earlier replies called Silent. They are missing, and are not waited for again.
	Without []line.ShardID
	// Cursor is that of a tail which is resumed.
	Cursor string
	// Request is a Scan, a Count, a ListFields, or a Several of those. Its Ask is ignored, but for Broad.
	Request Request
}

// Walk lists the fields.
func (m *SourceRequest) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Version)
	pb.String(c, 2, &m.Datasets)
	pb.Bool(c, 3, &m.AllDatasets)
	pb.Bool(c, 4, &m.NamesDatasets)
	pb.Uint(c, 5, &m.Budget)
	pb.String(c, 6, &m.Caller)
	pb.String(c, 7, &m.Query)
	pb.String(c, 8, &m.Name)
	pb.Uints(c, 9, &m.Without)
	pb.String(c, 10, &m.Cursor)
	walkEnclosed(c, &m.Request)
}

// SourceReply answers a SourceRequest.
type SourceReply struct {
	Version   int
	ClusterID string
	// Shards is how many the cluster has, and Missing lists those whose share of the Reply, or of any part of it, may be lacking.
	Shards  int
	Missing []api.Missing
	// Silent lists the shards that the cluster gave up on.
	Silent []line.ShardID
	// Datasets are those that were read.
	Datasets line.DatasetList
	// Hints are the messages of the hints that come with the cluster's verdict.
	Hints []string
	// Reply is what a shard with all the cluster's lines would give. Its Answer is empty, and it has nothing diverted.
	Reply Reply
}

// Walk lists the fields.
func (m *SourceReply) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Version)
	pb.String(c, 2, &m.ClusterID)
	pb.Uint(c, 3, &m.Shards)
	pb.List(c, 4, &m.Missing, func(c *pb.Codec, missing *api.Missing) {
		pb.Uint(c, 1, &missing.Shard)
		pb.String(c, 2, &missing.Reason)
		pb.Bool(c, 3, &missing.Doubt)
	})
	pb.String(c, 5, &m.Datasets)
	pb.Strings(c, 6, &m.Hints)
	pb.Uints(c, 7, &m.Silent)
	walkEnclosed(c, &m.Reply)
}

// walkEnclosed lists a message with its kind. It comes last and is required, so that nothing which was cut short can be decoded.
func walkEnclosed[T Message](c *pb.Codec, enclosed *T) {
	var kind Kind
	if !c.Decoding() {
		kind = (*enclosed).Kind()
	}
	found := false
	pb.Nested(c, 20, func() {
		pb.Uint(c, 1, &kind)
		found = !c.Decoding()
		if c.Decoding() && constructors[kind] != nil {
			*enclosed, found = constructors[kind]().(T)
		}
		if found {
			pb.Struct(c, 2, *enclosed)
		}
	})
	if !found {
		c.Fail()
	}
}

// Encode returns the body of a POST, at this release's SourceVersion.
func (m *SourceRequest) Encode() []byte {
	m.Version = SourceVersion
	return pb.Append(nil, m)
}

// Encode returns the body of a response, at this release's SourceVersion.
func (m *SourceReply) Encode() []byte {
	m.Version = SourceVersion
	return pb.Append(nil, m)
}

// DecodeSourceRequest refuses any other SourceVersion. Byte slices in the result alias data.
func DecodeSourceRequest(data []byte) (*SourceRequest, error) {
	m := new(SourceRequest)
	return m, sourceError(pb.Decode(data, m), &m.Version)
}

// DecodeSourceReply refuses any other SourceVersion. Byte slices in the result alias data.
func DecodeSourceReply(data []byte) (*SourceReply, error) {
	m := new(SourceReply)
	return m, sourceError(pb.Decode(data, m), &m.Version)
}

func sourceError(malformed error, version *int) error {
	switch {
	case malformed != nil && (*version == 0 || *version == SourceVersion):
		return fmt.Errorf("the other cluster's message cannot be read: %w", malformed)
	case *version != SourceVersion:
		return fmt.Errorf("the clusters cannot search each other, since one speaks version %d and the other %d: upgrade the older", *version, SourceVersion)
	}
	return nil
}
