package mcp

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// inTools respells the advice that the API gives to people.
var inTools = strings.NewReplacer(
	`"shardlight search" or /api/v1/stats`, "the stats tool",
	`"shardlight search" or /api/v1/search`, "the search tool",
)

// refuse returns the result of a call that has no answer.
func (c *call) refuse(err error) *sdk.CallToolResult {
	status, verdict := statusError, "ERROR: there is no answer. Do as error says, and ask again."
	details := map[string]any{"error": inTools.Replace(err.Error())}
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case refused && refusal.StatusCode == http.StatusTooManyRequests:
		status, verdict = string(api.Busy), "BUSY: there is no answer. Wait a second and ask again, with a longer timeout, a shorter range or a smaller max_bytes."
		details["error"] = "the cluster has no room for this read now"
	case refused && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden):
		verdict = "ERROR: access is denied. If you named a dataset or a cluster, leave it out. Otherwise tell your user."
	case refused && refusal.Position >= 0:
		q := c.form.Get("q")
		details["in_q_at"] = fmt.Sprintf("%.40s", q[min(refusal.Position, len(q)):])
	case refused && refusal.Temporary(), errors.Is(err, client.ErrNoSummary):
		verdict = "ERROR: there is no answer, but the request may be right. Wait a second and ask again."
	}
	head := fmt.Appendf(nil, `{"status":%q,"verdict":%q,`, status, verdict)
	const mostErrorBytes = 4 << 10
	rest := newItem(details, min(c.budget-envelopeBytes-costOf(head), mostErrorBytes))
	if rest.cost+costOf(head) > c.budget-envelopeBytes {
		rest = spell(map[string]any{"error": details["error"]}, limits{bytes: 16})
	}
	result := newResult(append(head, rest.json[1:]...))
	result.IsError = true
	return result
}
