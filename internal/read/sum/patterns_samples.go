package sum

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The samples of common patterns come from about sampleSpread shards. Each of those then finds them all in its newest lines.
const sampleSpread = 8

// holder is the shard to ask for a pattern's sample.
type holder struct {
	shard line.ShardID
	// template, if named is set, has so many of the pattern's lines there. A shard finds that more quickly than a pattern.
	template string
	named    bool
	lines    uint64
	draw     uint32
}

// offerHolder notes a table's row, with so many of the pattern's lines. The shard with the highest draw is asked for the sample.
func (p *patternRow) offerHolder(from *countPart, isRemote bool, key string, lines uint64) {
	const odd = 0x9e3779b1
	draw := (uint32(from.shard)+1)*odd*uint32(2*(len(p.text)%sampleSpread)+1) | 1
	if isRemote { // A shard of this cluster saves a long round trip.
		draw = 1
	}
	if lines > 0 && (draw > p.holder.draw || draw == p.holder.draw && lines > p.holder.lines) {
		p.holder = holder{from.shard, key, !from.narrowed, lines, draw}
	}
}

// sampler asks some shards for lines of some patterns each.
type sampler struct {
	requests map[line.ShardID]*msg.Count
	rows     map[line.ShardID][]*patternRow
}

// addSamples fetches a line of each row. It asks aside, so that a failure costs a sample, and not the verdict.
func (t *patternTable) addSamples(rows []*patternRow) {
	if len(rows) == 0 || t.call.hasGivenUp() {
		return
	}
	s := sampler{requests: map[line.ShardID]*msg.Count{}, rows: map[line.ShardID][]*patternRow{}}
	for _, p := range rows {
		s.rows[p.holder.shard] = append(s.rows[p.holder.shard], p)
	}
	for shard, own := range s.rows {
		s.requests[shard] = t.sampleRequest(own)
	}
	t.call.AskAside(s, critpath.Samples, slices.Sorted(maps.Keys(s.requests)))
}

func (t *patternTable) sampleRequest(rows []*patternRow) *msg.Count {
	m := &msg.Count{Plan: t.request.Plan, From: t.request.From, To: t.request.To, Aggregate: msg.CountSamples, Samples: len(rows)}
	listed := map[string]bool{}
	add := func(pattern string) {
		if !listed[pattern] {
			listed[pattern], m.Only = true, append(m.Only, pattern)
		}
	}
	var exceptions []string
	for _, p := range rows {
		if p.holder.named {
			add(p.holder.template)
		} else {
			add(p.text)
			exceptions = append(exceptions, t.exceptions(p)...)
		}
	}
	for _, exception := range exceptions {
		add(exception)
	}
	return m
}

func (s sampler) Request(shard line.ShardID) msg.Request { return s.requests[shard] }

func (sampler) Excluded(line.ShardID) {}

func (s sampler) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Counts)
	if !ok {
		return fmt.Errorf("a request for samples was answered with a %T", reply)
	}
	rows := s.rows[shard]
	for _, l := range m.Samples {
		if l.Pattern < 0 || l.Pattern >= len(rows) {
			return fmt.Errorf("a sample is of pattern %d, of %d", l.Pattern, len(rows))
		}
		var sample api.Line
		if err := json.Unmarshal(l.JSON, &sample); err != nil {
			return err
		}
		rows[l.Pattern].sample, rows[l.Pattern].sampleCut = &sample, l.Cut
	}
	return nil
}
