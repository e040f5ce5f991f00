package search

import (
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/merge"
)

// Page asks for one run of lines.
type Page struct {
	Query string
	// The page is taken in this order, from the keys strictly between Start and End.
	Order      merge.Order
	Start, End line.Key
	// Limit is the most lines to take, or 0 for all.
	Limit int64
	// Reverse delivers the lines in the opposite order. It needs a Limit.
	Reverse bool
}

// Outcome is what became of a Page.
type Outcome struct {
	Lines int64
	// More says that lines may follow Position.
	More     bool
	Position line.Key
	// Shards holds shard i at index i.
	Shards []Standing
}

// Standing says how a shard did on one page.
type Standing uint8

const (
	// Answered means that the shard gave all that it owes.
	Answered Standing = iota
	// Cut means that the deadline came first. The next page has the rest.
	Cut
	// Gap means that the page may have passed over some of the shard's lines.
	Gap
	// Short means that the page has too few lines. The next page has the rest.
	Short
)

const reasonShort = "lines left the page while it was read, so it has too few"

// Reason says why a shard with that standing is missing, or is "" if it answered.
func (c *Call) Reason(shard line.ShardID, standing Standing) string {
	switch standing {
	case Answered:
		return ""
	case Short:
		return reasonShort
	default:
		return c.Fanout.Unfinished(shard)
	}
}

// merge asks for one line more than the limit, to learn whether any follows.
func (p *Page) merge(shards int) merge.Config {
	config := merge.Config{Shards: shards, Order: p.Order, Start: p.Start, End: p.End}
	if p.Limit > 0 {
		config.Limit = p.Limit + 1
	}
	return config
}

// AdmitPage is Admit, sized for p.
func (c *Call) AdmitPage(p Page) error {
	config := p.merge(c.Shards)
	return c.Admit(config.LeastBytes()+outputBytes, !config.Narrow())
}

// Page writes a page's lines to the reply.
func (c *Call) Page(p Page) (Outcome, error) {
	if p.Reverse {
		return c.reversePage(p)
	}
	s := c.newScanner(p.Query, p.merge(c.Shards))
	defer s.close()
	return s.page(p, func(body []byte) error {
		_, err := c.Write(body)
		return err
	})
}

// page runs the scan, and judges each shard.
func (s *scanner) page(p Page, emit func(body []byte) error) (Outcome, error) {
	o := Outcome{Shards: make([]Standing, s.call.Shards)}
	cut, err := s.run(func(body []byte) error {
		if o.Lines == p.Limit && p.Limit > 0 {
			o.More = true
			return nil
		}
		o.Lines++
		o.Position = s.merge.Last()
		return emit(body)
	})
	if err != nil {
		return o, err
	}
	full := o.Lines == p.Limit && p.Limit > 0
	if o.More = o.More || cut; !full {
		o.Position = s.merge.Position()
	}
	for i := range o.Shards {
		shard := line.ShardID(i)
		switch excluded := s.call.Fanout.Excluded(shard); {
		case full && s.merge.Gave(shard, o.Position):
			o.More = o.More || excluded && !s.merge.Drained(shard)
		case !full && s.merge.Drained(shard):
		case excluded && !s.merge.Gave(shard, o.Position):
			o.Shards[i] = Gap
		default:
			o.Shards[i] = Cut
		}
	}
	return o, nil
}
