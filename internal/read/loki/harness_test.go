package loki_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/read/loki"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

type labels = map[string]string

// entry is a line, as it is pushed and as it should come back.
type entry struct {
	time   int64
	text   string
	labels labels
}

const second = int64(time.Second)

// origin is the time of the tests' first lines.
const origin = 1_700_000_400 * second

type cluster struct {
	*clustertest.Cluster
	t      *testing.T
	header http.Header
}

func start(t *testing.T) *cluster {
	t.Cleanup(http.DefaultClient.CloseIdleConnections)
	return &cluster{clustertest.Start(t, clustertest.Options{Shards: 2, InMemory: true}), t, http.Header{"Content-Type": {"application/json"}}}
}

func (c *cluster) do(method, path string, body []byte) (int, string) {
	c.t.Helper()
	request, _ := http.NewRequest(method, c.URL()+path, bytes.NewReader(body))
	request.Header = c.header
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return reply.StatusCode, string(text)
}

func (c *cluster) push(entries ...entry) {
	c.t.Helper()
	var streams []any
	for _, e := range entries {
		streams = append(streams, map[string]any{"stream": e.labels, "values": [][]string{{fmt.Sprint(e.time), e.text}}})
	}
	body, _ := json.Marshal(map[string]any{"streams": streams})
	if status, text := c.do(http.MethodPost, loki.Prefix+"push", body); status != http.StatusNoContent {
		c.t.Fatal(status, text)
	}
}

// get takes each parameter's name and then its value.
func (c *cluster) get(path string, params ...any) (int, string) {
	c.t.Helper()
	form := url.Values{"timeout": {"2m"}}
	for i := 0; i < len(params); i += 2 {
		form.Set(params[i].(string), fmt.Sprint(params[i+1]))
	}
	if !strings.HasPrefix(path, "/") {
		path = loki.Prefix + path
	}
	return c.do(http.MethodGet, path+"?"+form.Encode(), nil)
}

// result is an element of any type of result.
type result struct {
	Stream, Metric labels
	Values         [][]any
	Value          []any
}

func (c *cluster) results(status int, text string) []result {
	c.t.Helper()
	var reply struct{ Data struct{ Result []result } }
	if err := json.Unmarshal([]byte(text), &reply); err != nil || status != http.StatusOK {
		c.t.Fatal(status, text, err)
	}
	return reply.Data.Result
}

// seal pushes long lines of another day until every replica has written a segment.
func (c *cluster) seal() {
	clustertest.Eventually(c.t, "a segment in every replica", func() error {
		filler, noise := make([]entry, 100), make([]byte, 24<<10)
		for i := range filler {
			rand.Read(noise)
			filler[i] = entry{origin - 100_000*second, fmt.Sprintf("%x", noise), labels{"app": "filler"}}
		}
		c.push(filler...)
		for _, n := range c.Nodes {
			replicas, _ := filepath.Glob(filepath.Join(n.Dir, "shards", "*"))
			for _, dir := range replicas {
				if files, _ := filepath.Glob(filepath.Join(dir, "*.seg")); len(files) == 0 {
					return fmt.Errorf("%s has none", dir)
				}
			}
			if len(replicas) == 0 {
				return fmt.Errorf("%s has no replica", n.Dir)
			}
		}
		return nil
	})
}
