package mcp_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

type args = map[string]any

// agent is the SDK's client.
type agent struct {
	testing.TB
	session *sdk.ClientSession
}

func connect(t testing.TB, transport sdk.Transport, options *sdk.ClientSessionOptions) agent {
	t.Helper()
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { session.Close() })
	return agent{t, session}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// overHTTP sends each request to the next of the gateways, as a load balancer would.
func overHTTP(t testing.TB, transport *http.Transport, token string, urls ...string) sdk.Transport {
	t.Cleanup(transport.CloseIdleConnections)
	turns := make(chan string, len(urls))
	for _, url := range urls {
		_, host, _ := strings.Cut(url, "://")
		turns <- host
	}
	return &sdk.StreamableClientTransport{Endpoint: urls[0] + "/mcp", HTTPClient: &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		r = r.Clone(r.Context())
		r.URL.Host = <-turns
		turns <- r.URL.Host
		if token != "" {
			r.Header.Set("Authorization", "Bearer "+token)
		}
		return transport.RoundTrip(r)
	})}}
}

func overStdio(t testing.TB, env []string, flags ...string) sdk.Transport {
	cmd := exec.Command(clustertest.Binary(t), append([]string{"mcp"}, flags...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), os.Stderr
	return &sdk.CommandTransport{Command: cmd, TerminateDuration: clustertest.Patience}
}

type result struct {
	Status, Verdict, Next, Error string
	Truncated, Estimated         bool
	Total                        int
	Missing                      []any
	Earlier, Later               args
	Lines                        []api.Line
	Buckets, Rows, Values        []map[string]any
	Patterns                     []struct{ Pattern, Query string }
	Names                        []string

	text string
}

// call checks what every result promises.
func (a agent) call(tool string, arguments args) (r result) {
	a.Helper()
	sent, err := a.session.CallTool(a.Context(), &sdk.CallToolParams{Name: tool, Arguments: arguments})
	if err != nil {
		a.Fatal(err)
	}
	budget, given := arguments["max_bytes"].(int)
	if !given || budget < 1024 || budget > 1<<20 {
		budget = 32 << 10
	}
	r.text = sent.Content[0].(*sdk.TextContent).Text
	if whole, _ := json.Marshal(sent); len(whole) > budget {
		a.Fatalf("%s takes %d bytes of %d: %.2000s", tool, len(whole), budget, r.text)
	}
	var same any
	if err := errors.Join(json.Unmarshal([]byte(r.text), &same), json.Unmarshal([]byte(r.text), &r)); err != nil || !reflect.DeepEqual(same, sent.StructuredContent) {
		a.Fatalf("the text is not the structured content: %v: %.2000s", err, r.text)
	}
	switch {
	case !strings.HasPrefix(r.text, `{"status":"`+r.Status+`"`), !strings.HasPrefix(r.Verdict, strings.ToUpper(r.Status)+": "),
		sent.IsError != (r.Status == "error" || r.Status == "busy"), !utf8.ValidString(r.text),
		r.Status == "complete" && r.Truncated, r.Status == "truncated" && !r.Truncated:
		a.Fatalf("the verdict is out of order: %.2000s", r.text)
	}
	return r
}

// expect repeats a call until it has the status, since a starved cluster can be busy or partial.
func (a agent) expect(status, tool string, arguments args) (r result) {
	a.Helper()
	clustertest.Eventually(a, status, func() error {
		r = a.call(tool, arguments)
		if r.Status == status {
			return nil
		}
		if r.Status != "busy" && r.Status != "partial" && !strings.Contains(r.Verdict, "may be right") {
			a.Fatalf("%s %.300v: want %s, got %.2000s", tool, arguments, status, r.text)
		}
		return errors.New(r.text)
	})
	return r
}

// whole returns an answer that every shard gave.
func (a agent) whole(tool string, arguments args) (r result) {
	a.Helper()
	clustertest.Eventually(a, "an answer", func() error {
		if r = a.call(tool, arguments); r.Status != "complete" && r.Status != "truncated" {
			return errors.New(r.text)
		}
		return nil
	})
	return r
}
