package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/display/term"
)

func registerRange(cmd *cobra.Command, from, to *string) {
	cmd.Flags().StringVar(from, "from", "", "start at this `TIME`, such as 07:40, '2027-01-06 07:40', or 2h before now (default 30m)")
	cmd.Flags().StringVar(to, "to", "", "stop before this `TIME` (default now)")
}

// respellRange rewrites a command's --from and --to, where it has them, as the API takes them.
func respellRange(cmd *cobra.Command, now time.Time) error {
	var earlier string
	for _, name := range []string{"from", "to"} {
		flag := cmd.Flags().Lookup(name)
		if flag == nil {
			continue
		}
		bound, err := term.ParseBound(flag.Value.String(), earlier, now)
		if err != nil {
			return fmt.Errorf("--%s %w, and is %q", name, err, flag.Value)
		}
		if err := flag.Value.Set(bound); err != nil {
			return err
		}
		earlier = bound
	}
	return nil
}

// clockCheckOf notes a command's respelled range as it is about to be asked. A cursor has its own, from an earlier moment.
func clockCheckOf(cmd *cobra.Command) term.ClockCheck {
	flags := cmd.Flags()
	if flags.Lookup("to") == nil || flags.Changed("cursor") {
		return term.ClockCheck{}
	}
	return term.ClockCheck{From: flags.Lookup("from").Value.String(), To: flags.Lookup("to").Value.String(), Asked: time.Now()}
}
