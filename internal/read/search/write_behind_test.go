package search

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/httpcoding"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// unpack has a decoder of its own. One from httpcoding's pool has a channel, which may be that of another test's bubble.
func unpack(body io.Reader) ([]byte, error) {
	decoder, _ := zstd.NewReader(body, zstd.WithDecoderConcurrency(1)) // fails only on a bad option
	defer decoder.Close()
	return io.ReadAll(decoder)
}

// flushCounter counts the flushes of a reply.
type flushCounter struct {
	*httptest.ResponseRecorder
	flushes int
}

func (w *flushCounter) Flush() { w.flushes++ }

// A flush waits for the encoder, so one for each buffer would keep compression to one core.
func TestALongExportIsNotFlushedAfterEachBuffer(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
		r.fill(4000, strings.Repeat("a long line ", 500))
		form := url.Values{"from": {rfc(at(0))}, "to": {rfc(at(1e9))}, "timeout": {"1h"}}
		request := httptest.NewRequest(http.MethodGet, "/api/v1/search?"+form.Encode(), nil)
		request.Header.Set("Accept-Encoding", httpcoding.Zstd)
		reply := &flushCounter{ResponseRecorder: httptest.NewRecorder()}
		httpcoding.Compress(r.service.Endpoint("search", search), 1).ServeHTTP(reply, request)

		response := reply.Result()
		defer response.Body.Close()
		body, err := unpack(response.Body)
		if err != nil {
			t.Fatal(err)
		}
		if lines, s := r.parse(body); s.Status != api.Complete || !slices.Equal(gotIDs(lines), r.allIDs()) {
			t.Errorf("%d lines, %+v", len(lines), s)
		}
		if buffers := len(body) / outputBytes; reply.flushes > buffers/2 {
			t.Errorf("%d flushes for %d buffers", reply.flushes, buffers)
		}
	})
}

func TestOnlyAFastReaderIsWrittenBehindNearTheDeadline(t *testing.T) {
	budget := scatter.Budget{Arrival: time.Hour, Timeout: 20 * time.Second}
	for _, c := range []struct {
		seconds, bytesASecond int64
		want                  bool
	}{
		{9, 1 << 10, true},
		{10, 1 << 10, false},
		{10, 10 << 20, false},
		{10, 200 << 20, true},
		{18, 200 << 20, true},
		{19, 200 << 20, false},
		{20, 1 << 40, false},
	} {
		if timeToWriteBehind(budget, c.seconds*c.bytesASecond, budget.Arrival+time.Duration(c.seconds)*time.Second) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

// gatedReply takes no write until it is opened.
type gatedReply struct {
	*httptest.ResponseRecorder
	opened chan struct{}
}

func (w gatedReply) Write(p []byte) (int, error) {
	<-w.opened
	return w.ResponseRecorder.Write(p)
}

func TestAnOverviewsSumsDoNotWaitForItsLinesToBeCompressed(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
		r.fill(200, strings.Repeat("a long line ", 120))
		form := url.Values{"from": {rfc(at(0))}, "to": {rfc(at(1e9))}, "oldest": {"1000"}}
		request := httptest.NewRequest(http.MethodGet, "/api/v1/overview?"+form.Encode(), nil)
		request.Header.Set("Accept-Encoding", httpcoding.Zstd)
		reply := gatedReply{httptest.NewRecorder(), make(chan struct{})}
		httpcoding.Compress(r.service.Endpoint("overview", func(c *Call) error {
			o, err := c.ParseOverview()
			if err != nil {
				return err
			}
			if err := o.Admit(c, 0); err != nil {
				return err
			}
			return o.Run(func() error {
				close(reply.opened) // The bubble deadlocks unless this comes first.
				_, err := c.Write([]byte("sums\n"))
				return err
			})
		}), 1).ServeHTTP(reply, request)

		response := reply.Result()
		defer response.Body.Close()
		body, err := unpack(response.Body)
		page, ended := bytes.CutSuffix(body, []byte("sums\n"))
		if err != nil || !ended || len(page) < 2*outputBytes {
			t.Fatalf("%d bytes, ended %t, and %v", len(page), ended, err)
		}
		if lines, s := r.parse(page); s.Status != api.Complete || !slices.Equal(gotIDs(lines), r.allIDs()) {
			t.Errorf("%d lines, %+v", len(lines), s)
		}
	})
}
