package explore

import (
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// fieldsJob lists one replica's field names.
type fieldsJob struct {
	segment.Counter
	names *nameset.Set
	known []uint64
}

func newFieldsJob(m *msg.ListFields, snapshot *store.Snapshot, pause query.Pause) *fieldsJob {
	names := nameset.New(m.Limit, m.Prefix)
	return &fieldsJob{snapshot.Fields(m.From, m.To, pause, names), names, m.Known}
}

func (j *fieldsJob) Step() (msg.Reply, error) {
	done, err := j.Next()
	if !done || err != nil {
		return nil, err
	}
	names, truncated := j.names.List()
	return namesSent.reply(newNameList(names, truncated), j.known), nil
}
