package mcp

import (
	"context"
	"fmt"
	"slices"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/shardlight/shardlight/api"
)

const defaultValues = 50

// table says how a tool speaks of its rows.
type table struct {
	noun string
	// narrow says how to get an answer that is not cut.
	narrow string
	// remark, unless it is nil, follows the verdict on n rows. If hasMore is set, the API left out others.
	remark func(n int, hasMore bool) string
	// thin, unless it is nil, makes the rows smaller. It is called if they do not all fit.
	thin func()
}

func serveCount(ctx context.Context, c *call) (*sdk.CallToolResult, error) {
	t := table{noun: "bucket", narrow: "Rarer values are absent, but total counts them. Narrow q, or raise max_bytes."}
	if c.form.Has("step") {
		t.narrow = "Later steps or rarer values are absent, and the last step may lack some, but total counts them. Give a longer step or a shorter range, or use stats with | top 5."
	}
	return c.serveTable(ctx, c.newAnswer(), t)
}

func serveStats(ctx context.Context, c *call) (*sdk.CallToolResult, error) {
	t := table{noun: "row", narrow: "Narrow q, add | top 10 or | where, or raise max_bytes."}
	if c.form.Has("step") {
		t.narrow = "Whole steps or groups may be absent. Give a longer step or a shorter range, or add | top 5."
	}
	return c.serveTable(ctx, c.newAnswer(), t)
}

func serveFields(ctx context.Context, c *call) (*sdk.CallToolResult, error) {
	a, t := c.newAnswer(), table{noun: "name", narrow: "Give a prefix, or raise limit and max_bytes."}
	if c.form.Has("field") {
		a.list, t.noun = "values", "value"
		c.setDefault("limit", defaultValues)
	} else if q := c.form.Get("q"); q != "" && q != "*" {
		t.remark = func(int, bool) string { return " They are of the whole range: q narrows only the values of a field." }
	}
	return c.serveTable(ctx, a, t)
}

func (c *call) serveTable(ctx context.Context, a *answer, t table) (*sdk.CallToolResult, error) {
	if err := c.readTable(ctx, a); err != nil {
		return nil, err
	}
	hasMore := a.about["truncated"] == true
	if relative, ok := a.about["error"]; ok {
		a.about["relative_error"] = relative
	}
	var ofUnlisted []member
	for _, name := range []string{"unlisted", "unlisted_at_most"} {
		if value, ok := a.about[name]; ok {
			ofUnlisted = append(ofUnlisted, member{name, value})
		}
	}
	for _, name := range []string{"truncated", "error", "by", "functions", "unlisted", "unlisted_at_most"} { // Each row names its own columns.
		delete(a.about, name)
	}
	l := layout{judge: func(n int) outcome {
		o := outcome{cut: true}
		switch {
		case hasMore:
			o.says = fmt.Sprintf("Only %s; there are more. %s", plural(n, t.noun), t.narrow)
		case n < a.count:
			o.says = fmt.Sprintf("Only the first %d of %s. %s", n, plural(a.count, t.noun), t.narrow)
		case c.tool.name == "count":
			o = outcome{says: fmt.Sprintf("The total is %v between from and to.", a.about["total"])}
		case c.tool.name == "patterns" && a.summary.Status == api.Complete: // A long sample often makes such a result truncated.
			o = outcome{says: fmt.Sprintf("Found %s between from and to, and none is left out.", plural(n, t.noun))}
		default:
			o = outcome{says: fmt.Sprintf("Found %s between from and to.", plural(n, t.noun))}
		}
		if slices.ContainsFunc(a.items[:n], isCutByTheAPI) {
			o.cut, o.says = true, o.says+" Some hold only the start of a sample line (sample_cut) or of a list (more)."
		}
		if n == a.count { // Otherwise more is left out than these say.
			o.members = ofUnlisted
		}
		if t.remark != nil {
			o.says += t.remark(n, hasMore)
		}
		return o
	}}
	result, shown := c.fit(a, l)
	if shown < a.count && t.thin != nil {
		t.thin()
		result, _ = c.fit(a, l)
	}
	return result, nil
}

func isCutByTheAPI(it item) bool {
	members := membersOf(it)
	return members["more"] != nil || members["more_before"] != nil || members["sample_cut"] != nil
}
