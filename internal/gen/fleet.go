package gen

import (
	"fmt"
	"math"
	"slices"
)

type host struct {
	name, region string
	service      *service
	lag          int64 // how far its clock is behind, in nanoseconds
}

// sender is one connection's worth of hosts.
type sender struct {
	hosts     []host
	upTo      []float64 // running total of the hosts' weights
	meanLines float64
}

var regions = []string{"eu-west-1", "us-east-2", "eu-central-1", "us-west-1", "ap-south-1"}

// newSenders deals the hosts out in turn. The busiest of 4,000 hosts writes
// about 20 times the mean, and 70 times the quietest.
func newSenders(config Config) []sender {
	senders := make([]sender, config.Senders)
	all := services()
	numbered := map[*service]int{}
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
		}
		if r.below(100) == 0 {
			h.lag = int64(r.below(3e9))
		}
		// Whole weights keep the last bit of Pow, which varies by processor, out of the lines.
		weight := math.Round(1e6 * math.Pow(float64(rank+20), -0.8))
		total += weight
		s := &senders[rank%len(senders)]
		s.meanLines += weight
		s.hosts = append(s.hosts, h)
		s.upTo = append(s.upTo, s.meanLines)
	}
	for i := range senders {
		senders[i].meanLines *= config.Rate * config.Slot.Seconds() / total
	}
	return senders
}

func (s *sender) drawHost(r *random) *host {
	i, _ := slices.BinarySearch(s.upTo, r.float()*s.upTo[len(s.upTo)-1])
	return &s.hosts[i]
}
