package search

import (
	"context"
	"errors"

	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// ReasonUnvouched is why every shard is missing from a call that may have gone by old settings.
const ReasonUnvouched = "the gateway hears neither control nor enough nodes to know that its settings are the latest"

// ErrUnvouched refuses a request, for that reason, by a protocol that has no partial answers.
var ErrUnvouched = errors.New(ReasonUnvouched)

// vouchShare is the part of its time that a call waits for the latest settings. That leaves as much for its admission.
const vouchShare = 8

// noWait is a context that has ended.
var noWait = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Vouch reports whether the gateway has every change of the settings that was confirmed before the call. It may wait for a part of the budget.
func (s *Service) Vouch(ctx context.Context, budget scatter.Budget) bool {
	if s.config.Vouch(noWait) == nil && (s.config.HasStanding == nil || s.config.HasStanding()) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, min(budget.Timeout/vouchShare, budget.Stop()-fanout.Now()))
	defer cancel()
	return s.config.Vouch(ctx) == nil
}

// Rechoose has a call that asks again and again go by the latest settings, from its next Renew. It reports false if
// the call must end: it may read nothing, or the names that it gave now stand for other datasets than its cursor does.
func (c *Call) Rechoose(budget scatter.Budget) bool {
	c.unvouched = !c.service.Vouch(c.ctx, budget)
	list, _, err := c.chooseDatasets(c.service.cluster.Map().Settings)
	if err != nil || list == "" || c.namesDatasets && list != c.Datasets {
		return false
	}
	c.Datasets = list
	return true
}

// Unvouched reports whether the settings may have been out of date when Datasets were last chosen.
func (c *Call) Unvouched() bool { return c.unvouched }

// ChoiceStands reports whether Datasets are sure to be those that the latest settings give. It does not wait.
func (c *Call) ChoiceStands() bool {
	if c.service.config.Vouch(noWait) != nil {
		return false
	}
	list, _, err := c.chooseDatasets(c.service.cluster.Map().Settings)
	return err == nil && list == c.Datasets
}
