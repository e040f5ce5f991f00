package api

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ServerTimingHeader is in the acknowledgement of a request to /api/v1/ingest. Its value is an IngestTimes.
const ServerTimingHeader = "Server-Timing"

// IngestTimes divides the time for which a gateway held a request.
type IngestTimes struct {
	// Gateway is the time to receive, parse and encode the lines, and any wait for memory, a processor or a quota.
	// Nodes is the wait for two durable copies, and Marks the wait for the gateway's own disk.
	Gateway, Nodes, Marks time.Duration
}

// String returns the header's value, in milliseconds.
func (t IngestTimes) String() string {
	return fmt.Sprintf("gateway;dur=%.1f, nodes;dur=%.1f, marks;dur=%.1f", 1000*t.Gateway.Seconds(), 1000*t.Nodes.Seconds(), 1000*t.Marks.Seconds())
}

// ParseIngestTimes reads the header's value. It passes over anything else that a proxy has added there.
func ParseIngestTimes(header string) (t IngestTimes) {
	parts := map[string]*time.Duration{"gateway": &t.Gateway, "nodes": &t.Nodes, "marks": &t.Marks}
	for metric := range strings.SplitSeq(header, ",") {
		name, text, _ := strings.Cut(strings.TrimSpace(metric), ";dur=")
		if ms, err := strconv.ParseFloat(text, 64); err == nil && parts[name] != nil {
			*parts[name] = time.Duration(ms * float64(time.Millisecond))
		}
	}
	return t
}
