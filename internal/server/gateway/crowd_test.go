package gateway_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// open connects from an address, and sends text.
func (c *capped) open(t *testing.T, ip, text string) net.Conn {
	t.Helper()
	conn, err := dialerAt(ip).Dial("tcp", strings.TrimPrefix(c.URL(), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.(*net.TCPConn).SetLinger(0) // leaves no port in TIME_WAIT
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(clustertest.Patience))
	if _, err := io.WriteString(conn, text); err != nil {
		t.Fatal(err)
	}
	return conn
}

func requestHead(route string, length int) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n", route, length)
}

func statusLine(conn net.Conn) string {
	line, _ := bufio.NewReaderSize(conn, 64).ReadString('\n') // empty if it closed
	return line
}

func TestConnectionLimits(t *testing.T) {
	const limit = 16384
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	if files.Cur < limit+2048 {
		t.Skipf("a process may open only %d files", files.Cur)
	}
	c := startCapped(t)
	c.halfSend(t)
	c.try(t, "connections", func(t *testing.T) {
		for i := 0; ; i++ {
			status := statusLine(c.open(t, fmt.Sprint("127.0.1.", 1+i%200), requestHead("GET /healthz", 0)))
			if strings.Contains(status, "503") && i > limit-10 { // the harness holds a few
				break
			} else if !strings.Contains(status, "200") || i == limit {
				t.Fatalf("connection %d got %q", i, status)
			}
		}
		if status := statusLine(c.open(t, "127.0.0.3", requestHead("GET /healthz", 0))); !strings.Contains(status, "200") {
			t.Errorf("an address with no connection got %q", status)
		}
	})
	c.WaitHealthy()
}

// halfSend tries more than the memory cap could hold. It is no test of its own,
// since two that run at once would need more open files than many machines allow.
func (c *capped) halfSend(t *testing.T) {
	for _, trial := range []struct {
		name, text string
		count      int
	}{
		{"headers", "GET /healthz HTTP/1.1\r\nHost: localhost\r\nX: " + strings.Repeat("x", 120<<10), 4000},
		{"forms", requestHead("POST /api/v1/search", mib) + strings.Repeat("x", mib-1), 2000},
	} {
		c.try(t, trial.name, func(t *testing.T) {
			for range trial.count {
				_, _ = io.WriteString(c.open(t, "127.0.0.2", ""), trial.text) // the gateway may close it
			}
			c.send(t, c.http, form("search", 200, `"complete"`, "q", repeatEach("term%05d OR ", 1000)+"t"))
			c.send(t, c.http, probe{ingestPath, "", logLines(mib), 200, `"accepted":1024`})
		})
	}
}

func TestSlowClientsAreCutOff(t *testing.T) {
	c := startCapped(t)
	c.try(t, "slow clients", func(t *testing.T) {
		var wg sync.WaitGroup
		for name, slow := range map[string]struct{ text, reply string }{
			"headers": {"GET /healthz HTTP/1.1\r\nHost: localhost\r\nX: " + strings.Repeat("x", 120<<10), ""},
			"form":    {requestHead("POST /api/v1/search", mib) + strings.Repeat("x", 120<<10), "400"},
			"upload":  {requestHead("POST "+ingestPath, 128<<10) + strings.Repeat("x", 120<<10), "503"},
		} {
			for i := range 200 {
				conn, started := c.open(t, "127.0.0.2", slow.text), time.Now()
				wg.Go(func() {
					reply, err := io.ReadAll(conn)
					if errors.Is(err, os.ErrDeadlineExceeded) || !strings.Contains(string(reply), slow.reply) {
						t.Errorf("%s: %v, after %q", name, err, reply)
					} else if i == 0 {
						t.Logf("%s: closed after %v", name, time.Since(started).Round(100*time.Millisecond))
					}
				})
			}
		}
		wg.Wait()
	})
}

// repeat runs do on so many goroutines, again and again until the test ends.
func repeat(t *testing.T, goroutines int, do func(context.Context)) {
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	for range goroutines {
		wg.Go(func() {
			for t.Context().Err() == nil {
				do(t.Context())
			}
		})
	}
}

