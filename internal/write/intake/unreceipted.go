package intake

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// A first try from before cluster version 6 left no receipt, so finding none does not show that a chunk is new.
// While the cluster may have such tries, their batches are the evidence. The chunk is divided in each way that it may
// have been then, and a division of which the cluster has any trace becomes its plan. That is then saved as its receipt.

// errMayUndoDelete is not worth a retry, since no more evidence will come.
var errMayUndoDelete = errors.New("a delete has taken lines of a request with this key and body, which was stored under other settings. " +
	"This may be its retry, so it is not stored. If it is a new request, give it another key")

// formerRules is a settings.FormerIntake, ready to run.
type formerRules struct {
	settings.FormerIntake
	// ended is a revision at which nodes refuse every such try.
	ended      settings.Revision
	directions settings.Set
	// programs always has nil, and one that leaves every line alone. Having any rules at all gives a request other IDs.
	programs []*rules.Program
}

// formerRulesOf returns nil if every request of the cluster has had a receipt.
func formerRulesOf(all settings.Set, version shardmap.ClusterVersion) *formerRules {
	former, ended, exists := all.FormerIntake()
	if !exists && version >= shardmap.VersionFormerIntake {
		return nil
	} else if !exists { // The upgrade will record the same.
		ended = all.LastIntakeChange()
		former = all.AsFormerIntake(ended.At)
	}
	ended.At = min(ended.At, former.Until) // An earlier change's survey rules out the lines since then.
	f := &formerRules{FormerIntake: former, ended: ended, directions: former.Directions()}
	for _, list := range append(slices.Clip(former.Rules), nil) {
		if program, err := rules.Compile(list); err == nil { // The others are beyond this release, and their fates cannot be known.
			f.programs = append(f.programs, program)
		}
	}
	f.programs = append(f.programs, nil)
	return f
}

// unreceiptedPlan returns the plan of a first try that has no receipt, or nil if there was none. The piece has some records, and now leads to a destination.
func (s *Service) unreceiptedPlan(ctx context.Context, book *rulebook, p piece, to destination, records []line.Record) (*plan, error) {
	former := book.former()
	if former == nil || former.Until < s.config.Map().HorizonOf(line.Receipts) { // Its receipt would have expired.
		return nil, nil
	}
	ended := slices.MinFunc([]settings.Revision{former.ended, book.change}, settings.Revision.Compare)
	if s.config.Receipts.AreNewerThan(ended, records) {
		return nil, nil
	}
	destinations, programs := former.destinationsOf(p.job, to), append(slices.Clip(former.programs), book.present)
	if former.Unchanged {
		if book.present == nil && len(destinations) == 1 { // It makes the batches of any first try.
			return nil, nil
		}
		programs = []*rules.Program{nil}
	}
	for _, then := range destinations {
		for d := range book.distinctDivisions(programs, p.as(then), p.lots) {
			traces, err := s.config.Receipts.Trace(ctx, d.request, ended)
			switch {
			case err != nil:
				return nil, err
			case traces.Any && (then == to || p.hasLeft(traces, then)):
				d.plan.change, d.plan.addsTenant = settings.Revision{}, then.tenant != "" // which makes its replay one across a change
				return &d.plan, nil
			case traces.Deleted:
				return nil, errMayUndoDelete
			}
		}
	}
	// The rules of its time may be forgotten, or this release may read a line otherwise. With no key, a request is meant to outlast a delete.
	for i := 0; i < len(destinations) && !former.Unchanged && p.keyed && p.name == (pieceName{}); i++ {
		if deleted, err := s.config.Receipts.IsDeletedInAnyParts(ctx, book.concealed(p.as(destinations[i])), ended); deleted || err != nil {
			return nil, cmp.Or(err, errMayUndoDelete)
		}
	}
	return nil, nil
}

// distinctDivisions yields a chunk's division by each program, but for those that make no batch, or an earlier one's.
func (b *rulebook) distinctDivisions(programs []*rules.Program, chunk ingest.Request, lots lots) iter.Seq[division] {
	return func(yield func(division) bool) {
		seen := map[[sha256.Size]byte]bool{}
		for _, program := range programs {
			d := b.divideBy(program, chunk, lots)
			if !seen[d.name] && d.plan.keepsAny() && !yield(d) {
				return
			}
			seen[d.name] = true
		}
	}
}

// destinationsOf returns the present one, and then any other that a job's words may have had. j may be nil.
func (f *formerRules) destinationsOf(j *job, present destination) []destination {
	all := []destination{present}
	if j == nil {
		return all
	}
	add := func(to destination) {
		if to.dataset != "" && !slices.Contains(all, to) {
			all = append(all, to)
		}
	}
	last, _ := j.destinationBy(f.directions)
	add(last)
	if j.named.parameter == "" && j.named.header != "" { // Every cluster begins with one dataset, where a header only names a tenant.
		add(j.named.leadsTo("", true))
	}
	for _, dataset := range f.NamesLedTo[cmp.Or(j.named.parameter, j.named.header)] {
		add(j.named.leadsTo(dataset, false))
	}
	for _, role := range j.roles {
		for _, writes := range f.RolesWrote[role] {
			add(destination{dataset: unnamedDataset(settings.Access{Write: writes})})
		}
	}
	return all
}

// hasLeft reports whether the traces in a dataset that a piece no longer leads to must be of its own sender.
// Another sender can have the same key and body there, and taking its batches for a first try would lose this one's lines.
func (p piece) hasLeft(traces ingest.Traces, then destination) bool {
	if !p.keyed || then.tenant != "" || p.job.stream != "" { // The IDs cover the sender's token, tenant or stream.
		return true
	}
	names := append([]string{"=" + p.job.named.parameter, "=" + p.job.named.header}, p.job.roles...)
	return slices.ContainsFunc(traces.Vias, func(via string) bool {
		return slices.ContainsFunc(strings.Fields(via), func(name string) bool { return slices.Contains(names, name) })
	})
}
