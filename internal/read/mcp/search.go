package mcp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

const (
	defaultLines = 20
	// leastLineCost is under that of a line with only its ID and time.
	leastLineCost = 200
)

// serveSearch returns a page. Only the API makes cursors, and one stands after its page's last line.
// So a page that does not fit is asked for again, with as many lines as did fit, in the time that is left.
// If that read fares worse, the lines of the earlier one are given with no cursor.
func serveSearch(ctx context.Context, c *call) (*sdk.CallToolResult, error) {
	if ordersItself(c.form.Get("q")) {
		return serveOrdered(ctx, c)
	}
	end, inward, order := "newest", "desc", c.form.Get("order")
	if c.form.Has("oldest") || order == "asc" && !c.form.Has("newest") {
		end, inward = "oldest", "asc"
	}
	var l layout
	if order == "" || order == "asc" || order == "desc" { // The lines come from the end that is kept. The API refuses any other order.
		c.form.Set("order", inward)
		if (order == "desc") != (inward == "desc") {
			l.arrange = slices.Reverse
		}
	}
	given, wanted := c.form.Has(end), c.number(end)
	c.setDefault(end, defaultLines)
	deadline := time.Now().Add(c.timeout())
	var earlier *answer
	for asked, tries := min(c.number(end), c.budget/leastLineCost), 0; ; tries++ {
		c.form.Set(end, strconv.Itoa(asked))
		a := c.newAnswer()
		err := c.readLines(ctx, a, a.add)
		if earlier != nil && (isBusy(err) || err == nil && len(a.summary.Missing) > len(earlier.summary.Missing)) {
			break
		}
		if err != nil {
			return nil, err
		}
		l.judge = func(n int) outcome { return judgePage(a, n, end, !given || asked < wanted, c.form.Has("cursor")) }
		result, shown := c.fit(a, l)
		if shown == a.count || shown == 0 {
			return result, nil
		}
		asked = max(min(shown, asked-1)>>tries, 1) // Late lines can change a page, so each further try asks for far fewer.
		earlier = a
		left := time.Until(deadline).Truncate(time.Millisecond)
		if left <= 0 {
			break
		}
		c.form.Set("timeout", left.String())
	}
	l.judge = func(n int) outcome {
		return outcome{cut: true, says: fmt.Sprintf("Only the %s %s; more match, and there was no time to make a cursor. To go on, ask again with %[1]s=%[3]d or a longer timeout.", end, plural(n, "line"), max(n-1, 1))}
	}
	result, _ := c.fit(earlier, l)
	return result, nil
}

// timeout is the time for all of a call's reads.
func (c *call) timeout() time.Duration {
	given, _ := api.ParseDuration(c.form.Get("timeout")) // The API refuses a bad one.
	return cmp.Or(given, api.DefaultTimeout)
}

func isBusy(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.StatusCode == http.StatusTooManyRequests
}

// judgePage describes a page of n lines. It is reduced if the caller did not choose its length.
func judgePage(a *answer, n int, end string, reduced, resumed bool) outcome {
	next := a.summary.Next
	switch {
	case n == 0 && a.count > 0:
		return outcome{cut: true, says: "Lines match, but none fits. Raise max_bytes."}
	case n < a.count: // This is never sent. It is as long as what will be.
		const usualCursorBytes = 100
		next, reduced = strings.Repeat("x", max(len(next), usualCursorBytes)+8), true
	case next == "" && resumed:
		return outcome{says: fmt.Sprintf("This last page has %s.", plural(n, "line"))}
	case next == "" && n == 0:
		return outcome{says: "No line was found between from and to."}
	case next == "":
		return outcome{says: fmt.Sprintf("Found %s between from and to.", plural(n, "line"))}
	}
	return outcome{
		cut: reduced, members: []member{{"next", next}},
		says: fmt.Sprintf("Only the %s %s; more may match. To go on, repeat the call with next as cursor. Or narrow q, or use count or patterns.", end, plural(n, "line")),
	}
}

// ordersItself reports whether a query has a sort or a limit. Those have no pages.
func ordersItself(q string) bool {
	if lower := strings.ToLower(q); !strings.Contains(q, "|") || !strings.Contains(lower, "sort") && !strings.Contains(lower, "limit") {
		return false
	}
	parsed, err := syntax.Parse(q)
	return err == nil && parsed.RefuseOrder() != nil
}

func serveOrdered(ctx context.Context, c *call) (*sdk.CallToolResult, error) {
	a := c.newAnswer()
	if err := c.readLines(ctx, a, a.add); err != nil {
		return nil, err
	}
	parsed, err := syntax.Parse(c.form.Get("q"))
	if err != nil {
		return nil, err
	}
	result, _ := c.fit(a, layout{judge: func(n int) outcome {
		switch {
		case n < a.count || a.summary.More && !parsed.LimitsLines():
			return outcome{cut: true, says: fmt.Sprintf("Only the first %s; more match. A query with sort or limit has no cursor: narrow it, keep fewer fields with | fields, or raise max_bytes.", plural(n, "line"))}
		case a.summary.More:
			return outcome{says: fmt.Sprintf("The %s that the query's limit keeps; more match.", plural(n, "line"))}
		}
		return outcome{says: fmt.Sprintf("Found %s between from and to.", plural(n, "line"))}
	}})
	return result, nil
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
