package mcp_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/mcp"
)

// pool is the memory of one request. It is also that request's reader, and notes what is held while the reply is sent.
type pool struct {
	*httptest.ResponseRecorder
	size, used, whileSent int
	released              bool
}

func (p *pool) Take(bytes int) bool {
	if p.used+bytes > p.size {
		return false
	}
	p.used += bytes
	return true
}

func (p *pool) Give(bytes int) { p.used -= bytes }
func (p *pool) Release()       { p.released = true }

func (p *pool) Write(reply []byte) (int, error) {
	if !p.released {
		p.whileSent = p.used
	}
	return p.ResponseRecorder.Write(reply)
}

// callWithin makes one call over HTTP with so much memory, and returns its status.
func callWithin(t *testing.T, size int, lines []api.Line, tool string, budget int) (string, *pool) {
	p := &pool{ResponseRecorder: httptest.NewRecorder(), size: size}
	reads := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = r.ParseForm()
		_, _ = w.Write(replyOf(path.Base(r.URL.Path), r.Form, lines, api.Summary{Status: api.Complete}))
	})
	arguments := args{"max_bytes": budget}
	if tool == "context" {
		arguments = around(lines[len(lines)-1], arguments)
	}
	body, _ := json.Marshal(args{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": args{"name": tool, "arguments": arguments}})
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, mcp.Path, strings.NewReader(string(body)))
	r.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
	mcp.Handler(reads, func(context.Context) mcp.Memory { return p }, "test", nil).ServeHTTP(p, r)

	var reply struct {
		Result struct{ StructuredContent result }
	}
	if err := json.Unmarshal(p.Body.Bytes(), &reply); err != nil || !p.released {
		t.Fatalf("%s: %v, and its memory is released: %t", tool, err, p.released)
	}
	return reply.Result.StructuredContent.Status, p
}

func linesOf(n, bytes int) (lines []api.Line) {
	for i := range n {
		lines = append(lines, lineAt(i))
		lines[i].Message = strings.Repeat("x", bytes)
	}
	return lines
}

func TestAResultHoldsSearchMemoryUntilItIsSent(t *testing.T) {
	t.Parallel()
	lines := linesOf(20, 5000)
	for _, tool := range toolNames {
		if status, p := callWithin(t, 8<<20, lines, tool, 1<<20); status != "complete" || p.whileSent < p.Body.Len() {
			t.Errorf("%s is %s, and held %d bytes while it sent %d", tool, status, p.whileSent, p.Body.Len())
		}
		for _, size := range []int{10_000, 400_000} { // The first lacks room for the items, and the second for most tools' results.
			if status, p := callWithin(t, size, lines, tool, 1<<20); status != "busy" || p.whileSent > 0 {
				t.Errorf("in %d bytes, %s is %s, and holds %d", size, tool, status, p.whileSent)
			}
		}
	}
}

func TestACallKeepsOnlyWhatItCouldShow(t *testing.T) {
	t.Parallel()
	lines := linesOf(40, 200_000)
	for _, tool := range []string{"search", "context", "count"} {
		if status, _ := callWithin(t, 1_400_000, lines, tool, 32<<10); status != "truncated" {
			t.Errorf("%s is %s", tool, status)
		}
		if status, _ := callWithin(t, 400_000, lines, tool, 32<<10); status != "busy" {
			t.Errorf("with no room to decode a line, %s is %s", tool, status)
		}
	}
}
