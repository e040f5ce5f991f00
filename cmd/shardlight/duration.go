package main

import (
	"errors"
	"time"

	"github.com/spf13/pflag"

	"github.com/shardlight/shardlight/api"
)

// durationVar defines a flag that takes any duration that the HTTP API takes,
// days and weeks included. Its default is what d holds.
func durationVar(flags *pflag.FlagSet, d *time.Duration, name, usage string) {
	flags.Var(durationFlag{d}, name, usage)
}

type durationFlag struct{ value *time.Duration }

func (f durationFlag) Set(text string) error {
	d, ok := api.ParseDuration(text)
	if !ok {
		return errors.New("give a duration such as 500ms, 30s, 5m or 2d")
	}
	*f.value = d
	return nil
}

func (f durationFlag) String() string {
	if *f.value == 0 {
		return "" // so that the help shows no default
	}
	return f.value.String()
}

func (durationFlag) Type() string { return "duration" }
