package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// opened takes note of a fake connection.
type opened struct {
	ingestHandler
	conn *wire.Conn
}

func (o *opened) Opened(c *wire.Conn) { o.conn = c }

func TestRepliesWaitForSealing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var behind, sealing atomic.Bool
		var replies, notices atomic.Int32
		gateway, b := new(opened), backpressure{sealing: sealing.Load, headroom: newHeadroom(2, func() bool { return false }, func() time.Duration { return 0 })}
		wire.AcceptFake(gateway, func(id uint64, m msg.Message) {
			if notice, ok := m.(*msg.Throttled); !ok || id != 0 || notice.SlowDisk {
				t.Errorf("the notice is %d, %+v", id, m)
			}
			notices.Add(1)
		})
		large := &msg.Write{Batch: line.Batch{Lines: 1, Payload: make([]byte, 1<<20)}}
		write := func(behind func() bool) { b.reply(large, behind, gateway.conn, func() { replies.Add(1) }) }
		expect := func(after time.Duration, wantReplies, wantNotices int32, when string) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			if replies.Load() != wantReplies || notices.Load() != wantNotices {
				t.Fatalf("%s: %d replies and %d notices, want %d and %d", when, replies.Load(), notices.Load(), wantReplies, wantNotices)
			}
		}

		behind.Store(true)
		write(behind.Load)
		write(behind.Load)
		write(func() bool { return false })
		expect(0, 1, 0, "with one store behind")
		expect(time.Second, 1, 0, "stuck on the disk")
		sealing.Store(true)
		expect(5*noticeEvery, 1, 5, "sealing")
		behind.Store(false)
		expect(reviewEvery, 3, 5, "caught up")
		expect(time.Second, 3, 5, "later")

		behind.Store(true)
		sealing.Store(false)
		for range 11 {
			b.reply(&msg.Write{Batch: line.Batch{Lines: exemptLines / 10}}, behind.Load, gateway.conn, func() { replies.Add(1) })
		}
		expect(0, 13, 5, "small writes, one more than are exempt")
		behind.Store(false)
		expect(reviewEvery, 14, 5, "caught up again")
	})
}
