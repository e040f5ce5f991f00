package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// ackParts names the parts of an acknowledgement's wait, in order. A request is "late" while the sender's earlier
// one is open, or its machine is busy. "network" is the rest: the way there and back, and any attempts that failed.
var ackParts = [...]string{"sender: late", "sender: preparing", "network", "gateway", "nodes", "gateway's disk"}

// ack is one acknowledged request.
type ack struct {
	wait  time.Duration
	parts [len(ackParts)]time.Duration
	lines int64
}

func newAck(due, sent, acked, lines int64, s oracle.Shares) ack {
	network := time.Duration(acked-sent) - s.Preparing - s.Gateway - s.Nodes - s.Marks
	return ack{time.Duration(acked - due), [...]time.Duration{time.Duration(sent - due), s.Preparing, network, s.Gateway, s.Nodes, s.Marks}, lines}
}

// AckPaths says where a period's acknowledgements waited: the tenth of them around the p50, and the slowest 1%.
type AckPaths struct {
	Median  MeanAck `json:"p50"`
	Slowest MeanAck `json:"slowest"`
}

// MeanAck is the mean of some acknowledgements. Its Parts add up to its Wait.
type MeanAck struct {
	Wait  float64            `json:"wait_ms"`
	Parts map[string]float64 `json:"parts"`
	Lines float64            `json:"lines"`
}

// newAckPaths returns nil if there are no acks.
func newAckPaths(acks []ack) *AckPaths {
	if len(acks) == 0 {
		return nil
	}
	slices.SortFunc(acks, func(a, b ack) int { return cmp.Compare(a.wait, b.wait) })
	return &AckPaths{meanAck(aroundMedian(acks)), meanAck(slowest(acks))}
}

func meanAck(acks []ack) MeanAck {
	m, weight := MeanAck{Parts: map[string]float64{}}, 1/float64(len(acks))
	for _, a := range acks {
		m.Wait, m.Lines = m.Wait+1000*weight*a.wait.Seconds(), m.Lines+weight*float64(a.lines)
		for i, name := range ackParts {
			m.Parts[name] += 1000 * weight * a.parts[i].Seconds()
		}
	}
	return m
}

// printAcks writes a table with two rows for each period.
func printAcks(table io.Writer, periods []*Period) {
	fmt.Fprint(table, "acknowledgements, mean ms\tlines\t")
	for _, name := range ackParts {
		fmt.Fprint(table, name, "\t")
	}
	fmt.Fprintln(table, "in all\t")
	row := func(name string, m MeanAck) {
		fmt.Fprintf(table, "%s\t%.0f\t", name, m.Lines)
		for _, part := range ackParts {
			fmt.Fprintf(table, "%.1f\t", m.Parts[part])
		}
		fmt.Fprintf(table, "%.1f\t\n", m.Wait)
	}
	for _, p := range periods {
		if paths := p.Ingest.Paths; paths != nil {
			row(p.Name+": p50", paths.Median)
			row("slowest 1%", paths.Slowest)
		}
	}
	fmt.Fprintln(table)
}
