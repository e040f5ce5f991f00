package intake_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake"
)

func TestAPanicEndsOnlyItsOwnConnection(t *testing.T) {
	for text, serve := range map[string]func(*intake.Service, context.Context, intake.Port) error{
		"<11>app: hello\n": (*intake.Service).ServeSyslog,
		"1 open 30 relp_version=0\ncommands=syslog\n2 syslog 14 <11>app: hello\n": (*intake.Service).ServeRELP,
	} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			var asked atomic.Int32
			port := intake.Port{Authorize: func(intake.Peer) (string, error) {
				if asked.Add(1) == 2 { // in the first connection's first round
					panic("a mistake")
				}
				return "sender", nil
			}}
			for want := range 2 {
				sender, stop := g.connect(func(ctx context.Context, p intake.Port) error { return serve(g.service, ctx, p) }, port, nil)
				_ = sender.SetDeadline(time.Now().Add(10 * time.Second))
				_, _ = io.WriteString(sender, text)
				replies, _ := io.ReadAll(sender)
				sender.Close()
				stop()
				if got := len(g.store.Records()); got != want || want == 0 && strings.Contains(string(replies), "2 rsp") {
					t.Errorf("%q: %d lines are stored, want %d, after the replies %q", text, got, want, replies)
				}
			}
		})
	}
}
