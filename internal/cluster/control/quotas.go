package control

import (
	"maps"
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A quota is for the whole cluster, so the controller keeps its balance: what it has earned, less what the gateways
// have drawn. The reply to each heartbeat tells a gateway how fast it may draw. That is an even part of what the
// gateways that are not slowed leave, out of the quota's rate and a part of the balance. For 10 MB/s:
//
//	gateway   draws     is slowed   may draw
//	a         2 MB/s    no          3.3 MB/s, as it would if it were slowed too
//	b, c      4 MB/s    yes         4 MB/s each
//
// If they draw more than that together, the balance goes below zero, and is paid back in the next seconds.
// The balances are in the controller's memory only, so a new controller starts each from settings.LeastBurst.

const (
	// spendOver is the time over which a balance is spent or paid back. A few heartbeats fit in it, so the rates do not swing.
	spendOver = 4 * time.Second
	// leastPart of its rate is left to a dataset that is paying back.
	leastPart = 0.25
)

// quotas has an account for each dataset that has a quota.
type quotas map[string]*quotaAccount

type quotaAccount struct {
	quota   settings.Quota
	balance float64 // in bytes
	earned  time.Duration
	// gateways are by their Run.
	gateways map[uint64]*drawing
}

// drawing is what one gateway last reported.
type drawing struct {
	drawn          uint64
	bytesPerSecond float64
	slowed         bool
	heard          time.Duration
}

// hear takes in a gateway's heartbeat, and returns its allowances.
func (q *quotas) hear(known settings.Set, beat *msg.Heartbeat, now time.Duration) (allowances []msg.Allowance) {
	reports := map[string]msg.Intake{}
	for _, intake := range beat.Intake {
		reports[intake.Dataset] = intake
	}
	accounts := quotas{}
	for name, dataset := range known.EachDataset {
		if dataset.Quota.IsZero() {
			continue
		}
		a, rate := (*q)[name], dataset.Quota.BytesPerSecond()
		if a == nil || a.quota != dataset.Quota {
			a = &quotaAccount{quota: dataset.Quota, balance: rate * settings.LeastBurst.Seconds(), earned: now, gateways: map[uint64]*drawing{}}
		}
		accounts[name] = a
		a.record(beat.Run, reports[name], now)
		allowances = append(allowances, msg.Allowance{
			Dataset: name,
			Now:     uint64(msg.WholeQuota * a.partOf(beat.Run, max(rate+a.balance/spendOver.Seconds(), leastPart*rate)) / rate),
			Steady:  uint64(msg.WholeQuota * a.partOf(beat.Run, rate) / rate),
		})
	}
	*q = accounts
	return allowances
}

func (a *quotaAccount) record(run uint64, report msg.Intake, now time.Duration) {
	a.balance, a.earned = a.balance+a.quota.BytesPerSecond()*(now-a.earned).Seconds(), now
	next := &drawing{drawn: report.Drawn, slowed: report.Slowed, heard: now}
	if last := a.gateways[run]; last != nil && report.Drawn >= last.drawn {
		bytes := float64(report.Drawn - last.drawn)
		a.balance -= bytes
		next.bytesPerSecond = bytes / max(now-last.heard, time.Second).Seconds()
	}
	a.balance = min(a.balance, a.quota.BurstBytes())
	a.gateways[run] = next
	maps.DeleteFunc(a.gateways, func(_ uint64, d *drawing) bool { return now-d.heard > regroupTime })
}

// partOf returns a gateway's part of so many bytes a second. It is never less than an even share among all the gateways.
func (a *quotaAccount) partOf(run uint64, total float64) float64 {
	left, wanting := total, 0.0
	for other, d := range a.gateways {
		if other == run || d.slowed {
			wanting++
		} else {
			left -= d.bytesPerSecond
		}
	}
	return max(left/wanting, total/float64(len(a.gateways)))
}
