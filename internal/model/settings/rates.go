package settings

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v4"
)

// Rates cap what each gateway takes from the senders whose tokens have one name.
var Rates = register(Kind[Rate]{
	Name: "rates", Max: 1000,
	Check: func(_ Set, name string, _ Rate) error { return CheckTokenName(name) },
})

// Rate is in bytes a second.
type Rate uint64

// leastRate catches a number without its unit, which would all but stop a sender.
const leastRate = 1000

// ParseRate reads a rate such as "2.5MB/s".
func ParseRate(text string) (Rate, error) {
	rate, ok := parseBytes(strings.TrimSuffix(text, "/s"))
	if !ok || rate < leastRate {
		return 0, fmt.Errorf("a rate is bytes a second from 1kB/s up, such as 2.5MB/s, and %q is not", text)
	}
	return Rate(rate), nil
}

// String is the inverse of ParseRate.
func (r Rate) String() string { return formatBytes(uint64(r)) + "/s" }

func parseBytes(size string) (_ uint64, ok bool) {
	// ParseBigBytes is exact, where ParseBytes takes a byte off 4.1MB. It takes a comma for a separator of thousands, and "Mb" for megabytes.
	bytes, err := humanize.ParseBigBytes(size)
	if err != nil || !bytes.IsUint64() || strings.Contains(size, ",") || strings.HasSuffix(size, "b") {
		return 0, false
	}
	return bytes.Uint64(), true
}

// formatBytes is the inverse of parseBytes.
func formatBytes(bytes uint64) string {
	short := strings.ReplaceAll(humanize.SI(float64(bytes), "B"), " ", "")
	if parsed, _ := parseBytes(short); parsed == bytes {
		return short
	}
	return fmt.Sprintf("%dB", bytes)
}

// MarshalYAML implements yaml.Marshaler.
func (r Rate) MarshalYAML() (any, error) { return plain(r.String()), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Rate) UnmarshalYAML(node *yaml.Node) error { return parseScalar(node, r, ParseRate) }
