package intake_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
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

func relpBacklog(count, size int) (backlog []byte) {
	message := "<11>app: " + strings.Repeat("x", size)
	for i := range count {
		backlog = fmt.Appendf(backlog, "%d syslog %d %s\n", i+1, len(message), message)
	}
	return backlog
}

func sendRELPBacklog(t *testing.T, g *gateway, count, size int) {
	sender, stop := g.connect(g.service.ServeRELP, intake.Port{}, nil)
	defer stop()
	defer sender.Close()
	go func() { _, _ = sender.Write(relpBacklog(count, size)) }()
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
	t.Parallel()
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

func TestRELPBacklogsLeaveTurnsForOthersOfTheirName(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g := newCappedGateway(t, 2000)
		var all sync.WaitGroup
		for range 40 {
			all.Go(func() { sendRELPBacklog(t, g, 1000, 400) })
		}
		time.Sleep(5 * time.Minute)
		quiet, stop := g.connect(g.service.ServeSyslog, intake.Port{}, nil)
		defer stop()
		defer quiet.Close()
		_, _ = io.WriteString(quiet, "<11>app: quiet\n")
		time.Sleep(5 * time.Minute) // A round of each RELP sender takes the rate under 3 minutes.
		if !slices.ContainsFunc(g.store.Records(), func(r line.Record) bool { return strings.Contains(r.Message, "quiet") }) {
			t.Error("the syslog sender has had no turn")
		}
		all.Wait()
	})
}

func TestARELPSenderThatIsBlockedInAWriteIsStoredOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, size = 100, 7000
		g, lifted := newGateway(t), time.Now().Add(rsyslogPatience)
		g.service = intake.New(intake.Config{Writer: g.store, Rate: func(string) uint64 {
			if time.Now().Before(lifted) {
				return 1000
			}
			return 0
		}})
		// A full socket takes more only once much of it has gone. Meanwhile rsyslog heeds no reply.
		for sent := false; !sent; {
			sender, stop := g.connect(g.service.ServeRELP, intake.Port{}, nil)
			go func() { _, _ = io.Copy(io.Discard, sender) }()
			_ = sender.SetWriteDeadline(time.Now().Add(rsyslogPatience - time.Second))
			_, err := sender.Write(relpBacklog(count, size))
			if sent = err == nil; sent {
				time.Sleep(rsyslogPatience)
			}
			sender.Close()
			stop()
		}
		if stored := len(g.store.Records()); stored != count {
			t.Errorf("%d messages are stored as %d", count, stored)
		}
	})
}

func TestARELPBacklogKeepsItsOrderAndRateWithOrWithoutADisk(t *testing.T) {
	for _, dir := range []string{t.TempDir(), filepath.Join(t.TempDir(), "absent")} {
		synctest.Test(t, func(t *testing.T) {
			const count, size, window, rate = 600, 7000, 100, 5000
			g := newGateway(t)
			g.service = intake.New(intake.Config{Writer: g.store, Dir: dir, Rate: func(string) uint64 { return rate }})
			sender, stop := g.connect(g.service.ServeRELP, intake.Port{}, nil)
			defer stop()
			defer sender.Close()
			var want []string
			for i := range count {
				want = append(want, fmt.Sprint("app: ", i, strings.Repeat("x", size)))
			}
			began, unanswered := time.Now(), make(chan struct{}, window)
			go func() {
				for i, text := range want {
					unanswered <- struct{}{}
					fmt.Fprintf(sender, "%d syslog %d <11>%s\n", i+1, len("<11>")+len(text), text)
				}
			}()
			replies := bufio.NewReader(sender)
			for range count {
				if _, err := replies.ReadString('\n'); err != nil {
					t.Fatal(err)
				}
				<-unanswered
			}
			if !slices.Equal(g.store.Messages(), want) {
				t.Errorf("the messages that are stored are not those that were sent: %.12q", g.store.Messages())
			}
			if took := time.Since(began).Seconds(); took < 0.9*count*size/rate || took > 1.1*count*size/rate {
				t.Errorf("the backlog took %.0f s", took)
			}
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("%v is left", left)
			}
		})
	}
}

func TestAStoppingGatewayLeavesASpooledBacklogToItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newCappedGateway(t, 1000)
		sender, stop := g.connect(g.service.ServeRELP, intake.Port{}, nil)
		defer sender.Close()
		go func() { _, _ = io.Copy(io.Discard, sender) }()
		if _, err := sender.Write(relpBacklog(100, 7000)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		before := len(g.store.Records())
		stop()
		if stored := len(g.store.Records()); stored > before+1 {
			t.Errorf("%d messages are stored as the gateway stops", stored-before)
		}
	})
}
