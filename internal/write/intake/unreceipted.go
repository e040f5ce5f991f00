package intake

import (
	"context"
	"crypto/sha256"
	"errors"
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
var errMayUndoDelete = errors.New("a delete has taken lines of a request with this key and body, which went to the dataset that this alias or role led to " +
	"before the upgrade. This may be its retry, so it is not stored. If it is a new request, give it another key")

// formerRules is a settings.FormerIntake, ready to run.
type formerRules struct {
	until int64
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
	f := &formerRules{until: former.Until, ended: ended, directions: former.Directions()}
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
	if former == nil || former.until < s.config.Map().HorizonOf(line.Receipts) { // Its receipt would have expired.
		return nil, nil
	}
	ended := slices.MinFunc([]settings.Revision{former.ended, book.change}, settings.Revision.Compare)
	if s.config.Receipts.AreNewerThan(ended, records) {
		return nil, nil
	}
	asked := map[batchNames]bool{}
	for _, then := range former.destinationsOf(p.job, to) {
		chunk := p.as(then)
		for _, program := range former.programs {
			d := book.divideBy(program, chunk, p.lots)
			if asked[d.batchNames()] || !d.plan.keepsAny() {
				continue
			}
			asked[d.batchNames()] = true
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
	return nil, nil
}

// destinationsOf returns the present one, and any other that a job's words may have had. j may be nil.
func (f *formerRules) destinationsOf(j *job, present destination) []destination {
	all := []destination{present}
	if j == nil {
		return all
	}
	earlier := []settings.Set{f.directions}
	if j.named.parameter == "" && j.named.header != "" { // Every cluster begins with one dataset, where a header only names a tenant.
		earlier = append(earlier, settings.Set{})
	}
	for _, directions := range earlier {
		if to, known := j.destinationBy(directions); known && !slices.Contains(all, to) {
			all = append(all, to)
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

// batchNames is equal for two divisions of a piece if their batches' IDs are.
type batchNames struct {
	digest, fates [sha256.Size]byte
	stream        string
}

func (d *division) batchNames() batchNames {
	return batchNames{*d.request.Digest, d.name, d.request.Stream}
}
