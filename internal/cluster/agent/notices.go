package agent

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// noticePatience is how long after its start a gateway waits for the notices that the controller has kept.
	noticePatience = time.Second
	// noticeTransit is the time that a notice's answers are given to come back from the controller.
	noticeTransit = 200 * time.Millisecond
	// maxNoticeBacklog is what may wait for the controller before notices are dropped. Heartbeats share the connection.
	maxNoticeBacklog = 4 << 20
)

// Notify sends other gateways a notice, and returns the answers that come within wait. While control is
// out of reach, there are none.
func (a *Agent) Notify(ctx context.Context, to msg.Audience, wait time.Duration, body []byte) []string {
	link := a.controller.Load()
	if link == nil {
		return nil
	}
	if conn := link.Conn(); conn == nil || conn.Queued() > maxNoticeBacklog {
		return nil
	}
	reply, _ := call(ctx, link, &msg.Notice{Audience: to, Wait: wait - noticeTransit, Body: body}, wait)
	if answers, ok := reply.(*msg.NoticeAnswers); ok {
		return answers.Bodies
	}
	return nil
}

// AwaitNotices returns once a gateway that has just started has the first of the earlier notices, or has waited long enough for them.
func (a *Agent) AwaitNotices(ctx context.Context) {
	select {
	case <-a.caughtUp.Done():
	case <-ctx.Done():
	}
}

// hearNotice answers under the notice's ID, unless that is 0. To a node, a notice is the controller's call for a heartbeat.
func (a *Agent) hearNotice(c *wire.Conn, id uint64, m *msg.Notice) {
	if a.config.OnNotice == nil {
		a.ReportNow()
		return
	}
	a.config.OnNotice(m.Body, func(answer []byte) {
		var reply msg.NoticeAnswers
		if len(answer) > 0 {
			reply.Bodies = []string{string(answer)}
		}
		if id != 0 {
			_ = c.Send(id, &reply) // the controller does not wait for a gateway that is gone
		}
	})
}
