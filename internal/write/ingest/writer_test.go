package ingest

import (
	"log/slog"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestAWriterGivesItsRouterTheLatestTime(t *testing.T) {
	w := NewWriter(Config{Maps: shardmap.Fixed{Map: new(shardmap.Map)}, Log: slog.New(slog.DiscardHandler), Latest: func() int64 { return resentAt }})
	defer w.Close()
	if w.router.Latest == nil || w.router.Latest() != resentAt {
		t.Error("the router would judge a resend's age by the gateway's clock")
	}
}
