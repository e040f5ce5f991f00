package sum

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/template"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// encodeTemplates fills a reply from a settled count by template. If any shard's rows were cut, so are the reply's, and the asker names the patterns to count.
func (n *counter) encodeTemplates(reply *msg.Counts, credit int) error {
	parts, err := n.parts()
	if err != nil {
		return err
	}
	steps, _ := n.request.TrendSteps()
	sums := segment.TemplateCounts{Rows: segment.TemplateRows{}, TemplateQuestion: segment.TemplateQuestion{Width: msg.FirstStepCell + int(steps)}}
	if n.only != nil {
		sums.Patterns, credit = template.NewSet(n.only), maxSourceBytes
	}
	memory, bytes := reservation{call: n.call}, 0
	err = (&patternTable{call: n.call}).eachRow(parts, func(from *countPart, key string, present bool, cells []msg.Cell) error {
		key = rowKey(sums.Patterns, from, key, present)
		row, known := sums.Rows[key]
		if !known {
			row, bytes = make([]uint64, sums.Width), bytes+len(key)+8*sums.Width
			sums.Rows[strings.Clone(key)] = row
		}
		for _, cell := range cells {
			if uint64(cell.Step) < uint64(len(row)) {
				row[cell.Step] += cell.Count
			}
		}
		return memory.grow(bytes)
	})
	if err != nil {
		return err
	}
	request := n.request
	request.Bytes = credit
	table, cut := serve.EncodeTemplates(&request, sums)
	reply.Table = table
	switch {
	case cut && n.only != nil:
		return errTooLarge
	case cut || n.undercount > 0:
		reply.MaxUndercount = 1
	}
	return nil
}

// rowKey returns the template or the pattern to which a part's row is added. patterns may be nil.
func rowKey(patterns *template.Set, from *countPart, key string, present bool) string {
	place := -1
	switch {
	case !present:
	case patterns == nil:
		return key
	case from.narrowed:
		own, _ := binary.Uvarint([]byte(key))
		place = int(own)
	default:
		place = patterns.Find(key)
	}
	if place < 0 || place >= len(patterns.Patterns) {
		return segment.NoPattern
	}
	return patterns.Patterns[place]
}

// anySamples asks ever more shards, until each pattern has a sample. The shards that have a rare one's lines are no longer known.
func (c *Call) anySamples(request msg.Count) []msg.SampleLine {
	s := &anySampler{request: request, found: map[int]bool{}}
	var shards []line.ShardID
	for _, shard := range rand.Perm(c.Sources) {
		shards = append(shards, line.ShardID(shard))
	}
	for n := sampleSpread; len(shards) > 0 && len(s.lines) < request.Samples; n *= sampleSpread {
		n = min(n, len(shards))
		c.AskAside(s, critpath.Samples, shards[:n])
		shards = shards[n:]
	}
	return s.lines
}

// anySampler keeps the first sample of each pattern.
type anySampler struct {
	request msg.Count
	found   map[int]bool
	lines   []msg.SampleLine
	bytes   int
}

func (s *anySampler) Request(line.ShardID) msg.Request { return &s.request }

func (*anySampler) Excluded(line.ShardID) {}

func (s *anySampler) Reply(_ line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Counts)
	if !ok {
		return fmt.Errorf("a request for samples was answered with a %T", reply)
	}
	for _, l := range m.Samples {
		if !s.found[l.Pattern] && s.bytes+len(l.JSON) <= maxSourceBytes {
			l.JSON = append([]byte(nil), l.JSON...) // so that the rest of the reply can be freed
			s.found[l.Pattern], s.lines, s.bytes = true, append(s.lines, l), s.bytes+len(l.JSON)
		}
	}
	return nil
}
