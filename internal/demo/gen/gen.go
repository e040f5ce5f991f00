// Package gen makes the logs of an imaginary freight company: seeded, uneven
// and quick to produce.
//
// Time is cut into slots, and each sender has one batch in each slot. A batch
// is a pure function of the Config, the sender and the slot. So any number of
// processes can feed one cluster without talking to each other, and a checker
// can work out later what every search had to return.
//
//	g, err := gen.Shard(gen.Untidy) // what one shard of the fleet sees
//	for batch := range g.Batches(from, to) {
//		use(batch.Records)
//	}
//	text := g.Queries(1).OfKind(gen.Pasted, from, to).Filter.String()
package gen

import (
	"cmp"
	"iter"
	"time"
)

// Config selects a stream of logs. Every zero field has a default.
type Config struct {
	Seed uint64
	// Rate is the mean number of lines a second, over all senders. The default
	// is 2,000, one shard's share of the fleet.
	Rate float64
	// Hosts is the size of the fleet, by default 4,000.
	Hosts int
	// HostName, if set, is the name of every host.
	HostName string
	// Senders is the number of batches in a slot, at most Hosts. By default a
	// batch averages 300 lines, as in the fleet. A batch always comes from one
	// host: with fewer senders than hosts, a sender's hosts take turns.
	Senders int
	// SmallSenders of the Senders, the last ones, send 1 to 10 lines in a slot.
	// Half the hosts are theirs, and their lines come on top of Rate.
	SmallSenders int
	// BadClocks puts 2% of the hosts up to ten minutes behind, and one a year ahead.
	BadClocks bool
	// RealLogs is the directory whose *.log files the Real shape replays.
	RealLogs string
	// Slot is the time that a batch covers, by default one second.
	Slot  time.Duration
	Shape Shape
	// StormFrom is when the error storm begins. By default it is always under way.
	StormFrom time.Time
	Burst     Burst
}

// Burst multiplies the rate by Factor in the slots that begin in [From, To).
type Burst struct {
	From, To time.Time
	Factor   float64
}

const (
	fleetHosts      = 4000
	fleetBatchLines = 300
	shardRate       = 2000
	// linesPerFlow lines, from any hosts, share a trace ID and an order on average.
	linesPerFlow = 6
)

// Generator is immutable, and safe for concurrent use.
type Generator struct {
	config  Config
	senders []sender
	flows   int     // in each slot
	corpus  *corpus // of the Real shape
}

// Check says why New cannot take the config. Only the Real shape can fail.
func (c Config) Check() error {
	if c.Shape != Real {
		return nil
	}
	_, err := loadCorpus(c.RealLogs)
	return err
}

// New returns the generator for config. It panics if the config fails its Check.
func New(config Config) *Generator {
	config.Rate = cmp.Or(config.Rate, shardRate)
	config.Hosts = cmp.Or(config.Hosts, fleetHosts)
	config.Slot = cmp.Or(config.Slot, time.Second)
	config.Shape = cmp.Or(config.Shape, Fleet)
	slotLines := config.Rate * config.Slot.Seconds()
	config.SmallSenders = min(config.SmallSenders, config.Hosts/2)
	busySenders := int(slotLines / fleetBatchLines)
	if config.Senders > 0 {
		busySenders = config.Senders - config.SmallSenders
	}
	config.Senders = min(max(1, busySenders), config.busyHosts()) + config.SmallSenders
	g := &Generator{config: config, flows: max(1, int(slotLines*tracedShare/linesPerFlow))}
	if config.Shape == Real {
		var err error
		g.corpus, err = loadCorpus(config.RealLogs)
		if err != nil {
			panic(err)
		}
	}
	g.senders = newSenders(config, g.corpus)
	return g
}

// Config returns the configuration with its defaults filled in.
func (g *Generator) Config() Config { return g.config }

// SlotAt returns the slot that holds t, for sender 0. Slots count from the Unix epoch.
func (g *Generator) SlotAt(t time.Time) int64 { return t.UnixNano() / int64(g.config.Slot) }

// Due returns when a sender's batch closes, in Unix nanoseconds. No line in it
// is that new. Senders are staggered, so batches come due evenly.
func (g *Generator) Due(sender int, slot int64) int64 {
	length := int64(g.config.Slot)
	return (slot+1)*length - length*int64(sender)/int64(len(g.senders))
}

// MeanLines returns the mean size of a sender's batches, outside a burst.
func (g *Generator) MeanLines(sender int) float64 { return g.senders[sender].meanLines }

// Lines returns the size of a batch without making it.
func (g *Generator) Lines(sender int, slot int64) int {
	r := g.batchRandom(sender, slot)
	return g.drawLines(&r, sender, slot)
}

// Batches yields every batch of the slots from the one that holds from up to,
// but without, the one that holds to. It reuses the Batch and its text.
func (g *Generator) Batches(from, to time.Time) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		var b Batch
		for slot := g.SlotAt(from); slot < g.SlotAt(to); slot++ {
			for sender := len(g.senders) - 1; sender >= 0; sender-- {
				b.Reset()
				g.Append(&b, sender, slot)
				if len(b.Records) > 0 && !yield(&b) {
					return
				}
			}
		}
	}
}

func (g *Generator) batchRandom(sender int, slot int64) random {
	return newRandom(g.config.Seed, uint64(sender), uint64(slot))
}

func (g *Generator) drawLines(r *random, sender int, slot int64) int {
	if g.senders[sender].small {
		return 1 + r.below(maxSmallBatch)
	}
	mean := g.senders[sender].meanLines
	burst := g.config.Burst
	if burst.Factor > 0 && slot >= g.SlotAt(burst.From) && slot < g.SlotAt(burst.To) {
		mean *= burst.Factor
	}
	// Half to one and a half times the mean, rounded at random to keep the mean.
	// The conversion forbids a fused multiply-add, which only some processors have.
	return int(float64(mean*(0.5+r.float())) + r.float())
}
