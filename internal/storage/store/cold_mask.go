package store

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A snapshot skips a batch of the archive if it is not cold, if the store holds it, or if a later copy is cold too.
// The catalog's own mask would not do for the last. The later copy may be one that was never saved, and that no replica has.

// maxColdMasks are remembered, of up to maxMaskSteps each. At that many, all are forgotten.
const maxColdMasks, maxMaskSteps = 256, 16

// coldMask is a segment's mask in the snapshots that have the same maskBasis, and whose logs end from its first step up to through.
type coldMask struct {
	maskBasis
	steps   []maskStep
	through line.Pos
}

// maskBasis is all that a mask rests on, but for the batches that are appended.
type maskBasis struct {
	boundary *line.Boundary
	nonce    string // the catalog's
	holes    int
	// expiry is the sum of the horizons that have reached the segment's batches.
	expiry int64
}

// maskStep is the mask once the log has reached a position.
type maskStep struct {
	from line.Pos
	mask *segment.Mask
}

func (v *coldView) openMasked(s *catalog.Segment, w segment.Worker) (opened segment.Segment, mask *segment.Mask, err error) {
	err = v.read(s, w, func(source segment.Segment) error {
		opened = source
		return nil
	})
	var expiry int64
	for _, share := range s.Shares {
		if horizon := v.horizonOf(share.Dataset); share.MinArrival < horizon {
			expiry += horizon
		}
	}
	if err != nil || !s.MayRepeat() && expiry == 0 && s.IsCoveredBy(v.boundary) && !v.mayHoldSome(s) {
		return opened, nil, err
	}
	end, basis := v.own.End(), maskBasis{v.boundary, v.catalog.Load().Nonce, v.own.holes(), expiry}
	known := v.own.store.coldMasks.Get(s.Name)
	if known.maskBasis != basis || end < known.steps[0].from {
		mask, err = v.findMask(s, segment.Waiting(opened, w), w)
		known = coldMask{basis, []maskStep{{end, mask}}, end}
	} else {
		err = v.extendMask(&known, s, w)
	}
	if err != nil {
		return nil, nil, err
	}
	if len(v.failures()) == 0 {
		v.own.store.coldMasks.Update(s.Name, maxColdMasks, func(coldMask) coldMask { return known })
	}
	for _, step := range known.steps {
		if step.from <= end {
			mask = step.mask
		}
	}
	return opened, mask, nil
}

func (v *coldView) mayHoldSome(s *catalog.Segment) bool {
	for _, span := range s.Spans {
		for range v.own.overlapping(span.First, span.Last) {
			return true
		}
	}
	return false
}

func (v *coldView) findMask(s *catalog.Segment, source segment.Source, w segment.Worker) (mask *segment.Mask, err error) {
	var others []*catalog.Segment // which may have later copies
	for other := range v.catalog.Load().During(s.Spans[0].First, s.MaxTime()) {
		if s.MayRepeat() && other != s && other.Cold && !v.leavesOut(other.Name) {
			others = append(others, other)
		}
	}
	skips := func(e segment.Entry) (bool, error) {
		if !v.isCold(&e.Batch) {
			return true, nil
		}
		own := coldCopy{e, s}
		if pos, err := v.own.Find(e.BatchRef); pos != 0 || err != nil || !own.mayYield() {
			return pos != 0, err
		}
		best, err := v.bestCopy(others, e.BatchRef, w)
		return best.Pos != 0 && best.outranks(own), err
	}
	var skipped []segment.MaskedBatch
	for next := source.Info().First; next <= source.Info().Last; next += watchListing {
		entries, err := source.Entries(nil, next, watchListing)
		if err := cmp.Or(err, pause(w)); err != nil {
			return nil, err
		}
		for _, e := range entries {
			if skip, err := skips(e); err != nil {
				return nil, err
			} else if skip {
				skipped = append(skipped, maskOf(&e))
			}
		}
	}
	return mask.With(skipped...), nil
}

// extendMask takes in the batches that have been appended since a mask was found.
func (v *coldView) extendMask(m *coldMask, s *catalog.Segment, w segment.Worker) error {
	for m.through < v.own.End() {
		entries, upTo, err := v.own.Refs(m.through, watchListing)
		if err := cmp.Or(err, pause(w)); err != nil {
			return err
		}
		for _, e := range entries {
			archived, err := v.find(s, e.BatchRef, w)
			if err != nil {
				return err
			}
			if archived.Pos != 0 {
				next := maskStep{e.Pos, m.steps[len(m.steps)-1].mask.With(maskOf(&archived))}
				m.steps = append(slices.Clip(m.steps[max(0, len(m.steps)-maxMaskSteps):]), next)
			}
		}
		m.through = upTo
	}
	return nil
}

func pause(w segment.Worker) error {
	if w == nil {
		return nil
	}
	return w.Pause()
}
