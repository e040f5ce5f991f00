package search

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/merge"
)

// Page asks for one run of lines.
type Page struct {
	Plan query.Encoded
	// The page is taken in this order, from the keys strictly between Start and End.
	Order      merge.Order
	Start, End line.Key
	// Pending is as in a merge.Config.
	Pending int
	// Limit is the most lines to take, or 0 for all.
	Limit int64
	// Reverse delivers the lines in the opposite order. It needs a Limit.
	Reverse bool
	// Export says that the page has no Limit, and that its reader can ask for the rest.
	// It then stops where a shard stops, rather than pass over that shard's lines. But
	// unless it is Resumed, it does without a shard that gives nothing at all.
	Export, Resumed bool
}

// Outcome is what became of a Page.
type Outcome struct {
	Lines int64
	// More says that lines may follow Position.
	More     bool
	Position line.Key
	// Pending is the rest of Position's merge.Place.
	Pending int
	// Shards holds source i at index i.
	Shards []Standing
}

func (o *Outcome) endAt(p merge.Place) { o.Position, o.Pending = p.Key, p.Pending }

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
	// Stopped means that an export ended where another shard stopped. The next page has the rest.
	Stopped
)

const (
	reasonShort   = "lines left the page while it was read, so it has too few"
	reasonStopped = "the export ended where another shard stopped"
)

// Reason says why a shard with that standing is missing, or is "" if it answered.
func (c *Call) Reason(shard line.ShardID, standing Standing) string {
	switch standing {
	case Answered:
		return ""
	case Short:
		return reasonShort
	case Stopped:
		return reasonStopped
	default:
		return c.Fanout.Unfinished(shard)
	}
}

// mergeOf asks for one line more than the limit, to learn whether any follows.
func (c *Call) mergeOf(p Page) merge.Config {
	config := merge.Config{Shards: c.Shards, Order: p.Order, Start: p.Start, Pending: p.Pending, End: p.End}
	c.addRemotes(&config)
	if p.Limit > 0 {
		config.Limit = p.Limit + 1
	}
	return config
}

// AdmitPages is Admit, sized for the pages.
func (c *Call) AdmitPages(pages ...Page) error {
	least, bulk := outputBytes, false
	for _, p := range pages {
		config := c.mergeOf(p)
		least += config.LeastBytes()
		bulk = bulk || !config.Narrow()
	}
	c.out.head.Bulk = bulk
	if bulk {
		c.flyAlone()
	}
	return c.Admit(least, bulk)
}

// Pages writes the lines of each page in turn. The shards are asked for all of them
// at once, so that one which holds up the first does not use up the others' time.
func (c *Call) Pages(pages ...Page) ([]Outcome, error) {
	g := c.NewGroup()
	defer g.Close()
	for _, p := range pages {
		g.newScanner(p.Plan, c.mergeOf(p))
	}
	outcomes := make([]Outcome, 0, len(pages))
	for i, p := range pages {
		if len(g.scanners) == 0 { // A large reversed page has taken over the rounds.
			rest, err := c.Pages(pages[i:]...)
			return append(outcomes, rest...), err
		}
		outcome, err := g.scanners[0].write(p)
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// write writes a page's lines to the reply.
func (s *scanner) write(p Page) (Outcome, error) {
	if p.Reverse {
		return s.reversePage(p)
	}
	return s.page(p, s.call.writeLine)
}

func (c *Call) writeLine(body []byte) error {
	_, err := c.Write(body)
	return err
}

// page runs the scan, and judges each shard.
func (s *scanner) page(p Page, emit func(body []byte) error) (Outcome, error) {
	o := Outcome{Shards: make([]Standing, s.call.Sources())}
	s.export, s.resumed, s.start = p.Export, p.Resumed, p.Start
	cut, err := s.run(func(body []byte) error {
		if o.Lines == p.Limit && p.Limit > 0 {
			o.More = true
			return nil
		}
		o.Lines++
		o.endAt(s.merge.LastPlace())
		return emit(s.inCluster(body))
	})
	s.group.endScan(s)
	if err != nil {
		return o, err
	}
	full := o.Lines == p.Limit && p.Limit > 0
	o.More = o.More || cut
	if !full {
		o.endAt(s.merge.Position())
	}
	for i := range o.Shards {
		shard := line.ShardID(i)
		switch excluded := s.call.Fanout.Excluded(shard); {
		case full && s.merge.Gave(shard, o.Position):
			o.More = o.More || excluded && !s.merge.Drained(shard)
		case !full && s.merge.Drained(shard):
		case excluded && !s.merge.Gave(shard, o.Position):
			o.Shards[i] = Gap
		case s.stopping && !excluded:
			o.Shards[i] = Stopped
		default:
			o.Shards[i] = Cut
			o.More = o.More || p.Export
		}
	}
	return o, nil
}
