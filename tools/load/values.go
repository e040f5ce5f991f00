package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/report"
)

// scan reads values separated by colons into durations, numbers and strings.
func scan(text string, into ...any) error {
	parts := strings.Split(text, ":")
	if len(parts) != len(into) {
		return fmt.Errorf("want %d values separated by colons", len(into))
	}
	for i, part := range parts {
		var err error
		switch to := into[i].(type) {
		case *time.Duration:
			*to, err = time.ParseDuration(part)
		case *float64:
			*to, err = strconv.ParseFloat(part, 64)
		case *string:
			*to = part
		}
		if err != nil {
			return err
		}
		if strings.HasPrefix(part, "-") {
			return fmt.Errorf("%s is negative", part)
		}
	}
	return nil
}

func surgeFlag(flags *pflag.FlagSet, surge *drive.Surge, name, usage string) {
	flags.Func(name, "`AT:FOR:FACTOR`, such as 60s:30s:3: "+usage, func(text string) error {
		if err := scan(text, &surge.At, &surge.For, &surge.Factor); err != nil || surge.Factor > 0 {
			return err
		}
		return errors.New("the factor must be above 0")
	})
}

func unixFlag(flags *pflag.FlagSet, t *time.Time, name, usage string) {
	flags.Func(name, usage+", in Unix `seconds`", func(text string) error {
		seconds, err := strconv.ParseInt(text, 10, 64)
		*t = time.Unix(seconds, 0)
		return err
	})
}

func partFlag(flags *pflag.FlagSet, part *drive.Part) {
	flags.Func("part", "do share `I/N` of the work, with I from 0", func(text string) error {
		if _, err := fmt.Sscanf(text, "%d/%d", &part.Index, &part.Count); err != nil || part.Index < 0 || part.Index >= part.Count {
			return errors.New("want I/N, with I from 0 to N-1")
		}
		return nil
	})
}

func phaseFlag(flags *pflag.FlagSet, phases *[]report.Phase) {
	flags.Func("phase", "`NAME:AT:FOR`: also report this stretch of the run (repeatable)", func(text string) error {
		var p report.Phase
		err := scan(text, &p.Name, &p.At, &p.For)
		*phases = append(*phases, p)
		return err
	})
}
