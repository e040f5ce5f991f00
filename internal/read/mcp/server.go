// Package mcp serves the reads of the HTTP API to agents, as tools of the Model Context Protocol.
//
// Each tool makes ordinary reads through a Reader, so roles, audit and admission are the API's.
// What the package adds is for a reader with a small context: a verdict that comes first, and a budget of bytes.
package mcp

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/shardlight/shardlight/internal/base/contain"
)

// Reader makes the read /api/v1/NAME, and returns the body of its reply. A refusal is a *client.Error.
type Reader func(ctx context.Context, name string, form url.Values) (io.ReadCloser, error)

// NewServer returns a server of the tools, for any transport.
func NewServer(read Reader, version string, log *slog.Logger) *sdk.Server {
	server := sdk.NewServer(&sdk.Implementation{Name: "shardlight", Version: version}, &sdk.ServerOptions{
		Instructions: instructions,
		Capabilities: &sdk.ServerCapabilities{Tools: &sdk.ToolCapabilities{}}, // The list never changes, so no client need wait to hear of it.
	})
	for _, t := range tools {
		server.AddTool(t.describe(), func(ctx context.Context, request *sdk.CallToolRequest) (*sdk.CallToolResult, error) {
			c := &call{tool: t, reader: read, form: url.Values{}, budget: defaultBytes}
			if carrier, ok := ctx.Value(carrierKey{}).(*carrier); ok {
				c.account = &carrier.account
			}
			var result *sdk.CallToolResult
			err := contain.Run(log, func() (err error) {
				if err = c.readArguments(request.Params.Arguments); err == nil {
					result, err = t.serve(ctx, c)
				}
				return err
			})
			if err == nil {
				err = c.account.hold(sentCopies * costOf(result.StructuredContent.(json.RawMessage)))
			}
			if err != nil {
				_ = c.account.hold(0) // It fails only once all has been released.
				return c.refuse(err), nil
			}
			return result, nil
		})
	}
	server.AddReceivingMiddleware(explainUnknownTools)
	return server
}

// explainUnknownTools replaces the SDK's error, which repeats a name of any length and offers no other.
func explainUnknownTools(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, request sdk.Request) (sdk.Result, error) {
		if r, ok := request.(*sdk.CallToolRequest); ok && r.Params != nil && !slices.ContainsFunc(tools, func(t *tool) bool { return t.name == r.Params.Name }) {
			return nil, &jsonrpc.Error{
				Code:    jsonrpc.CodeInvalidParams,
				Message: fmt.Sprintf("unknown tool %.40q: the tools are search, count, stats, patterns, fields and context", r.Params.Name),
			}
		}
		return next(ctx, method, request)
	}
}
