package explore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// Tails that match much ask for themselves after each poll. So polls are spaced as if all did, and shared 3,000
	// shard requests a second. A few are then prompt, and each of many costs a large cluster one search a second at most.
	minPoll, pollPerShard, maxPoll = 50 * time.Millisecond, time.Second / 3000, 900 * time.Millisecond
	// They also ask any one shard at most 300 times a second, until polls come only every slowestPoll.
	pollPerTail, slowestPoll = time.Second / 300, 400 * time.Millisecond

	// A poll has the pollBytes of each of its tails as credit, up to maxPollBytes, and maxShardPollBytes for one shard.
	maxPollBytes, maxShardPollBytes = 32 << 20, 2 << 20
	// maxPolledPlanBytes keeps the requests small. A tail with a larger plan asks for itself.
	maxPolledPlanBytes = 2 << 10
	// A plan that was costly, or overflowed on most shards, is left out of the polls for leaveOutFor.
	leaveOutFor = 5 * time.Second
)

func pollInterval(tails, shards int) time.Duration {
	forGateway := time.Duration(tails*shards) * pollPerShard
	forShard := min(time.Duration(tails)*pollPerTail, slowestPoll)
	return min(max(minPoll, forGateway, forShard), maxPoll)
}

// pollers has a poller for each list of datasets that a gateway's tails read, so no tail is handed a line of another dataset.
type pollers struct {
	service *search.Service
	// wideRounds is a semaphore, with an element for each wide round under way.
	wideRounds chan struct{}
	ended      endedConnections

	mu         sync.Mutex
	byDatasets map[line.DatasetList]*poller
	tails      int
}

// poller asks each shard once for all of its tails. It waits for none of them: one that misses a poll catches up by itself.
type poller struct {
	all      *pollers
	datasets line.DatasetList
	stop     context.CancelFunc
	running  sync.WaitGroup

	// The mutex of all guards these.
	plans  map[query.Encoded]*polledPlan
	tails  int
	latest *poll
	// ended is closed, and replaced, when a poll ends.
	ended chan struct{}
}

type polledPlan struct {
	tails        int
	leftOutUntil scatter.Time
}

// poll is one round of a poller. Once that has ended, it is only read.
type poll struct {
	began, ended scatter.Time
	now          int64 // when it began, in the cluster's Unix milliseconds
	request      msg.Poll
	// bookmarks and replies have an element for each shard. The reply of one that did not answer is nil.
	bookmarks [][]msg.Cursor
	replies   []*msg.Polled
	// late has the reason for each shard that ran out of time. Any other failure may be due to one of the plans.
	late map[line.ShardID]string
}

// join adds a tail, which must leave.
func (all *pollers) join(datasets line.DatasetList, plan query.Encoded, shards int) *poller {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.byDatasets[datasets]
	if p == nil {
		ctx, stop := context.WithCancel(context.Background())
		p = &poller{all: all, datasets: datasets, stop: stop, plans: map[query.Encoded]*polledPlan{}, ended: make(chan struct{})}
		all.byDatasets[datasets] = p
		p.running.Go(func() { p.run(ctx, shards) })
	}
	if p.plans[plan] == nil {
		p.plans[plan] = new(polledPlan)
	}
	p.plans[plan].tails++
	p.tails++
	all.tails++
	return p
}

// leave removes a tail. The last one ends the poller.
func (p *poller) leave(plan query.Encoded) {
	p.all.mu.Lock()
	p.plans[plan].tails--
	p.tails--
	p.all.tails--
	if p.plans[plan].tails == 0 {
		delete(p.plans, plan)
	}
	last := p.tails == 0
	if last {
		delete(p.all.byDatasets, p.datasets)
	}
	p.all.mu.Unlock()
	if last {
		p.stop()
		p.running.Wait()
	}
}

