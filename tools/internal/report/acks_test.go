package report

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

func TestAnAcknowledgementsPartsAddUpToItsWait(t *testing.T) {
	const ms = time.Millisecond
	header := "proxy;dur=9, " + api.IngestTimes{Gateway: 4 * ms, Nodes: 80 * ms, Marks: 5 * ms}.String()
	acks := []ack{newAck(0, int64(ms), int64(95*ms), 300, oracle.Shares{Preparing: 2 * ms, IngestTimes: api.ParseIngestTimes(header)})}
	for range 99 {
		acks = append(acks, newAck(0, 0, int64(7*ms), 10, oracle.Shares{}))
	}
	var out strings.Builder
	printAcks(&out, []*Period{{Name: "calm", Ingest: Ingest{Paths: newAckPaths(acks)}}})
	const want = "calm: p50 10 0.0 0.0 7.0 0.0 0.0 0.0 7.0 slowest 1% 300 1.0 2.0 3.0 4.0 80.0 5.0 95.0"
	if !strings.HasSuffix(strings.Join(strings.Fields(out.String()), " "), want) {
		t.Error(&out)
	}
}