// flood sends a request again and again, without waiting when told to.
func (c *capped) flood(t *testing.T, goroutines int, p probe) {
	client := clientAt(t, "127.0.0.2")
	repeat(t, goroutines, func(ctx context.Context) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.URL()+p.path, strings.NewReader(string(p.body)))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		if reply, err := client.Do(request); err == nil {
			_, _ = io.Copy(io.Discard, reply.Body)
			reply.Body.Close()
		}
	})
}

// expectServed sends a quiet caller's requests, none of which may be turned away.
func (c *capped) expectServed(t *testing.T, p probe) {
	time.Sleep(time.Second) // lets the noise build up
	var waits []time.Duration
	for range 20 {
		started := time.Now()
		if c.send(t, c.http, p) > 0 {
			t.Fatal("the quiet caller was told to retry")
		}
		waits = append(waits, time.Since(started).Round(100*time.Microsecond))
		time.Sleep(50 * time.Millisecond)
	}
	slices.Sort(waits)
	t.Logf("the quiet caller waited %v at the median, and %v at worst", waits[len(waits)/2], waits[len(waits)-1])
}

func TestNoisyCallerStarvesNobody(t *testing.T) {
	c := startCapped(t)
	c.send(t, c.http, probe{ingestPath, "", logLines(32 * mib), 200, "accepted"})
	write := probe{ingestPath, "", []byte("quiet\n"), 200, "accepted"}
	read := form("search", 200, `"complete"`, "q", "quiet", "newest", "500")

	c.try(t, "no noise", func(t *testing.T) {
		c.expectServed(t, write)
		c.expectServed(t, read)
	})
	c.try(t, "an engineer with 256 exports", func(t *testing.T) {
		c.flood(t, 256, form("search", 0, "", "q", "*"))
		c.expectServed(t, read)
	})
	c.try(t, "an engineer with 256 scans", func(t *testing.T) {
		c.flood(t, 256, form("count", 0, "", "q", `/\w+ \d/`))
		c.expectServed(t, read)
	})
	c.try(t, "an engineer with 256 exports unread", func(t *testing.T) {
		for range 256 {
			c.open(t, "127.0.0.2", requestHead("GET /api/v1/search?q=*&timeout=1h", 0))
		}
		c.expectServed(t, read)
	})
	c.try(t, "a sender with 256 slow uploads", func(t *testing.T) {
		for range 256 {
			conn := c.open(t, "127.0.0.2", requestHead("POST "+ingestPath, 4*mib))
			context.AfterFunc(t.Context(), func() { conn.Close() })
			repeat(t, 1, func(context.Context) {
				_, _ = conn.Write(logLines(4 << 10)) // a refusal is no concern here
				time.Sleep(100 * time.Millisecond)
			})
		}
		c.expectServed(t, write)
		c.expectServed(t, probe{ingestPath, "", logLines(4 * mib), 200, "accepted"})
	})
	c.try(t, "a sender with 256 slow streams", func(t *testing.T) {
		chunk := func(size int) []byte { return fmt.Appendf(nil, "%x\r\n%s\r\n", size, logLines(size)) }
		for range 256 {
			conn := c.open(t, "127.0.0.2", "POST "+ingestPath+" HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n")
			context.AfterFunc(t.Context(), func() { conn.Close() })
			size := 200 << 10 // more than a request of unknown length is admitted with
			repeat(t, 1, func(context.Context) {
				_, _ = conn.Write(chunk(size)) // likewise
				size = 2 << 10
				time.Sleep(100 * time.Millisecond)
			})
		}
		c.expectServed(t, probe{ingestPath, "gzip", gzipped(logLines(mib/2), 1), 200, "accepted"})
	})
	c.try(t, "a sender with 256 requests", func(t *testing.T) {
		c.flood(t, 256, probe{path: ingestPath, body: logLines(mib)})
		c.expectServed(t, write)
	})
}
