package diagnose

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func (d *description) describeDatasets() {
	held, cold, replicas := map[line.Dataset]msg.Holding{}, coldLines(d.Heard), 0
	for _, beat := range d.Heard {
		replicas += len(beat.Sizes)
		for _, h := range beat.Holdings {
			held[h.Dataset] = msg.Holding{Lines: held[h.Dataset].Lines + h.Lines, Bytes: held[h.Dataset].Bytes + h.Bytes}
		}
	}
	taken := map[string]msg.Intake{}
	for _, i := range d.Intake {
		sum := taken[i.Dataset]
		taken[i.Dataset] = msg.Intake{
			LinesPerSecond: sum.LinesPerSecond + i.LinesPerSecond, BytesPerSecond: sum.BytesPerSecond + i.BytesPerSecond,
			Slowed: sum.Slowed || i.Slowed, Overdrawn: sum.Overdrawn || i.Overdrawn,
		}
	}
	copies := float64(max(replicas, 1)) / float64(max(len(d.Map.Shards), 1))
	for name, dataset := range d.Map.Settings.EachDataset {
		number := line.DatasetNamed(name)
		status := api.DatasetStatus{
			Name: name, Horizon: timeOf(d.Map.HorizonOf(number)), StoredBytes: held[number].Bytes,
			Lines: uint64(math.Round(float64(held[number].Lines)/copies + cold[number])), ColdLines: uint64(math.Round(cold[number])),
			LinesPerSecond: taken[name].LinesPerSecond, BytesPerSecond: taken[name].BytesPerSecond,
		}
		if dataset.Retention > 0 {
			status.Retention = dataset.Retention.String()
		}
		if !dataset.Quota.IsZero() {
			status.Quota, status.Slowed, status.Overdrawn = dataset.Quota.String(), taken[name].Slowed, taken[name].Overdrawn
		}
		d.out.Datasets = append(d.out.Datasets, status)
	}
}

func (d *description) datasetProblems() {
	for _, status := range d.out.Datasets {
		if status.Overdrawn {
			d.out.Problems = append(d.out.Problems, api.Problem{
				Severity: Warning, Dataset: status.Name,
				Message: fmt.Sprintf("The dataset %s is past its quota of %s, which does not hold a shipper that also sends to other datasets.", status.Name, status.Quota),
				Action:  "Sample or drop the flood with a rule, or raise the quota: shardlight admin apply FILE",
			})
		} else if status.Slowed {
			d.out.Problems = append(d.out.Problems, api.Problem{
				Severity: Warning, Dataset: status.Name,
				Message: fmt.Sprintf("The dataset %s is over its quota of %s, so its senders are slowed.", status.Name, status.Quota),
				Action:  "Send less to it, or raise its quota: shardlight admin apply FILE",
			})
		}
	}
	refused := slices.SortedFunc(slices.Values(d.Misdirected), func(a, b msg.Misdirected) int {
		return cmp.Or(cmp.Compare(a.Dataset, b.Dataset), cmp.Compare(a.Sender, b.Sender))
	})
	refused = slices.Compact(refused)
	for _, m := range refused[:min(len(refused), namesListed)] {
		d.out.Problems = append(d.out.Problems, api.Problem{
			Severity: Warning, Dataset: m.Dataset, Sender: m.Sender,
			Message: fmt.Sprintf("%s is told to try again, since %s.", theSender+m.Sender, m.Reason),
			Action:  "Mend the sender, or add the dataset, an alias or a role: shardlight admin apply FILE",
		})
	}
}

const theSender = "The sender "

// WithoutSender returns a problem that does not say who its sender is.
func WithoutSender(p api.Problem) api.Problem {
	if p.Sender != "" {
		p.Message, p.Sender = "A sender"+strings.TrimPrefix(p.Message, theSender+p.Sender), ""
	}
	return p
}

func hasOtherDatasets(c *api.Cluster) bool {
	return slices.ContainsFunc(c.Datasets, func(d api.DatasetStatus) bool { return d.Name != line.DefaultDataset })
}

func printDatasets(w io.Writer, c *api.Cluster) {
	printTable(w, "DATASET\tRETENTION\tLINES\tSTORED\tTAKING IN\tQUOTA", c.Datasets, true, func(d api.DatasetStatus) (string, bool) {
		taking, quota := fmt.Sprintf("%d lines/s, %s/s", d.LinesPerSecond, humanize.Bytes(d.BytesPerSecond)), cmp.Or(d.Quota, "off")
		if c.Controller == "" {
			taking = "-"
		}
		if d.Overdrawn {
			quota += ", overdrawn"
		} else if d.Slowed {
			quota += ", slowed"
		}
		return fmt.Sprintf("%s\t%s\t%d\t%s\t%s\t%s", d.Name, cmp.Or(d.Retention, "off"), d.Lines, humanize.Bytes(d.StoredBytes), taking, quota), true
	})
}
