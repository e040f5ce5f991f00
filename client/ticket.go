package client

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/shardlight/shardlight/api"
)

// isDryDelete reports whether a request's body is that of a delete which only counts.
func isDryDelete(body any) bool {
	deleting, ok := body.(api.DeleteRequest)
	return ok && !deleting.Confirm
}

// takesTicket reports whether a request may change the cluster, and so must not be carried out after its caller has given up.
func takesTicket(method, path string, body any) bool {
	if isDryDelete(body) { // It needs no control.
		return false
	}
	operation, isAdmin := strings.CutPrefix(path, "/api/v1/admin/")
	return method == http.MethodPost && isAdmin && operation != "flush" && !strings.HasPrefix(operation, "backup/")
}

// ticket returns a value for api.TicketHeader. It is empty if the cluster
// refuses the caller, as it then will the request itself.
func (c *Client) ticket(ctx context.Context) (string, error) {
	var reply api.AdminReply
	err := c.do(ctx, request{method: http.MethodPost, path: api.TicketPath, repeatable: true, patience: patienceOf(ctx)}, decodeInto(&reply))
	if refusal, refused := errors.AsType[*Error](err); refused && refusal.StatusCode < http.StatusInternalServerError {
		return "", nil
	}
	return reply.Message, err
}
