package rules

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Each line has a lot, which is a hash, and a sample keeps the lots below its share. A lot depends on no setting, gateway
// or cluster. So a retry keeps the same lines, and a larger share keeps all that a smaller one did. The hashes must never
// change, or two gateways would make different plans of one request during an upgrade.

func (rule Rule) checkSample() error {
	switch share := *rule.Sample; {
	case share == 0:
		return errors.New("sample: 0 would keep nothing: write drop: true")
	case !(share > 0 && share <= 1):
		return fmt.Errorf("sample is the share to keep, above 0 and up to 1, such as 0.01, and not %v", share)
	case rule.By == nil:
		return nil
	}
	if err := checkFieldName(*rule.By); err != nil {
		return fmt.Errorf("by: %w", err)
	}
	return nil
}

// Lots returns those of some lines that came together, by which each is sampled if it lacks the rule's field.
// Equal lines get different ones, so that a sample keeps its share of those too.
func Lots(records []line.Record) []uint64 {
	lots, equals := make([]uint64, len(records)), make(map[uint64]uint64, len(records))
	for i := range records {
		r := &records[i]
		lot := mixed(0, uint64(r.Time))
		if _, isPiece := r.Field(line.PieceField); isPiece { // The pieces of a line share their time, but may come in several requests.
			lots[i] = lot
			continue
		}
		lot = xxh3.HashStringSeed(r.Message, lot)
		var fields uint64 // A stored line has them in another order.
		for _, f := range r.Fields {
			if !pushed.IsHidden(f.Name) {
				fields += xxh3.HashStringSeed(f.Value, xxh3.HashString(f.Name))
			}
		}
		lot = mixed(lot, fields)
		lots[i] = mixed(lot, equals[lot])
		equals[lot]++
	}
	return lots
}

func mixed(hash, n uint64) uint64 {
	var b [16]byte
	binary.BigEndian.PutUint64(b[:], hash)
	binary.BigEndian.PutUint64(b[8:], n)
	return xxh3.Hash(b[:])
}

// keeps reports whether a sample keeps the present line. As with a drop, a line is kept in doubt.
func (run *Run) keeps(s *step) bool {
	wins := func(lot uint64) bool { return math.Ldexp(float64(lot>>11), -53) < *s.Sample }
	if s.By == nil {
		return wins(run.Lot())
	}
	winsWith := func(value string) bool {
		if value == "" {
			return run.sight != query.WholeLine || wins(run.Lot())
		}
		return wins(xxh3.HashString(value))
	}
	value, listed := run.narrowed.Field(*s.By)
	if !listed {
		value, _ = (&line.Record{Fields: run.unlisted}).Field(*s.By)
	}
	return winsWith(value) || slices.ContainsFunc(run.rivals, func(other rival) bool { return other.name == *s.By && winsWith(other.value) })
}
