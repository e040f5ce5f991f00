package intake_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake"
)

func newCappedGateway(t *testing.T, bytesPerSecond uint64) *gateway {
	g := newGateway(t)
	g.service = intake.New(intake.Config{Writer: g.store, Rate: func(string) uint64 { return bytesPerSecond }})
	return g
}

func TestASyslogSenderHoldsNoMemoryWhileItIsOverItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 20
		g := newCappedGateway(t, 1000)
		sender, stop := g.connect(g.service.ServeSyslog, intake.Port{}, nil)
		defer stop()
		defer sender.Close()
		go func() {
			_, _ = io.WriteString(sender, strings.Repeat("<11>app: "+strings.Repeat("x", 19_000)+"\n", count))
		}()
		time.Sleep(10 * time.Second)
		if stored := len(g.store.Records()); g.store.Admitted() != 0 || stored == count {
			t.Errorf("with %d messages stored, %d bytes are held", stored, g.store.Admitted())
		}
		time.Sleep(10 * time.Minute)
		if stored := len(g.store.Records()); stored != count {
			t.Errorf("%d messages are stored", stored)
		}
	})
}

// After 90 s rsyslog sends its unacknowledged messages again, on a new connection.
func TestRELPMessagesAreNotSavedOnceTheirSenderHasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newCappedGateway(t, 10)
		sender, stop := g.connect(g.service.ServeRELP, intake.Port{}, nil)
		defer stop()
		defer sender.Close()
		closed := make(chan struct{})
		go func() { _, _ = io.Copy(io.Discard, sender); close(closed) }()
		message := "<11>app: " + strings.Repeat("x", 2000)
		for transaction := 1; transaction <= 2; transaction++ {
			_, _ = fmt.Fprintf(sender, "%d syslog %d %s\n", transaction, len(message), message)
			time.Sleep(time.Second)
		}
		time.Sleep(80 * time.Second)
		select {
		case <-closed:
		default:
			t.Error("the connection is still open")
		}
		time.Sleep(10 * time.Minute)
		if stored := len(g.store.Records()); stored != 1 {
			t.Errorf("%d messages are stored, and one was acknowledged", stored)
		}
	})
}
