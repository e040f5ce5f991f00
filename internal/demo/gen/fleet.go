package gen

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

type host struct {
	name, region string
	service      *service
	lag          int64 // how far its clock is behind, in nanoseconds
	rank         int
	source       *source  // what it replays, in the Real shape
	program      *program // what it runs, in the Mixed shape
}

// sender is one connection's worth of hosts.
type sender struct {
	hosts     []host
	upTo      []float64 // running total of the hosts' weights
	meanLines float64
	small     bool
}

const (
	maxSmallBatch = 10
	// aheadRank is the host whose clock is a year ahead. It is busy enough to
	// reach every shard about once a minute.
	aheadRank = 40
	year      = 365 * 24 * time.Hour
)

// busyHosts is the number of hosts that carry the volume. They have the lowest ranks.
func (c Config) busyHosts() int {
	if c.SmallSenders > 0 {
		return c.Hosts - c.Hosts/2
	}
	return c.Hosts
}

// badLag is a host's lag in a fleet with BadClocks.
func (c Config) badLag(h *host, r *random) int64 {
	switch {
	case h.rank == min(aheadRank, c.busyHosts()/2+1):
		return -int64(year)
	case h.rank%50 == 25:
		return int64(time.Minute) + int64(r.below(int(9*time.Minute)))
	}
	return h.lag
}

var regions = []string{"eu-west-1", "us-east-2", "eu-central-1", "us-west-1", "ap-south-1"}

// newSenders deals the hosts out in turn. The busiest of 4,000 hosts writes
// about 20 times the mean, and 70 times the quietest.
func newSenders(config Config, replayed *corpus) []sender {
	senders := make([]sender, config.Senders)
	busy, small := senders[:config.Senders-config.SmallSenders], senders[config.Senders-config.SmallSenders:]
	all := services()
	numbered := map[*service]int{}
	var programs []*program
	if config.Shape == Mixed {
		programs = newPrograms(config.Seed)
	}
	total := 0.0
	for rank := range config.Hosts {
		r := newRandom(config.Seed, math.MaxUint64, uint64(rank))
		// Services follow the rank alone, so that every seed has the same mix.
		byRank := newRandom(0, 0, uint64(rank))
		svc := pick(&byRank, all)
		numbered[svc]++
		h := host{
			name:    fmt.Sprintf("%s-%d", svc.name, numbered[svc]),
			region:  pick(&r, regions),
			service: svc,
			rank:    rank,
		}
		switch config.Shape {
		case Container:
			h.name = fmt.Sprintf("ip-10-%d-%d-%d", rank%16, rank/16, 4+byRank.below(250))
		case Mixed:
			h.program = programOf(programs, rank)
			h.service, h.name = &h.program.service, fmt.Sprintf("%s-%d", h.program.name, rank)
		case Real:
			h.source = replayed.sourceOf(rank)
			h.name = fmt.Sprintf("%s-%d", h.source.name, rank)
		}
		h.name = cmp.Or(config.HostName, h.name)
		if r.below(100) == 0 {
			h.lag = int64(r.below(3e9))
		}
		if config.BadClocks {
			h.lag = config.badLag(&h, &r)
		}
		if rank >= config.busyHosts() {
			s := &small[rank%len(small)]
			s.small, s.meanLines = true, (1+maxSmallBatch)/2.0
			s.hosts = append(s.hosts, h)
			s.upTo = append(s.upTo, float64(len(s.hosts)))
			continue
		}
		// Whole weights keep the last bit of Pow, which varies by processor, out of the lines.
		weight := math.Round(1e6 * math.Pow(float64(rank+20), -0.8))
		total += weight
		s := &busy[rank%len(busy)]
		s.meanLines += weight
		s.hosts = append(s.hosts, h)
		s.upTo = append(s.upTo, s.meanLines)
	}
	for i := range busy {
		busy[i].meanLines *= config.Rate * config.Slot.Seconds() / total
	}
	return senders
}

func (s *sender) drawHost(r *random) *host {
	i, _ := slices.BinarySearch(s.upTo, r.float()*s.upTo[len(s.upTo)-1])
	return &s.hosts[i]
}
