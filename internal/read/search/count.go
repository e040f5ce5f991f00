package search

import (
	"errors"
	"math"

	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// count serves /api/v1/count.
func count(c *Call) error {
	q, err := c.Plan()
	if err != nil {
		return err
	}
	step, err := c.Duration("step", 0, math.MaxInt64)
	if err != nil {
		return err
	}
	if err := c.Range(); err != nil {
		return err
	}
	request := msg.Count{Plan: q, From: c.From, To: c.To, Step: int64(step), By: c.Form.Get("by")}
	if request.By == "time" {
		return errors.New("time is not a field: to count by time, give a step")
	}
	result, err := c.sums().SurelyLargest(request)
	if err != nil {
		return err
	}
	c.wantsAdvice, c.matched = true, result.Total
	reply := result.Head()
	return FinishList(c, reply, &reply.Summary, result.Buckets(), result.Missing)
}

// Count is sum.Call.Count. Its result is for FinishList.
func (c *Call) Count(request msg.Count, maxValues int) (*sum.Counted, error) {
	return c.sums().Count(request, maxValues)
}

// Count adds a count to the group. The function that it returns awaits the result.
func (g *Group) Count(request msg.Count, limits sum.Limits) func() (*sum.Counted, error) {
	return g.call.sums().CountAmong(g.forSums(), request, limits)
}
