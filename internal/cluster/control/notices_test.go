package control

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The reply to a gateway's heartbeat waits behind whatever it has been sent.
func TestKeptNoticesReachAGatewayOnlyAsFastAsItAnswers(t *testing.T) {
	const noticeBytes, count = 50_000, 300
	n := newNotices()
	var want, sent []uint64
	keep := func(from *noticeReader) {
		n.lastID++
		n.keep(keptNotice{Notice: &msg.Notice{Audience: msg.ToAll, Body: make([]byte, noticeBytes)}, id: n.lastID, from: from})
	}
	for range count {
		keep(nil)
		want = append(want, n.lastID)
	}
	reader := n.newReader(func(id uint64, _ msg.Message) error {
		sent = append(sent, id)
		return nil
	})
	keep(reader)
	keep(nil)
	want = append(want, n.lastID)
	for answered := 0; answered < len(sent); answered++ {
		if ahead := (len(sent) - answered) * noticeBytes; ahead > 512<<10 {
			t.Fatalf("%d bytes are on their way", ahead)
		}
		n.answered(reader, sent[answered])
	}
	if !slices.Equal(sent, want) {
		t.Errorf("the gateway got %v", sent)
	}
}
