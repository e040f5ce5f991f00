package search

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/remote"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// A call with the parameter cluster spans clusters. Each remote is one more source of the same merge and the same sums,
// numbered after this cluster's shards. See journal/queries/several-clusters.md.

// spansClusters lists the calls that agree with one cluster that holds all the lines. Any other refuses a remote.
var spansClusters = map[string]bool{
	"search": true, "count": true, "overview": true, "fields": true, "stats": true, "patterns": true, "context": true, tailName: true, scrapeName: true, alertName: true,
}

// span is the clusters that a call has chosen.
type span struct {
	fanout.Span
	// named are the datasets that the caller asked for, each of which some cluster must have.
	named  []string
	choice remote.Choice
}

// chooseClusters reads the parameters cluster and dataset. A dataset need not be in every cluster.
func (c *Call) chooseClusters(known settings.Set) error {
	access := c.service.config.Access(c.ctx)
	named, err := namedAnywhere(c.Form["dataset"], known, access)
	if err != nil {
		return err
	}
	choice, err := c.service.config.Remotes.Choose(known, c.Form["cluster"], access, named)
	if errors.Is(err, remote.ErrForbidden) {
		return forbidden{err}
	} else if err != nil {
		return err
	}
	if len(choice.Remotes) == 0 {
		if spansClusters[c.name] {
			c.span = &span{Span: fanout.Span{Self: choice.Self, Local: true}}
		}
		c.Datasets, c.namesDatasets, err = c.chooseDatasets(known)
		return err
	}
	c.span = &span{named: named, choice: choice, Span: fanout.Span{Self: choice.Self, Local: choice.Local, Caller: c.service.config.Caller(c.ctx), Query: c.Form.Get("q")}}
	for _, r := range choice.Remotes {
		c.span.Remotes = append(c.span.Remotes, fanout.Remote{Name: r.Name, Shards: r.Shards, Ask: r.Ask})
	}
	if !spansClusters[c.name] {
		return c.refuseRemotes("this kind of read")
	}
	c.Datasets, c.namesDatasets = localDatasets(named, known, access), named != nil
	if !choice.Local || c.Datasets == "" {
		c.Datasets, c.Shards = "", 0
	}
	return nil
}

// ChoosesRemote reports whether the values of a caller's parameter cluster name another cluster.
func (s *Service) ChoosesRemote(ctx context.Context, lists []string) bool {
	clusters := s.cluster.Map().Settings.Clusters()
	chosen, _ := clusters.Choose(s.config.Access(ctx), lists...) // The call itself is refused.
	return slices.ContainsFunc(chosen, func(name string) bool { return name != clusters.Name() })
}

// refuseRemotes returns the error for a question that cannot span clusters, or nil if the call has no remote.
func (c *Call) refuseRemotes(question string) error {
	if c.Remotes() == 0 {
		return nil
	}
	return fmt.Errorf("%s cannot reach the cluster %s from here: leave out cluster, or ask a gateway of that cluster", question, c.span.Remotes[0].Name)
}

// forbidden is an ErrForbidden in other words.
type forbidden struct{ error }

func (forbidden) Is(target error) bool { return target == ErrForbidden }

// Remotes is how many other clusters the call reads.
func (c *Call) Remotes() int {
	if c.span == nil {
		return 0
	}
	return len(c.span.Remotes)
}

// Sources counts the shards that the call asks, and then the remotes.
func (c *Call) Sources() int { return c.Shards + c.Remotes() }

// IsRemote reports whether a source is another cluster.
func (c *Call) IsRemote(source line.ShardID) bool { return int(source) >= c.Shards }

// sourceOf returns the remote that a summary's entry is from. It reports false for a shard of this cluster.
func (c *Call) sourceOf(m api.Missing) (line.ShardID, bool) {
	if m.Cluster == "" {
		return 0, false
	}
	return line.ShardID(c.Shards + slices.IndexFunc(c.span.Remotes, func(r fanout.Remote) bool { return r.Name == m.Cluster })), true
}

// addRemotes tells a merge of the call's remotes.
func (c *Call) addRemotes(config *merge.Config) {
	config.Remotes, config.RemotesBefore = c.Remotes(), c.remotesBefore()
}

// remotesBefore counts the remotes whose names come before this cluster's.
func (c *Call) remotesBefore() (n int) {
	for n < c.Remotes() && c.span.Remotes[n].Name < c.span.Self {
		n++
	}
	return n
}

// clusterNames returns this cluster's and the remotes', in order, or nil if the call has no parameter cluster.
func (c *Call) clusterNames() (names []string) {
	if c.span == nil {
		return nil
	}
	for _, r := range c.span.Remotes {
		names = append(names, r.Name)
	}
	return slices.Insert(names, c.remotesBefore(), c.span.Self)
}

// subject is the part of a CursorSubject that says what is read.
func (s *span) subject() string {
	parts := []string{strings.Join(s.named, ",")}
	if s.Local {
		parts = append(parts, s.Self)
	}
	for _, r := range s.Remotes {
		parts = append(parts, "\x00"+r.Name)
	}
	return strings.Join(parts, "\x00")
}

// waitWithRemotes also refuses the call for a dataset that is forbidden or unknown, unless it has begun its answer.
func (c *Call) waitWithRemotes(until scatter.Time) error {
	switch { // Admission learns only from this cluster's shards, and the call leaves its window once those are done.
	case c.Shards == 0:
		c.permit.detach()
	case c.Fanout.Open() == 0 && c.Fanout.AwaitsRemote():
		c.permit.finish(!c.hasExcludedShard())
	}
	err := c.waitForShards(until)
	if err == nil && c.namesDatasets && !c.out.started {
		return c.checkNamedDatasets()
	}
	return err
}

func (c *Call) hasExcludedShard() bool {
	for shard := range line.ShardID(c.Shards) {
		if c.Fanout.Excluded(shard) {
			return true
		}
	}
	return false
}

// isWholeHere reports whether a summary lacks none of this cluster's shards. It lists those first.
func isWholeHere(s *api.Summary) bool {
	return s.Status == api.Complete || len(s.Missing) > 0 && s.Missing[0].Cluster != ""
}

func (c *Call) checkNamedDatasets() error {
	for err := range c.Fanout.Refusals {
		if refusal, ok := errors.AsType[*remote.Refusal](err); ok && refusal.Status == http.StatusForbidden {
			return forbidden{err}
		}
	}
	if _, all := c.Fanout.RemoteDatasets(); all {
		return c.RefuseUnread(c.datasetsRead())
	}
	return nil
}

// datasetsRead returns those of every cluster that has said.
func (c *Call) datasetsRead() []string {
	if c.Remotes() == 0 || c.Fanout == nil {
		return c.Datasets.Names()
	}
	names, _ := c.Fanout.RemoteDatasets()
	return line.ListDatasets(slices.AppendSeq(names, c.Datasets.All)...).Names()
}
