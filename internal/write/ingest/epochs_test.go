package ingest

import (
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestTwoConfirmationsSaveAfterOneOfANewerEpoch(t *testing.T) {
	s := newScene(t)
	s.reply(1, &msg.Confirm{Epoch: 2, Known: []msg.Incarnation{1, 1, 1}})
	s.confirm(2, 1, 1, 1)
	s.confirm(3, 1, 1, 1)
	s.expect(nil)
}
