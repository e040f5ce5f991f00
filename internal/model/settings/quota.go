package settings

import (
	"fmt"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// Quota is so many bytes of senders' requests, decompressed, in each period. The zero value is none.
type Quota struct {
	Bytes  uint64        `json:"bytes"`
	Period time.Duration `json:"period"`
}

var quotaPeriods = map[string]time.Duration{"s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour}

// LeastBurst is how much of its time a quota starts with.
const LeastBurst = 10 * time.Second

// ParseQuota reads "off", or a quota such as "200GB/d".
func ParseQuota(text string) (Quota, error) {
	if text == "off" {
		return Quota{}, nil
	}
	size, unit, _ := strings.Cut(text, "/")
	bytes, ok := parseBytes(size)
	if !ok || bytes < leastRate || quotaPeriods[unit] == 0 {
		return Quota{}, fmt.Errorf(`quota %q is not "off", or a size from 1kB up for each s, m, h or d, such as 200GB/d or 5MB/s`, text)
	}
	return Quota{bytes, quotaPeriods[unit]}, nil
}

// String is the inverse of ParseQuota.
func (q Quota) String() string {
	for unit, period := range quotaPeriods {
		if period == q.Period {
			return formatBytes(q.Bytes) + "/" + unit
		}
	}
	return "off"
}

// IsZero reports whether there is no quota.
func (q Quota) IsZero() bool { return q.Period == 0 }

// BytesPerSecond is the average that the quota allows, or 0 if there is none.
func (q Quota) BytesPerSecond() float64 {
	if q.IsZero() {
		return 0
	}
	return float64(q.Bytes) / q.Period.Seconds()
}

// BurstBytes is the most that a dataset can save up, and then send at once. A quarter
// of a day's quota lets a quiet night pay for a busy afternoon.
func (q Quota) BurstBytes() float64 {
	return q.BytesPerSecond() * max(q.Period/4, LeastBurst).Seconds()
}

// MarshalYAML implements yaml.Marshaler.
func (q Quota) MarshalYAML() (any, error) { return plain(q.String()), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (q *Quota) UnmarshalYAML(node *yaml.Node) error { return parseScalar(node, q, ParseQuota) }
