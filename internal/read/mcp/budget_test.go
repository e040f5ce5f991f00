package mcp_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/read/mcp"
)

// overReader connects to a server whose reads are answered by reply.
func overReader(t testing.TB, reply func(name string, form url.Values) ([]byte, error)) agent {
	ours, theirs := sdk.NewInMemoryTransports()
	server := mcp.NewServer(func(_ context.Context, name string, form url.Values) (io.ReadCloser, error) {
		body, err := reply(name, form)
		return io.NopCloser(bytes.NewReader(body)), err
	}, "0.6.0-0.20270110083717-a9d5af5c0000+dirty", nil)
	if _, err := server.Connect(t.Context(), theirs, nil); err != nil {
		t.Fatal(err)
	}
	return connect(t, ours, nil)
}

// replyOf answers any read with something made of the lines.
func replyOf(name string, form url.Values, lines []api.Line, summary api.Summary) []byte {
	var body bytes.Buffer
	out := json.NewEncoder(&body)
	var (
		count    = api.Count{Summary: summary}
		stats    = api.Statistics{Summary: summary}
		patterns = api.Patterns{Summary: summary}
		fields   = api.Fields{Summary: summary}
	)
	if newest, _ := strconv.Atoi(form.Get("newest")); newest > 0 && newest < len(lines) {
		lines, summary.Next = lines[:newest], strings.Repeat("c", 200)
	}
	for _, l := range lines {
		switch name {
		case "count":
			count.Buckets = append(count.Buckets, api.Bucket{Time: l.Time, Value: &l.Message})
		case "stats":
			stats.Rows = append(stats.Rows, api.Row{By: l.Fields, Results: api.Results{Lists: map[string][]string{l.Message: {l.Message, l.ID}}}})
			stats.Error, stats.Seconds = map[string]float64{l.Message: 1}, []string{l.Message}
		case "patterns":
			patterns.Patterns = append(patterns.Patterns, api.Pattern{Pattern: l.Message, Query: l.Message, Sample: &l, Trend: make([]int64, len(l.Message)/10)})
		case "fields":
			fields.Names = append(fields.Names, l.Message)
		default:
			_ = out.Encode(l)
		}
	}
	_ = out.Encode(map[string]any{"count": count, "stats": stats, "patterns": patterns, "fields": fields, "search": api.Trailer{Summary: &summary}, "context": api.Trailer{Summary: &summary}}[name])
	return body.Bytes()
}

var toolNames = []string{"search", "count", "stats", "patterns", "fields", "context"}

func lineAt(i int) api.Line {
	return api.Line{ID: fmt.Sprintf("%026d", i), Dataset: "default", Time: time.Unix(1e9, int64(i)).UTC(), Fields: map[string]string{}}
}

