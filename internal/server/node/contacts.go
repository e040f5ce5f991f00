package node

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	contactCheck = 500 * time.Millisecond
	contactSave  = time.Minute
)

// watchContacts keeps n.contacts up to date, until ctx ends.
func (n *Node) watchContacts(ctx context.Context) error {
	for sleep.For(ctx, contactCheck) {
		n.observeContacts()
	}
	return nil
}

func (n *Node) observeContacts() {
	for _, d := range n.replicas.All() {
		a := n.replicas.Assignment()
		n.contacts.Observe(a.Map, a.Entry(d.Shard), a.Self, d.Report(), time.Now().UnixNano())
	}
}

// saveContacts saves n.contacts now and then, and when ctx ends. It has a goroutine of its own, since it waits for the disk.
func (n *Node) saveContacts(ctx context.Context) error {
	for running := true; running; {
		running = sleep.For(ctx, contactSave)
		n.writeContacts()
	}
	return nil
}

func (n *Node) writeContacts() {
	if a := n.replicas.Assignment(); a != nil {
		_ = n.contacts.Save(func(shard line.ShardID) bool { return a.Entry(shard).Holds(a.Self) }) // The next one makes up for a failure.
	}
}

// watchedLog is a replica's log, which tells the node's contacts of each batch that it is about to take.
type watchedLog struct {
	replica.Log
	node  *Node
	shard line.ShardID
}

// AppendUnlessHeld implements replica.Log.
func (l watchedLog) AppendUnlessHeld(b *line.Batch, since int64) (store.Held, bool, error) {
	if l.node.contacts.Receive(l.shard, b.Arrival, time.Now().UnixNano()) {
		l.node.writeContacts()
	}
	return l.Log.AppendUnlessHeld(b, since)
}
