package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/term"
)

func init() { commands = append(commands, newSavedCommand) }

func newSavedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "saved",
		Short: "Save searches for everybody with a role, and open them",
		Example: `  shardlight saved add 'Errors by service' --from 1h 'level:error | stats count() by service'
  shardlight saved list
  shardlight saved open 'Errors by service' --from 6h`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newSavedListCommand(), newSavedAddCommand(), newSavedOpenCommand(), newSavedRenameCommand(), newSavedDeleteCommand())
	return cmd
}

// savedCall is one run of a subcommand of saved.
type savedCall struct {
	*client.Client
	cmd *cobra.Command
	// role is empty unless one was named.
	role string
}

func registerRole(cmd *cobra.Command) *string {
	return cmd.Flags().String("role", "", "the `ROLE` that shares the search, if you have several")
}

// withSavedCall gives a command the flags of a client, and its work.
func withSavedCall(cmd *cobra.Command, run func(c savedCall, args []string) error) *cobra.Command {
	var flags clientFlags
	flags.register(cmd)
	role := registerRole(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := flags.client()
		if err != nil {
			return err
		}
		defer c.Close()
		return explain(run(savedCall{c, cmd, *role}, args), "")
	}
	return cmd
}

func (c savedCall) list() ([]api.SavedSearch, error) {
	list, err := c.SavedSearches(c.cmd.Context())
	if list.Warning != "" {
		term.NewNotices(term.NewScreen(c.cmd.ErrOrStderr())).Warn("%s", term.Safe(list.Warning))
	}
	return slices.DeleteFunc(list.Searches, func(s api.SavedSearch) bool { return c.role != "" && s.Role != c.role }), err
}

func (c savedCall) find(name string) (api.SavedSearch, error) {
	found, err := c.list()
	found = slices.DeleteFunc(found, func(s api.SavedSearch) bool { return s.Name != name })
	switch {
	case err != nil:
		return api.SavedSearch{}, err
	case len(found) == 0:
		return api.SavedSearch{}, fmt.Errorf("you have no saved search named %q; `shardlight saved list` shows them", name)
	case len(found) > 1:
		return api.SavedSearch{}, fmt.Errorf("both %s and %s have a search named %q: choose one with --role", found[0].Role, found[1].Role, name)
	}
	return found[0], nil
}

func (c savedCall) save(search api.SavedSearch) error {
	saved, err := c.SaveSearch(c.cmd.Context(), search)
	if err != nil {
		return err
	}
	return c.print(saved)
}

func (c savedCall) print(searches ...api.SavedSearch) error {
	table := tabwriter.NewWriter(c.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tVERSION\tSAVED BY\tOPTIONS\tQUERY")
	for _, s := range searches {
		var options []string
		for _, flag := range flagsOf(s) {
			options = append(options, "--"+flag.name, flag.value)
		}
		cells := []string{s.Name, s.Role, s.Version, s.SavedBy, strings.Join(options, " "), s.Query}
		for i, cell := range cells {
			cells[i] = cmp.Or(term.Safe(cell), "-")
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

type flagValue struct{ name, value string }

// flagsOf returns the flags of search that a saved search sets.
func flagsOf(s api.SavedSearch) []flagValue {
	if s.Show != "" { // The comparison is of the patterns, which only the page shows.
		s.Compare = ""
	}
	all := []flagValue{{"from", s.From}, {"to", s.To}, {"dataset", strings.Join(s.Datasets, ",")}, {"cluster", s.Cluster}, {"step", s.Step}, {"compare", s.Compare}, {"zone", s.Zone}}
	return slices.DeleteFunc(all, func(f flagValue) bool { return f.value == "" })
}

func newSavedListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the saved searches of your roles", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print them as a JSON array")
	return withSavedCall(cmd, func(c savedCall, _ []string) error {
		searches, err := c.list()
		switch {
		case err != nil:
			return err
		case *asJSON:
			return json.NewEncoder(cmd.OutOrStdout()).Encode(searches)
		}
		return c.print(searches...)
	})
}

func newSavedAddCommand() *cobra.Command {
	var search api.SavedSearch
	cmd := &cobra.Command{Use: "add NAME QUERY", Short: "Save a search, or replace one", Args: cobra.MinimumNArgs(2), ValidArgsFunction: completeStages}
	registerRange(cmd, &search.From, &search.To)
	flags := cmd.Flags()
	flags.StringSliceVar(&search.Datasets, "dataset", nil, "cover only the datasets with these `NAMES` (default: all that the reader may read)")
	flags.Var((*commaList)(&search.Cluster), "cluster", clusterUsage)
	flags.StringVar(&search.Step, "step", "", "a `DURATION`, as in search")
	flags.StringVar(&search.Compare, "compare", "", "a `DURATION`, as in search")
	flags.StringVar(&search.Zone, "zone", "", "a `PLACE`, as in search")
	flags.StringVar(&search.Version, "replace", "", "replace the search that has this `VERSION`, unless somebody has changed it since")
	return withSavedCall(cmd, func(c savedCall, args []string) error {
		if err := respellRange(cmd, time.Now()); err != nil {
			return err
		}
		search.Role, search.Name, search.Query = c.role, args[0], strings.Join(args[1:], " ")
		err := c.save(search)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.StatusCode == http.StatusConflict {
			return fmt.Errorf("%w\nTo replace a search, give its version with --replace", err)
		}
		return err
	})
}

func newSavedOpenCommand() *cobra.Command {
	var shared askFlags
	cmd := searchCommandWith(&shared)
	cmd.Use, cmd.Short, cmd.Example = "open NAME", "Run a saved search", ""
	cmd.Long = "Run a saved search. It takes the flags of search, which go before what was saved."
	cmd.Args, cmd.ValidArgsFunction = cobra.ExactArgs(1), cobra.NoFileCompletions
	role, search := registerRole(cmd), cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := shared.client()
		if err != nil {
			return err
		}
		defer c.Close()
		saved, err := savedCall{c, cmd, *role}.find(args[0])
		if cmd.Flags().Changed("from") { // The saved end may lie before it.
			saved.To = ""
		}
		for _, flag := range flagsOf(saved) {
			if !cmd.Flags().Changed(flag.name) {
				err = errors.Join(err, cmd.Flags().Set(flag.name, flag.value))
			}
		}
		if err != nil {
			return explain(err, "")
		}
		return search(cmd, []string{saved.Query})
	}
	return cmd
}

func newSavedRenameCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rename NAME NEW-NAME", Short: "Rename a saved search", Args: cobra.ExactArgs(2)}
	return withSavedCall(cmd, func(c savedCall, args []string) error {
		search, err := c.find(args[0])
		if err != nil {
			return err
		}
		search.Name = args[1]
		return c.save(search)
	})
}

func newSavedDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete a saved search, and print what it was", Args: cobra.ExactArgs(1)}
	return withSavedCall(cmd, func(c savedCall, args []string) error {
		search, err := c.find(args[0])
		if err == nil {
			err = c.DeleteSearch(cmd.Context(), search)
		}
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "Deleted:")
		return c.print(search)
	})
}
