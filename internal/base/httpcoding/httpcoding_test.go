package httpcoding

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"
)

func accepting(codings string) *http.Request {
	r := httptest.NewRequest(http.MethodGet, "/", nil)
	r.Header.Set("Accept-Encoding", codings)
	return r
}

func TestChoose(t *testing.T) {
	for _, c := range []struct{ accepted, remote, local string }{
		{"", identity, identity},
		{"br", identity, identity},
		{"gzip, deflate", gzipName, identity},
		{"gzip, deflate, br, zstd", Zstd, identity},
		{"ZSTD ; Q=0.5, gzip", gzipName, identity},
		{"zstd;q=0, gzip;q=0", identity, identity},
		{"zstd;q=NaN, gzip;q=x", identity, identity},
		{"*", gzipName, identity},
		{"*, gzip;q=0", identity, identity},
		{"gzip;q=0.5, identity", identity, identity},
		{"zstd, identity;q=0.5", Zstd, Zstd},
		{"gzip, *;q=0", gzipName, gzipName},
	} {
		r := accepting(c.accepted)
		remote := choose(r)
		r.RemoteAddr = "[::1]:4000"
		local := choose(r)
		r.Header.Set("X-Forwarded-For", "192.0.2.1")
		if proxied := choose(r); remote != c.remote || local != c.local || proxied != c.remote {
			t.Errorf("%+v: got %s, %s, and %s through a proxy", c, remote, local, proxied)
		}
	}
}

// The handler writes a part only once the client has read the one before.
func TestEachFlushedPartCanBeReadAtOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		coding := rapid.SampledFrom([]string{Zstd, gzipName}).Draw(t, "coding")
		parts, bulk := make(chan []byte), rapid.Bool().Draw(t, "bulk")
		server := httptest.NewServer(Compress(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/plain")
			if bulk {
				ExpectBulk(w)
			}
			for part := []byte{}; part != nil; part = <-parts {
				_, _ = w.Write(part)
				_ = http.NewResponseController(w).Flush()
			}
		}), 1))
		defer server.Close()
		defer close(parts)
		request, _ := http.NewRequest(http.MethodGet, server.URL, nil)
		request.Header.Set("Accept-Encoding", coding+", identity;q=0")
		response, err := server.Client().Do(request)
		if err != nil || response.Header.Get("Content-Encoding") != coding {
			t.Fatal(response, err)
		}
		defer response.Body.Close()
		Decompress(response)
		body := io.Reader(response.Body)
		if coding == gzipName {
			if body, err = gzip.NewReader(body); err != nil {
				t.Fatal(err)
			}
		}
		for range rapid.IntRange(0, 5).Draw(t, "parts") {
			part := bytes.Repeat(rapid.SliceOfN(rapid.Byte(), 1, 100).Draw(t, "text"), rapid.IntRange(1, 20000).Draw(t, "times"))
			parts <- part
			got := make([]byte, len(part)+1)
			if n, err := io.ReadAtLeast(body, got, len(part)); err != nil || !bytes.Equal(got[:n], part) {
				t.Fatalf("read %d bytes for a part of %d: %v", n, len(part), err)
			}
		}
		cut := rapid.Bool().Draw(t, "cut")
		if cut {
			server.CloseClientConnections()
		}
		parts <- nil
		if rest, err := io.ReadAll(body); len(rest) > 0 || (err != nil) != cut {
			t.Fatalf("the reply ends with %d more bytes, and %v", len(rest), err)
		}
	})
}

// stuckClient takes a frame's header, and fails the next write once it is gone.
type stuckClient struct {
	*httptest.ResponseRecorder
	gone chan struct{}
}

func (c stuckClient) Write(p []byte) (int, error) {
	if c.Body.Len() == 0 {
		return c.ResponseRecorder.Write(p)
	}
	<-c.gone
	return 0, io.ErrClosedPipe
}

// An encoder on several cores shows itself by running ahead of its client.
func TestAFewBulkRepliesAreCompressedAheadWithinABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taken := make(chan int)
		handler := Compress(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/plain")
			ExpectBulk(w)
			n, _ := io.Copy(w, rand.NewChaCha8([32]byte{}))
			taken <- int(n)
		}), 2*bulkAtOnce)
		for range 2 {
			gone, ahead := make(chan struct{}), 0
			for range 2 * bulkAtOnce {
				go handler.ServeHTTP(stuckClient{httptest.NewRecorder(), gone}, accepting(Zstd))
			}
			synctest.Wait()
			close(gone)
			for range 2 * bulkAtOnce {
				if n := <-taken; n > 8<<20 {
					t.Errorf("a reply held %d bytes", n)
				} else if n > bulkCores<<20 {
					ahead++
				}
			}
			if ahead != bulkAtOnce {
				t.Errorf("%d replies ran ahead", ahead)
			}
			synctest.Wait() // for their places to be free
		}
	})
}

func TestRepliesThatAreLeftAlone(t *testing.T) {
	for name, begin := range map[string]func(http.ResponseWriter){
		"small":   func(w http.ResponseWriter) { w.Header().Set("Content-Length", "4") },
		"refusal": func(w http.ResponseWriter) { w.WriteHeader(http.StatusTooManyRequests) },
		"encoded": func(w http.ResponseWriter) { w.Header().Set("Content-Encoding", "br") },
	} {
		reply := httptest.NewRecorder()
		Compress(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/plain")
			begin(w)
			_, _ = io.WriteString(w, "text")
		}), 1).ServeHTTP(reply, accepting(Zstd))
		if reply.Body.String() != "text" || reply.Header().Get("Content-Encoding") == Zstd {
			t.Errorf("%s: got %q, with %v", name, reply.Body, reply.Header())
		}
	}
}

func TestRepliesPastTheLimitGoUncompressed(t *testing.T) {
	var handler http.Handler
	var codings []string
	handler = Compress(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain")
		_, _ = io.WriteString(w, "text")
		codings = append(codings, cmp.Or(w.Header().Get("Content-Encoding"), identity))
		if len(codings)%3 != 0 {
			handler.ServeHTTP(httptest.NewRecorder(), r)
		}
	}), 2)
	for range 2 {
		handler.ServeHTTP(httptest.NewRecorder(), accepting(Zstd))
	}
	if got := strings.Join(codings, " "); got != "zstd zstd identity zstd zstd identity" {
		t.Error("twice three replies at once were", got)
	}
}
