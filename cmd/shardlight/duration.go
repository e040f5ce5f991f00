package main

import (
	"math"
	"net/url"
	"time"

	"github.com/spf13/pflag"

	"github.com/shardlight/shardlight/internal/search"
)

// durationVar defines a flag that takes any duration that the HTTP API takes,
// days and weeks included. Its default is what d holds.
func durationVar(flags *pflag.FlagSet, d *time.Duration, name, usage string) {
	flags.Var(durationFlag{name, d}, name, usage)
}

type durationFlag struct {
	name  string
	value *time.Duration
}

func (f durationFlag) Set(text string) error {
	d, err := time.ParseDuration(text) // unlike a parameter, a flag may be zero or less
	if err != nil && text != "" {
		call := search.Call{Form: url.Values{f.name: {text}}}
		d, err = call.Duration(f.name, 0, math.MaxInt64)
	}
	*f.value = d
	return err
}

func (f durationFlag) String() string {
	if *f.value == 0 {
		return "" // so that the help shows no default
	}
	return f.value.String()
}

func (durationFlag) Type() string { return "duration" }
