package gateway_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/process"
	"github.com/shardlight/shardlight/internal/testing/race"
)

const (
	mib        = 1 << 20
	ingestPath = "/api/v1/ingest"
	// memoryCap is on a member's heap and stacks, touched or not. Past it, it dies.
	memoryCap = 1536 * mib
)

// capped is a cluster whose gateway and nodes run under memoryCap. With -v its
// tests print what each limit of docs/limits.md costs.
type capped struct {
	*clustertest.Cluster
	http *http.Client
}

func startCapped(t *testing.T) *capped {
	race.Skip(t, race.MeasuresMemory)
	t.Parallel()
	c := &capped{clustertest.Start(t, clustertest.Options{}), clientAt(t, "127.0.0.1")}
	for _, m := range append(c.Nodes[:3:3], c.Gateways...) {
		if err := unix.Prlimit(m.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryCap, Max: memoryCap}, nil); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

// A gateway tells callers apart by address, and loopback has many.
func dialerAt(ip string) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}
}

func clientAt(t *testing.T, ip string) *http.Client {
	client := &http.Client{Transport: &http.Transport{DialContext: dialerAt(ip).DialContext, MaxIdleConnsPerHost: 512}}
	t.Cleanup(client.CloseIdleConnections)
	return client
}

// try runs one trial, after which the cluster must be whole.
func (c *capped) try(t *testing.T, name string, trial func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		for _, m := range c.Members() {
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", m.PID), []byte("5"), 0) // resets the peak, which is only printed
		}
		started := time.Now()
		trial(t)
		t.Logf("%v; peak RSS: gateway %d MiB, node %d MiB", time.Since(started).Round(time.Millisecond), peakMiB(c.Gateways), peakMiB(c.Nodes))
		for _, m := range c.Members() {
			if !m.Running() {
				t.Fatalf("%s has died", m.Name)
			}
		}
	})
}

func peakMiB(members []*clustertest.Member) (peak int) {
	for _, m := range members {
		peak = max(peak, int(process.PeakMemory(m.PID)>>20))
	}
	return peak
}

// probe is a request, and what its reply must be.
type probe struct {
	path, encoding string
	body           []byte
	status         int
	text           string
}

func form(path string, status int, text string, pairs ...string) probe {
	values := url.Values{"timeout": {"1m"}}
	for i := 0; i < len(pairs); i += 2 {
		values.Set(pairs[i], pairs[i+1])
	}
	return probe{path: "/api/v1/" + path, body: []byte(values.Encode()), status: status, text: text}
}

// send tries again when told to, as a client would, and says how often it was.
// Shards that ran out of time say so too: how soon they answer depends on the machine.
func (c *capped) send(t *testing.T, client *http.Client, p probe) (retries int) {
	for deadline := time.Now().Add(clustertest.Patience); ; retries++ {
		request, _ := http.NewRequest(http.MethodPost, c.URL()+p.path, bytes.NewReader(p.body))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set("Content-Encoding", p.encoding)
		if len(p.body) > mib {
			request.Header.Set("Expect", "100-continue")
		}
		reply, err := client.Do(request)
		if err != nil {
			t.Error(err)
			return retries
		}
		text, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		slow := bytes.Contains(text, []byte(scatter.ReasonSilent)) || bytes.Contains(text, []byte(fanout.ReasonDeadline))
		if (slow || reply.Header.Get("Retry-After") != "") && time.Now().Before(deadline) {
			continue
		}
		if reply.StatusCode != p.status || !strings.Contains(string(text), p.text) {
			t.Errorf("got %s %.300s, want %d %s", reply.Status, text, p.status, p.text)
		}
		return retries
	}
}

func gzipped(piece []byte, times int) []byte {
	var member bytes.Buffer
	w := gzip.NewWriter(&member)
	_, _ = w.Write(piece) // a buffer cannot fail
	w.Close()
	return bytes.Repeat(member.Bytes(), times)
}

func zstded(piece []byte, times int) []byte {
	encoder, _ := zstd.NewWriter(nil)
	return bytes.Repeat(encoder.EncodeAll(piece, nil), times)
}

// logLines returns exactly so many bytes, a multiple of 1 KiB, in lines of that size.
func logLines(size int) []byte {
	return bytes.Repeat([]byte(strings.Repeat("word ", 204)+"end\n"), size>>10)
}

func repeatEach(format string, times int) string {
	var text strings.Builder
	for i := range times {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

func TestLimitsUnderAMemoryCap(t *testing.T) {
	c := startCapped(t)
	c.http.Transport.(*http.Transport).ExpectContinueTimeout = clustertest.Patience
	var spread []byte // each line has its own second and its own value
	for i := range 210_000 {
		spread = fmt.Appendf(spread, `{"time":%d,"message":"spread","id":"v%d"}`+"\n", 1_600_000_000+i, i)
	}
	c.send(t, c.http, probe{ingestPath, "", spread, 200, "210000"})
	const ever = "2020-01-01T00:00:00Z"
	kept := `"accepted":1}`
	for _, trial := range []struct {
		name   string
		atOnce int
		probe
	}{
		{"query length", 32, form("search", 400, "32", "q", strings.Repeat("a", 33<<10))},
		{"query terms", 32, form("search", 400, "1024", "q", repeatEach("t%d ", 1025))},
		{"query terms, within", 32, form("search", 200, `"complete"`, "from", ever, "q", repeatEach("t%d OR ", 1023)+"t")},
		{"query depth", 32, form("search", 400, "64", "q", strings.Repeat("(", 16_000)+"a"+strings.Repeat(")", 16_000))},
		{"expression cost", 32, form("search", 400, "2000", "q", "/"+strings.Repeat("[a-z]{1000}", 2000)+"/")},
		{"timeout", 32, form("search", 400, "at most", "q", "a", "timeout", "2h")},
		{"form size", 32, form("search", 400, "too large", "q", strings.Repeat("a", 2*mib))},
		{"header size", 32, probe{path: "/api/v1/search?q=" + strings.Repeat("a", 140<<10), status: 431}},
		{"buckets", 32, form("count", 400, "longer step", "q", "spread", "from", ever, "step", "1s")},
		{"values", 32, form("count", 200, `"total":210000`, "q", "spread", "from", ever, "by", "id")},
		{"nesting", 32, probe{ingestPath, "", []byte(strings.Repeat(`{"a":`, 150_000) + "1" + strings.Repeat("}", 150_000)), 200, kept}},
		{"field count", 32, probe{ingestPath, "", []byte("{" + repeatEach(`"f%d":1,`, 50_000) + `"message":"wide"}`), 200, kept}},
		{"request size", 32, probe{ingestPath, "", logLines(64*mib + 1024), 413, "64 MiB"}},
		{"bulk size", 32, probe{"/_bulk", "", logLines(128*mib + 1024), 413, "128 MiB"}},
		{"gzip of 4 GiB", 32, probe{ingestPath, "gzip", gzipped(logLines(16*mib), 256), 413, "64 MiB"}},
		{"zstd of 4 GiB", 32, probe{ingestPath, "zstd", zstded(logLines(16*mib), 256), 413, "64 MiB"}},
		{"line length", 4, probe{ingestPath, "", bytes.Repeat([]byte("long "), 4*mib), 200, "accepted"}},
		{"request size, within", 4, probe{ingestPath, "", logLines(64 * mib), 200, `"accepted":65536`}},
	} {
		c.try(t, trial.name, func(t *testing.T) {
			var wg sync.WaitGroup
			for range trial.atOnce {
				wg.Go(func() { c.send(t, c.http, trial.probe) })
			}
			wg.Wait()
		})
	}
}
