package search

import (
	"fmt"

	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// maxFieldBytes is the longest name that a stored field has.
const maxFieldBytes = 1024

// maxReservedBytes bounds what a call reserves for one purpose, so that it can be admitted beside others.
const maxReservedBytes = 32 << 20

// checkParameters checks the parameters that go to every shard as they are. A plan has limits of its own.
func (c *Call) checkParameters() error {
	for _, p := range []struct {
		name string
		most int
	}{{"by", maxFieldBytes}, {"field", maxFieldBytes}, {"prefix", syntax.MaxLength}} {
		for _, value := range c.Form[p.name] {
			if len(value) > p.most {
				return fmt.Errorf("%s may be %d bytes long, and is %d", p.name, p.most, len(value))
			}
			if err := pushed.CheckName(value); err != nil {
				return err
			}
		}
	}
	return nil
}

// questionBytes is the memory of the copies of the call's parameters, in one request to each shard.
// An overview has a copy of the plan for its lines, its histogram and each of its fields.
func (c *Call) questionBytes() int {
	copies := 1
	if c.name == "overview" {
		copies = 2 + len(c.Form["field"])
	}
	bytes := copies*c.planBytes + len(c.Datasets) + len(c.Form.Get("prefix")) + len(c.Form.Get("by"))
	for _, field := range c.Form["field"] {
		bytes += len(field)
	}
	return min(bytes*c.Sources(), maxReservedBytes)
}