func TestEveryResultFitsAndAdmitsItsCuts(t *testing.T) {
	t.Parallel()
	var (
		lines   []api.Line
		summary api.Summary
		refusal error
	)
	a := overReader(t, func(name string, form url.Values) ([]byte, error) {
		return replyOf(name, form, lines, summary), refusal
	})
	texts := rapid.Custom(func(t *rapid.T) string {
		part := rapid.SampledFrom([]string{"a", "<", `"`, `\`, "\x01", "\xff", "é", "\u2028", "\U000e0041", "\n"}).Draw(t, "part")
		return strings.Repeat(part, rapid.IntRange(0, 1<<rapid.IntRange(0, 14).Draw(t, "scale")).Draw(t, "length"))
	})
	rapid.Check(t, func(r *rapid.T) {
		lines, summary, refusal = nil, api.Summary{Status: api.Complete, From: time.Unix(1, 1), To: time.Unix(2, 1)}, nil
		for i := range rapid.IntRange(0, 40).Draw(r, "lines") {
			l := lineAt(i)
			l.Message, l.Fields = texts.Draw(r, "message"), rapid.MapOfN(texts, texts, 0, 5).Draw(r, "fields")
			lines = append(lines, l)
		}
		switch text := texts.Draw(r, "reason"); rapid.IntRange(0, 5).Draw(r, "kind") {
		case 0:
			refusal = &client.Error{StatusCode: rapid.SampledFrom([]int{400, 403, 429, 503}).Draw(r, "status"), Message: text}
		case 1:
			summary.Status, summary.Missing = api.Partial, make([]api.Missing, 600)
			summary.Missing[0].Reason = text
		case 2:
			summary.Hints = []api.Hint{{Message: text, Query: text}}
		}
		tool := rapid.SampledFrom(toolNames).Draw(r, "tool")
		arguments := args{"q": texts.Draw(r, "q"), "max_bytes": 1024 + rapid.IntRange(0, 1<<rapid.IntRange(0, 19).Draw(r, "scale")).Draw(r, "budget")}
		if tool == "context" {
			arguments = around(lineAt(rapid.IntRange(0, 40).Draw(r, "middle")), arguments)
		}
		got := a.call(tool, arguments)
		shown := len(got.Lines) + len(got.Buckets) + len(got.Rows) + len(got.Patterns) + len(got.Names)
		_, data, _ := strings.Cut(got.text, "\n")
		headCut := arguments["max_bytes"].(int) < 2048 && strings.Contains(got.Verdict, "nothing fits")
		switch cut := headCut || shown < len(lines) || strings.Contains(data, "…[+"); {
		case refusal != nil:
			if got.Status != "error" && got.Status != "busy" {
				r.Fatalf("a refusal gave %.2000s", got.text)
			}
		case cut != got.Truncated, (summary.Status == api.Partial) != (got.Status == "partial"):
			r.Fatalf("%d of %d gave %.2000s", shown, len(lines), got.text)
		case shown == 0 && len(lines) > 0 && arguments["max_bytes"].(int) >= 16<<10:
			r.Fatalf("there is room for one, but got %.2000s", got.text)
		}
	})
}

func TestAPageThatIsReadAgainKeepsItsDeadline(t *testing.T) {
	t.Parallel()
	var lines []api.Line
	for i := range 40 {
		lines = append(lines, lineAt(i))
		lines[i].Message = strings.Repeat("x", 300)
	}
	complete := api.Summary{Status: api.Complete}
	for name, test := range map[string]struct {
		firstTakes time.Duration
		second     api.Summary
		refusal    error
		hasCursor  bool
	}{
		"in time":  {firstTakes: 1500 * time.Millisecond, second: complete, hasCursor: true},
		"too late": {firstTakes: 2 * time.Second, second: complete},
		"partial":  {firstTakes: time.Second, second: api.Summary{Status: api.Partial, Missing: make([]api.Missing, 1)}},
		"busy":     {firstTakes: time.Second, refusal: &client.Error{StatusCode: 429}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start, reads := time.Now(), 0
				a := overReader(t, func(name string, form url.Values) ([]byte, error) {
					if reads++; reads == 1 {
						time.Sleep(test.firstTakes)
						return replyOf(name, form, lines, complete), nil
					}
					timeout, _ := api.ParseDuration(cmp.Or(form.Get("timeout"), "2s"))
					time.Sleep(timeout)
					return replyOf(name, form, lines, test.second), test.refusal
				})
				got := a.call("search", args{"newest": 40, "max_bytes": 16 << 10})
				if took := time.Since(start); took > 2*time.Second || got.Status != "truncated" || len(got.Lines) == 0 || (got.Next != "") != test.hasCursor {
					t.Errorf("after %v: %s", took, got.text)
				}
			})
		})
	}
}

func TestAReplyThatBreaksOffIsNoAnswer(t *testing.T) {
	t.Parallel()
	var keep int
	lines, summary := []api.Line{lineAt(0), lineAt(1)}, api.Summary{Status: api.Complete}
	a := overReader(t, func(name string, form url.Values) ([]byte, error) {
		return replyOf(name, form, lines, summary)[:keep], nil
	})
	for _, tool := range toolNames {
		for keep = range len(replyOf(tool, nil, lines, summary)) - 1 {
			if r := a.call(tool, nil); r.Status != "error" {
				t.Fatalf("%d bytes of %s gave %s", keep, tool, r.text)
			}
		}
	}
}

// BenchmarkTools times a call through the SDK's client and server, with no cluster.
func BenchmarkTools(b *testing.B) {
	for _, size := range []struct{ lines, bytes, budget int }{{10, 100, 32 << 10}, {10_000, 100, 32 << 10}, {10_000, 100, 1 << 20}, {20, 1 << 20, 32 << 10}} {
		var lines []api.Line
		for i := range size.lines {
			l := lineAt(i)
			l.Message, l.Fields = strings.Repeat("x", size.bytes), map[string]string{"level": "info", "service": "payments", "host": "web-17"}
			lines = append(lines, l)
		}
		for _, tool := range toolNames {
			b.Run(fmt.Sprintf("%s/%dx%dB/%dKiB", tool, size.lines, size.bytes, size.budget>>10), func(b *testing.B) {
				replies := map[string][]byte{}
				a := overReader(b, func(name string, form url.Values) ([]byte, error) {
					if replies[form.Encode()] == nil {
						replies[form.Encode()] = replyOf(name, form, lines, api.Summary{Status: api.Complete})
					}
					return replies[form.Encode()], nil
				})
				arguments := args{"max_bytes": size.budget}
				switch tool {
				case "search":
					arguments["newest"] = size.lines
				case "context":
					arguments = around(lines[size.lines/2], arguments)
				}
				a.whole(tool, arguments)
				for b.Loop() {
					if _, err := a.session.CallTool(b.Context(), &sdk.CallToolParams{Name: tool, Arguments: arguments}); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
