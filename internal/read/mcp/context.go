package mcp

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

const defaultNeighbours = 10

// neighbour is a line of a context. Its item is empty if it is too far from the middle to be shown.
type neighbour struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	item item
	// held is the item's memory.
	held int
}

// neighbourBytes is about the memory of a neighbour that has no item.
const neighbourBytes = 256

// serveContext keeps the lines that are nearest to the one that was named.
func serveContext(ctx context.Context, c *call) (*sdk.CallToolResult, error) {
	c.setDefault("before", defaultNeighbours)
	c.setDefault("after", defaultNeighbours)
	a := c.newAnswer()
	lines, middle, err := c.readNeighbours(ctx, a)
	if err != nil {
		return nil, err
	}
	// places has the index in lines of each of the answer's items. They go outwards, so any first few are a run.
	var places []int
	for distance := range lines {
		for _, at := range [...]int{middle + distance, middle - 1 - distance} {
			if at >= 0 && at < len(lines) && lines[at].item.json != nil {
				places, a.items = append(places, at), append(a.items, lines[at].item)
			}
		}
	}
	a.count = len(lines)
	found := middle < len(lines) && lines[middle].ID == c.form.Get("id")
	result, _ := c.fit(a, layout{
		judge: func(n int) outcome { return judgeContext(lines, places[:n], found) },
		arrange: func(items []item) {
			first, byPlace := slices.Min(append(places[:len(items):len(items)], len(lines))), slices.Clone(items)
			for i, it := range byPlace {
				items[places[i]-first] = it
			}
		},
	})
	return result, nil
}

// readNeighbours returns the lines, and the index of the first that is not before the named one.
// Each side keeps the items of more lines than can fit, so no result reaches a line that has none.
func (c *call) readNeighbours(ctx context.Context, a *answer) (lines []neighbour, middle int, err error) {
	at, _ := time.Parse(time.RFC3339, c.form.Get("time")) // The API refuses a bad one.
	id := c.form.Get("id")
	var first, costBefore, costAfter int
	err = c.readLines(ctx, a, func(raw []byte) (err error) {
		var l neighbour
		if err := json.Unmarshal(raw, &l); err != nil {
			return err
		}
		a.held += neighbourBytes
		if costAfter <= c.budget {
			l.item, l.held, err = a.decode(raw)
		} else {
			err = a.charge(raw)
		}
		lines = append(lines, l)
		if cmp.Or(l.Time.Compare(at), strings.Compare(l.ID, id)) >= 0 {
			costAfter += l.item.cost
			return err
		}
		middle++
		for costBefore += l.item.cost; costBefore-lines[first].item.cost > c.budget; first++ {
			costBefore -= lines[first].item.cost
			lines[first].item, a.held = item{}, a.held-lines[first].held
		}
		return err
	})
	return lines, middle, err
}

func judgeContext(lines []neighbour, shown []int, found bool) outcome {
	o := outcome{cut: len(shown) < len(lines), says: fmt.Sprintf("Found %s, in order of time.", plural(len(lines), "line"))}
	if !found {
		o.says += " The named line is not among them: check id and time, and that it matches q. It may also have expired or been deleted."
	}
	if len(shown) == 0 {
		if o.cut {
			o.says += " None fits. Raise max_bytes."
		}
		return o
	}
	if o.cut {
		o.says += fmt.Sprintf(" Only the nearest %d fit. For the rest, repeat the call with the arguments in earlier or later.", len(shown))
	}
	from := func(l neighbour, before, after int) map[string]any {
		return map[string]any{"id": l.ID, "time": l.Time.Format(time.RFC3339Nano), "before": before, "after": after}
	}
	if first := slices.Min(shown); first > 0 {
		o.members = append(o.members, member{"earlier", from(lines[first-1], first-1, 0)})
	}
	if next := slices.Max(shown) + 1; next < len(lines) {
		o.members = append(o.members, member{"later", from(lines[next], 0, len(lines)-next-1)})
	}
	return o
}