// since returns the latest poll if that began after a time, or else a channel that is closed when the next has ended.
func (p *poller) since(began scatter.Time) (*poll, <-chan struct{}) {
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	if p.latest != nil && p.latest.began > began {
		return p.latest, nil
	}
	return nil, p.ended
}

func (p *poller) run(ctx context.Context, shards int) {
	for last := (&poll{began: fanout.Now(), bookmarks: make([][]msg.Cursor, shards)}); ; {
		p.all.mu.Lock()
		interval := pollInterval(p.all.tails, len(last.bookmarks))
		p.all.mu.Unlock()
		if !sleep.For(ctx, last.began+interval-fanout.Now()) || ctx.Err() != nil {
			return
		}
		if bug := contain.Catch(func() { last = p.poll(ctx, last.bookmarks) }); bug != nil {
			bug.Log(nil)
			// No shard has replied, so each tail asks for itself.
			now, shards := fanout.Now(), len(last.bookmarks)
			last = &poll{began: now, ended: now, now: p.all.service.Now() / millisecond, bookmarks: make([][]msg.Cursor, shards), replies: make([]*msg.Polled, shards)}
		}
		p.publish(last)
	}
}

func (p *poller) poll(ctx context.Context, bookmarks [][]msg.Cursor) *poll {
	next := &poll{began: fanout.Now(), now: p.all.service.Now() / millisecond}
	budget := scatter.Budget{Arrival: next.began, Timeout: roundTimeout}
	f := p.all.service.StartShared(ctx, p.datasets, budget)
	defer f.Close()
	next.request, next.bookmarks, next.replies = p.newRequest(f.Shards()), make([][]msg.Cursor, f.Shards()), make([]*msg.Polled, f.Shards())
	copy(next.bookmarks, bookmarks)
	f.Use(next)
	f.AskAll()
	for f.Open() > 0 {
		if f.Wait(budget.Deadline()) != nil {
			break
		}
	}
	next.ended, next.late = fanout.Now(), map[line.ShardID]string{}
	for shard := range line.ShardID(f.Shards()) {
		if reason := f.Unfinished(shard); next.replies[shard] == nil && (reason == scatter.ReasonSilent || reason == fanout.ReasonDeadline) {
			next.late[shard] = reason
		}
	}
	return next
}

func (p *poller) newRequest(shards int) (m msg.Poll) {
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	now := fanout.Now()
	for plan, state := range p.plans {
		if len(plan) <= maxPolledPlanBytes && now >= state.leftOutUntil {
			m.Plans = append(m.Plans, string(plan))
		}
	}
	slices.Sort(m.Plans)
	m.Bytes = min(min(p.tails*pollBytes, maxPollBytes)/shards, maxShardPollBytes)
	return m
}

func (p *poller) publish(ended *poll) {
	// unfit counts the shards on which each plan overflowed. To be costly on one counts for all.
	unfit := map[int]int{}
	for _, reply := range ended.replies {
		for i := 0; reply != nil && i < len(reply.Matches); i++ {
			if found := &reply.Matches[i]; found.Outcome == msg.PollCostly {
				unfit[found.Plan] += len(ended.replies)
			} else if found.Outcome == msg.PollOverflowed {
				unfit[found.Plan]++
			}
		}
	}
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	for i, plan := range ended.request.Plans {
		if state := p.plans[query.Encoded(plan)]; state != nil && 2*unfit[i] > len(ended.replies) {
			state.leftOutUntil = ended.ended + leaveOutFor
		}
	}
	close(p.ended)
	p.latest, p.ended = ended, make(chan struct{})
}

func (p *poll) Request(shard line.ShardID) msg.Request {
	p.request.Bookmarks = p.bookmarks[shard]
	return &p.request
}

func (p *poll) Excluded(line.ShardID) {}

func (p *poll) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Polled)
	if !ok || len(m.Bookmarks) == 0 {
		return fmt.Errorf("a poll was answered with a bad %T", reply)
	}
	p.replies[shard], p.bookmarks[shard] = m, m.Bookmarks
	return nil
}
