package sum

import (
	"errors"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A strategy is one way to an answer. It names its first pass, and each pass names the next.
// A strategy neither asks the sources nor waits for them. It fails with errManyCells if it does not suit the lines.
type strategy interface {
	first() (*pass, error)
}

// A pass is one request to every source, and what becomes of the replies. It has either take or cells.
type pass struct {
	request msg.Count

	// take is given the replies, each of which came whole and within the limits.
	take   func(*counter) error
	limits Limits
	// keepsReplies says that the answer points into the replies, so that their memory stays charged.
	keepsReplies bool

	// cells is given the sums of the plan's cells, which the sources send in pages.
	cells cellSink
	plan  *agg.Plan
	// onePage says that only the request's page is wanted, and of that only the first range, which is a small one.
	onePage bool
	// stepOf, if set, maps the nodes' steps to those of the answer.
	stepOf func(int64) int64

	// then, if set, names the next pass, or returns nil if the answer is ready.
	then func(outcome) (*pass, error)
	// orElse makes this an optional last pass, which tries to replace an answer that the strategy already has. If the pass
	// fails, or lacks more than that answer does, orElse is told why. It returns nil to let that answer stand.
	orElse func(error) error
}

// A cellSink takes the sums of a pass, one range of whole groups at a time.
type cellSink interface {
	add(*agg.Table) error
	// reset drops all that has been added, since the pass has failed or starts over.
	reset()
}

// outcome is what is known of a pass that has ended.
type outcome struct {
	gaps
	// lines is about how many matched. Only a pass of cells has this and the census.
	lines  uint64
	census []agg.Census
}

// A gathering collects the replies to one try at a pass.
type gathering interface {
	// step does what the replies so far allow. Unless it is done, it says until when to wait for more.
	step() (until scatter.Time, done bool, err error)
	// finish follows the last step.
	finish() (outcome, error)
	// close gives back the gathering's memory.
	close()
}

var (
	// errManyCells means that a shard has more values or cells than the pass takes, or that a ranking cannot be proved.
	errManyCells = errors.New("there are more cells than the question takes")
	errStartOver = errors.New("the shard's replicas keep differing in which diverted batches they hold: ask again")
	errNoBetter  = errors.New("the optional pass gave no better answer")
)

// run follows the first of the strategies that suits the lines, and returns what its answer lacks.
func (c *Call) run(strategies ...strategy) (lacks gaps, err error) {
	for _, s := range strategies {
		lacks, err = c.follow(s)
		if !errors.Is(err, errManyCells) {
			break
		}
	}
	return lacks, err
}

// follow makes a strategy's passes. An answer rests on all of them, so it lacks whatever any of them lacks.
func (c *Call) follow(s strategy) (lacks gaps, err error) {
	next, err := s.first()
	for next != nil && err == nil {
		var o outcome
		p := next
		o, err = c.ask(p)
		if err == nil && p.orElse != nil && !o.within(lacks) {
			err = errNoBetter
		}
		next = nil
		if err == nil && p.then != nil {
			next, err = p.then(o)
		}
		switch {
		case p.orElse == nil:
			lacks = lacks.and(o.gaps)
		case err != nil:
			return lacks, p.orElse(err)
		default:
			return o.gaps, nil
		}
	}
	return lacks, err
}

// ask makes one pass, on rounds of its own.
func (c *Call) ask(p *pass) (o outcome, err error) {
	lists, large := reservation{call: c}, &sumTurn{turn: turn{of: c.Gateway.largeSums}}
	defer lists.release()
	defer large.release()
	if bytes := listBytes(&p.request.Page) * c.Sources; bytes > secondCountBytes || lists.grow(bytes) != nil {
		return o, errManyCells
	}
	for try := 1; try == 1 || errors.Is(err, errStartOver); try++ {
		o, err = c.try(p, try, large)
		if err != nil && p.cells != nil {
			p.cells.reset()
		}
	}
	return o, err
}

func (c *Call) try(p *pass, try int, large *sumTurn) (outcome, error) {
	rounds := c.NewRounds()
	var g gathering
	if p.cells != nil {
		g = c.newPager(rounds, p, try, large)
	} else {
		g = c.newKeeper(rounds, p)
	}
	defer g.close()
	defer rounds.Close()
	return drive(rounds, g)
}

// drive runs the rounds until a gathering is done. Every pass waits for its sources here.
func drive(rounds Rounds, g gathering) (outcome, error) {
	for {
		until, done, err := g.step()
		if err != nil {
			return outcome{}, err
		}
		if done {
			return g.finish()
		}
		if err := rounds.Wait(until); err != nil && !errors.Is(err, fanout.ErrDeadline) {
			return outcome{}, err
		}
	}
}

// listBytes is the size of the groups or partitions that a page lists, which every shard's request has.
func listBytes(page *msg.CellPage) int {
	bytes := len(page.Partitions)
	for _, key := range page.Only {
		bytes += len(key)
	}
	return bytes
}

// keeper is the gathering of a pass whose replies are kept whole until the last has come.
type keeper struct {
	*counter
	pass *pass
}

func (c *Call) newKeeper(rounds Rounds, p *pass) keeper {
	return keeper{c.newCounter(rounds, p.request, p.limits), p}
}

func (k keeper) step() (until scatter.Time, done bool, err error) {
	done = k.settle()
	if k.limits.noRecount && k.undercount > 0 {
		err = errManyCells
	}
	return k.call.Budget.Deadline(), done, err
}

// finish gives no error if the time has run out. The Host knows that it has given up, and makes every source missing.
func (k keeper) finish() (outcome, error) {
	defer k.large.release()
	err := k.err
	if err == nil {
		err = k.pass.take(k.counter)
	}
	if errors.Is(err, ErrOverdue) {
		err = nil
	}
	return outcome{gaps: gapsOf(len(k.shards), k.missing)}, err
}

func (k keeper) close() {
	if !k.pass.keepsReplies {
		k.call.Force(-k.forced)
	}
}
