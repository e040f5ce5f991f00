package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/display/term"
)

func newDeletesCommand() *cobra.Command {
	var flags clientFlags
	output := term.Text
	cmd := &cobra.Command{
		Use: "deletes", Short: "List the deletes: when, by whom, how many lines, and whether they are erased", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := flags.client()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), adminTimeout)
			defer cancel()
			deletes, err := c.Deletes(ctx)
			if err != nil {
				return err
			}
			return printDeletes(cmd.OutOrStdout(), deletes, output)
		},
	}
	flags.register(cmd)
	cmd.Flags().VarP(&output, "output", "o", "write text, json (the API's reply) or csv")
	return cmd
}

func printDeletes(w io.Writer, deletes []api.PastDelete, output term.Format) error {
	if output == term.JSON {
		return json.NewEncoder(w).Encode(api.PastDeletes{Deletes: deletes})
	}
	rows := [][]string{{"WHEN", "WHO", "LINES", "GIVEN", "STATE", "ID"}}
	for _, d := range deletes {
		given := d.Kind
		if d.Values == 1 {
			given = "1 value"
		} else if d.Values > 1 {
			given = fmt.Sprintf("%d %s", d.Values, d.Kind)
		}
		if d.Part {
			given += ", in part"
		}
		state := "hidden"
		switch {
		case d.Lost:
			state = "record lost"
		case d.Erased:
			state = "erased"
		}
		rows = append(rows, []string{d.At.Format(time.RFC3339), cmp.Or(term.Safe(d.Who), "-"), strconv.FormatInt(d.Lines, 10), given, state, cmp.Or(d.ID, "-")})
	}
	if output == term.CSV {
		return csv.NewWriter(w).WriteAll(rows)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	return table.Flush()
}
