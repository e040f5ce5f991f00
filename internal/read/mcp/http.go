package mcp

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/shardlight/shardlight/internal/auth/guard"
)

// Path is where a gateway serves the protocol.
const Path = "/mcp"

const (
	// maxRequestBytes has room for the longest query, with every byte escaped.
	maxRequestBytes = 256 << 10
	// writePatience is how long a client may take to read a result.
	writePatience = 30 * time.Second
)

// Handler serves streamable HTTP. It keeps no sessions, so any gateway can take any request.
// Each read is a request to api with the caller's credentials, so api must guard and audit it.
// hold returns the memory of the caller whose request has a context.
func Handler(api http.Handler, hold func(context.Context) Memory, version string, log *slog.Logger) http.Handler {
	server := NewServer(local(api, log), version, log)
	transport := sdk.NewStreamableHTTPHandler(func(*http.Request) *sdk.Server { return server }, &sdk.StreamableHTTPOptions{
		Stateless: true, JSONResponse: true, MaxRequestBodyBytes: maxRequestBytes,
		DisableLocalhostProtection: true, // The guard checks Host where there are no tokens. The SDK would refuse a proxy on the same machine.
	})
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := bufio.NewReader(r.Body)
		switch {
		case origins.Check(r) != nil: // The protocol asks for this even of a request that has a token.
			guard.Refuse(w, r, &guard.Refusal{Status: http.StatusForbidden, Text: "requests from other web sites are refused"})
		case r.Method == http.MethodPost && !startsAnObject(body): // A batch would hold any number of results in memory.
			guard.Refuse(w, r, &guard.Refusal{Status: http.StatusBadRequest, Text: "send one JSON-RPC message in each request, as an object: batches are not served"})
		default:
			c := &carrier{request: r, account: account{memory: hold(r.Context())}}
			defer c.account.close()
			inner := r.WithContext(context.WithValue(r.Context(), carrierKey{}, c))
			inner.Body = io.NopCloser(body)
			w.Header().Set("Cache-Control", "no-store")
			transport.ServeHTTP(impatientWriter{w}, inner)
		}
	})
}

func startsAnObject(body *bufio.Reader) bool {
	start, _ := body.Peek(body.Size())
	return bytes.HasPrefix(bytes.TrimSpace(start), []byte("{"))
}

// impatientWriter keeps a client that does not read from holding a result's memory.
type impatientWriter struct{ http.ResponseWriter }

func (w impatientWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writePatience)) // fails only once closed
	return w.ResponseWriter.Write(p)
}

func (w impatientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
