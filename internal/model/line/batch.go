package line

// A batch closes once it has MaxBatchLines records or MaxBatchBytes of text.
// Keyed retries rely on splitting the same way in every release, so these
// two never change.
const (
	MaxBatchLines = 4096
	MaxBatchBytes = 1 << 20
)

// Pos is a place in one replica's log. Its first batch is at 1, and 0 is the
// empty log. Replicas of a shard number the same batch differently.
type Pos uint64

// BatchRef is enough to look a batch up. MinTime spares the lookup every
// segment whose time range cannot hold it.
type BatchRef struct {
	ID      BatchID
	MinTime int64
}

// Batch is the unit of replication: immutable, and stored whole or not at all.
// The record at index i of its payload is the line ID{Batch: ID, Index: i}.
type Batch struct {
	BatchRef
	MaxTime int64
	Lines   uint32
	// Tag, unless 0, is the hash that a replica gave this copy as it appended it. It has
	// a meaning only in that replica's log, where it is compared with marks.
	Tag uint32
	// Arrival is the cluster's time, in Unix nanoseconds, when a gateway took the
	// request. Retention counts from it. Copies made by a retry may differ here.
	Arrival int64
	// Diverted marks a keyed batch stored away from its Home shard, which was
	// down. Other shards may hold it too.
	Diverted bool
	Home     ShardID
	// Dataset is stored and copied with the batch. Two copies of a batch are in the same one.
	Dataset Dataset
	// Payload is the records, as segment.EncodeBatch wrote them.
	Payload []byte
}
