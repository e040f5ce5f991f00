package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/nearest"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// setRate caps the tokens of one name. With no name, it only lists the rates.
func setRate(c *controller, d *draft, request api.AdminRequest) (string, error) {
	if len(request.Names) == 0 && request.Rate == "" {
		return describeRates(d.read().Settings), nil
	}
	if len(request.Names) != 1 || settings.CheckTokenName(request.Names[0]) != nil { // never echoed: it may be the token itself
		return "", badRequest{errors.New("give one token's name, as `shardlight token list` shows it")}
	}
	change := settings.Rates.Remove(request.Names[0])
	if request.Rate != "off" {
		rate, err := settings.ParseRate(request.Rate)
		if err != nil {
			return "", badRequest{fmt.Errorf("%w; off removes one", err)}
		}
		change = settings.Rates.Put(request.Names[0], rate)
	}
	known, fault := c.senderNames(request), "No gateway has had lines from a token named %s since it started"
	if request.Rate == "off" {
		known, fault = settings.Rates.Names(d.read().Settings), "No token named %s had a rate"
	}
	err := c.changeSettings(d, false, change)
	return describeRates(d.read().Settings) + warnOfUnknown(request.Names[0], known, fault), err
}

// senderNames returns the names of the senders that the gateways have seen. Nothing in a cluster lists its tokens.
func (c *controller) senderNames(request api.AdminRequest) (names []string) {
	for _, token := range request.Tokens {
		names = append(names, token.Name)
	}
	for _, s := range c.roster.gateways {
		names = append(names, s.beat.Senders...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// warnOfUnknown returns a line of warning, or "" if the name is known. fault has a %s for the name.
func warnOfUnknown(name string, known []string, fault string) string {
	if slices.Contains(known, name) {
		return ""
	}
	warning := "\nWarning: " + fmt.Sprintf(fault, name) + ", so the name may be mistyped."
	if meant := nearest.Name(name, known); meant != "" {
		warning += " The nearest name is " + meant + "."
	}
	return warning
}

func describeRates(s settings.Set) string {
	var rates []string
	for _, name := range settings.Rates.Names(s) {
		rate, _ := settings.Rates.Get(s, name)
		rates = append(rates, fmt.Sprintf("%s %s/s", name, humanize.SI(float64(rate), "B")))
	}
	if len(rates) == 0 {
		return "No token has a rate."
	}
	return "Each gateway takes at most: " + strings.Join(rates, ", ") + "."
}
