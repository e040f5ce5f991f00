package intake_test

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"sync"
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

// rsyslogPatience is how long rsyslog waits for a reply before it sends its messages again, on a new connection.
const rsyslogPatience = 90 * time.Second

// expectRELPRepliesInTime sends a backlog of messages of that size, under a rate of 5 kB/s.
func expectRELPRepliesInTime(t *testing.T, count, size int) {
	synctest.Test(t, func(t *testing.T) { sendRELPBacklog(t, newCappedGateway(t, 5000), count, size) })
}

func sendRELPBacklog(t *testing.T, g *gateway, count, size int) {
	sender, stop := g.connect(g.service.ServeRELP, intake.Port{}, nil)
	defer stop()
	defer sender.Close()
	message := "<11>app: " + strings.Repeat("x", size)
	var backlog []byte
	for i := range count {
		backlog = fmt.Appendf(backlog, "%d syslog %d %s\n", i+1, len(message), message)
	}
	go func() { _, _ = sender.Write(backlog) }()
	replies := bufio.NewReader(sender)
	for i := range count {
		_ = sender.SetReadDeadline(time.Now().Add(rsyslogPatience))
		if _, err := replies.ReadString('\n'); err != nil {
			t.Errorf("after %d replies: %v", i, err)
			return
		}
	}
}

func TestARELPSenderThatIsOverItsRateKeepsGettingReplies(t *testing.T) {
	expectRELPRepliesInTime(t, 1500, 2000)
}

func TestARELPSenderGetsRepliesWhateverItsTokenOwes(t *testing.T) {
	expectRELPRepliesInTime(t, 3, 900_000)
}

func TestRELPSendersThatShareARateAllGetReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senders, count, size = 100, 40, 2000
		g := newCappedGateway(t, 1000)
		var all sync.WaitGroup
		for range senders {
			all.Go(func() { sendRELPBacklog(t, g, count, size) })
		}
		time.Sleep(2 * time.Minute)
		if stored := len(g.store.Records()); stored > senders*count/2 {
			t.Errorf("the rate has let %d messages through", stored)
		}
		all.Wait()
	})
}
