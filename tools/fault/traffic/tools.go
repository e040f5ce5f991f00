package traffic

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// readsPerToolCall is how many searches and counts are asked for each that an agent asks.
const readsPerToolCall = 5

// UseTools lets agents begin, now that every gateway serves them.
func (t *Traffic) UseTools() { t.hasTools.Store(true) }

// askAsAgent asks a usual question through a gateway's tools, mostly with too little room for the whole answer.
func (t *Traffic) askAsAgent(r *rand.Rand) {
	if !t.hasTools.Load() {
		return
	}
	q := t.question(r)
	q.Filter.Clusters = ""
	q.ToolBytes = []int{16 << 10, 32 << 10, 1 << 20}[r.IntN(3)]
	if !q.Count && q.Newest+q.Oldest == 0 { // A tool has no search for every match.
		q.Newest = 100
	}
	t.ask(q, r)
}

// callTool is read, through /mcp.
func (t *Traffic) callTool(gateway int, read *history.Read) api.Summary {
	tool, form := read.Form(&t.Header)
	arguments := map[string]any{"max_bytes": read.ToolBytes}
	for name := range form {
		arguments[name] = form.Get(name)
		if name == "newest" || name == "oldest" {
			arguments[name] = json.Number(form.Get(name))
		}
	}
	call, _ := json.Marshal(map[string]any{ // It has only strings and numbers.
		"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": map[string]any{"name": tool, "arguments": arguments},
	})
	var body []byte
	read.Exchange = t.exchange(request{
		gateway: gateway, url: t.gateways.urls[gateway] + "/mcp", body: call, patience: read.Timeout + readPatience,
		header: http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}},
		read: func(code int, from io.Reader) (err error) {
			if code != http.StatusOK {
				return refusal(from)
			}
			body, err = io.ReadAll(from)
			return err
		},
	})
	defer t.AddRead(read)

	// The checker reports a reply that does not decode.
	var reply struct{ Result json.RawMessage }
	var result struct{ StructuredContent map[string]json.RawMessage }
	var lines []json.RawMessage
	var summary api.Summary
	_ = json.Unmarshal(body, &reply)
	_ = json.Unmarshal(reply.Result, &result)
	content := result.StructuredContent
	if content == nil {
		read.Last = history.AsJSON(body)
		return summary
	}
	_ = json.Unmarshal(content["lines"], &lines)
	_ = json.Unmarshal(content["next"], &summary.Next)
	for _, raw := range lines {
		read.Lines = append(read.Lines, t.AddLine(raw))
	}
	delete(content, "lines")
	read.ResultBytes = len(reply.Result)
	read.Last, _ = json.Marshal(content)
	return summary
}
