package msg

import (
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	register(
		func() Message { return new(DeletionRecord) },
		func() Message { return new(DeletionStored) },
		func() Message { return new(AskDeletion) },
	)
}

// DeleteOperation is the Admin operation that lists a delete in the map. Its Request is the
// record. The reply's status is 202 until every listed delete
// is in force, and then 200. AwaitDeletesOperation has the same replies, and lists nothing.
const DeleteOperation, AwaitDeletesOperation = "delete", "await-deletes"

// DeletionRecord gives a node or a control member the record of a delete to store, or answers AskDeletion.
type DeletionRecord struct {
	Data []byte
}

func (*DeletionRecord) Kind() Kind         { return 130 }
func (m *DeletionRecord) Walk(c *pb.Codec) { pb.Bytes(c, 1, &m.Data) }

// DeletionStored says that a DeletionRecord is durable.
type DeletionStored struct{}

func (*DeletionStored) Kind() Kind     { return 131 }
func (*DeletionStored) Walk(*pb.Codec) {}

// AskDeletion asks a node or a control member for the record of a delete.
type AskDeletion struct {
	ID deletion.ID
}

func (*AskDeletion) Kind() Kind         { return 132 }
func (m *AskDeletion) Walk(c *pb.Codec) { pb.Array(c, 1, m.ID[:]) }

// FoldDeletesOperation puts the volume in its Request in the place of that one's members. It needs cluster version 7.
const FoldDeletesOperation = "fold-deletes"

// AdoptDeleteOperation is DeleteOperation for a backup's record, which leaves expired lines alone.
const AdoptDeleteOperation = "adopt-delete"
