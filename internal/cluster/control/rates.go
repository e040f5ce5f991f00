package control

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	// maxRates bounds a list that every delta carries whole.
	maxRates = 1000
	// leastRate catches a number without its unit, which would all but stop a sender.
	leastRate = 1000
)

// setRate caps the tokens of one name. With no name, it only lists the rates.
func setRate(c *controller, d *draft, request api.AdminRequest) (string, error) {
	if len(request.Names) == 0 && request.Rate == "" {
		return describeRates(d.read()), nil
	}
	if len(request.Names) != 1 || !creds.IsGrantName(request.Names[0]) { // never echoed: it may be the token itself
		return "", badRequest{errors.New("give one token's name, as `shardlight token list` shows it")}
	}
	bytesPerSecond, err := parseRate(request.Rate)
	if err != nil {
		return "", badRequest{err}
	}
	rate := shardmap.Rate{Name: request.Names[0], BytesPerSecond: bytesPerSecond}
	if m := d.read(); len(m.Rates) >= maxRates && m.RateOf(rate.Name) == 0 && bytesPerSecond != 0 {
		return "", fmt.Errorf("at most %d tokens can have a rate", maxRates)
	}
	median, _ := c.roster.medianClock()
	d.edit().SetRate(rate, max(time.Now().UnixNano(), median))
	return describeRates(d.read()), nil
}

func parseRate(text string) (bytesPerSecond uint64, err error) {
	if text == "off" {
		return 0, nil
	}
	// ParseBytes takes a comma for a separator of thousands, and "Mb" for megabytes.
	size := strings.TrimSuffix(text, "/s")
	bytesPerSecond, err = humanize.ParseBytes(size)
	if err != nil || bytesPerSecond < leastRate || strings.Contains(size, ",") || strings.HasSuffix(size, "b") {
		return 0, fmt.Errorf("a rate is off, or bytes a second from 1kB/s up, such as 2.5MB/s; %q is neither", text)
	}
	return bytesPerSecond, nil
}

func describeRates(m *shardmap.Map) string {
	if len(m.Rates) == 0 {
		return "No token has a rate."
	}
	var rates []string
	for _, r := range m.Rates {
		rates = append(rates, fmt.Sprintf("%s %s/s", r.Name, humanize.SI(float64(r.BytesPerSecond), "B")))
	}
	return "Each gateway takes at most: " + strings.Join(rates, ", ") + "."
}
