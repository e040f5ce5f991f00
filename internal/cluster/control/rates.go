package control

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/shardlight/shardlight/api"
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
	err := c.changeSettings(d, false, change)
	return describeRates(d.read().Settings), err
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
