package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/highlight"
	"github.com/shardlight/shardlight/internal/display/term"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// The exit codes of answers that are not complete. An error is 1.
const (
	exitPartial = 3
	exitBusy    = 4
)

var queryHelp = `
Queries:
  timeout  88-4123  "connection reset"   text between word boundaries, in any case
  level:error  host:=web-17              text in one field; its whole value, exactly
  order=88-4123  level!=info             a field's whole value in any case, or that text
  time*  *out*  host:web-*-prod          wildcards
  /5\d\d ms/  trace_id:*                 an RE2 expression; a field that is present
  status>=500  took>1s  ip:10.0.0.0/8    numbers, durations and addresses
  a b   a OR b   NOT a   ( )             as usual; -level:debug excludes, and so does -- -word
` + stagesHelp() + `
Exit codes: 0 complete, 3 partial, 4 busy, 1 error.`

func stagesHelp() string {
	var b strings.Builder
	list := func(heading string, entries []syntax.Help) {
		b.WriteString("\n" + heading + "\n")
		for _, h := range entries {
			fmt.Fprintf(&b, "  %-38s %s\n", h.Form, h.Note)
		}
	}
	list(`Stages, each after " | ". Only search takes stats, sort and limit:`, slices.Concat(syntax.Stages, syntax.Clauses))
	list("Functions of stats:", syntax.Functions)
	return b.String()
}

// askFlags are the flags that search, count and tail share.
type askFlags struct {
	clientFlags
	output term.Format
	fields []string
	colour string
	utc    bool
}

const clusterUsage = "read the clusters with these `NAMES`, or '*' for all that you may (default: this one)"

func (f *askFlags) register(cmd *cobra.Command) {
	f.registerLocal(cmd)
	cmd.Flags().Var((*commaList)(&f.cluster), "cluster", clusterUsage)
}

// registerLocal is register for a command that never leaves its cluster.
func (f *askFlags) registerLocal(cmd *cobra.Command) {
	f.clientFlags.register(cmd)
	cmd.ValidArgsFunction = completeStages
	cmd.Flags().Var((*commaList)(&f.dataset), "dataset", "cover only the datasets with these `NAMES` (default: all that you may read)")
	f.output = term.Text
	cmd.Flags().VarP(&f.output, "output", "o", "write text, json (the API's own lines) or csv")
	cmd.Flags().StringVar(&f.colour, "color", "auto", "`WHEN` to colour: auto (on a terminal), always or never")
	cmd.Flags().BoolVar(&f.utc, "utc", false, "read and show times in UTC, not local time")
}

// commaList is a flag whose values add up, with commas between.
type commaList string

func (l *commaList) String() string { return string(*l) }
func (l *commaList) Type() string   { return "strings" }

func (l *commaList) Set(value string) error {
	if strings.Trim(value, ", ") == "" { // An unset variable must not widen a delete to every dataset.
		return errors.New("give a name")
	}
	*l = commaList(strings.TrimPrefix(string(*l)+","+value, ","))
	return nil
}

func (f *askFlags) registerFields(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.fields, "fields", nil, "show only these `NAMES`, in text or csv: time,host,message")
}

// excludingTerm is a term such as -level:debug, which would pass for flags.
var excludingTerm = regexp.MustCompile(`^-[^-=:][^=:]*:`)

// shieldTerms puts a space before each such term of a query, to keep it from the flag parser.
func shieldTerms(root *cobra.Command, args []string) []string {
	if cmd, _, err := root.Find(args); err != nil || !strings.HasSuffix(cmd.Use, " QUERY") {
		return args
	}
	shielded := slices.Clone(args)
	for i, arg := range args {
		if excludingTerm.MatchString(arg) {
			shielded[i] = " " + arg
		}
	}
	return shielded
}

// asker is what a command needs to put one query and show its answer.
type asker struct {
	query     string
	client    *client.Client
	screen    term.Screen
	printer   *term.Printer
	notices   *term.Notices
	mistake   error // why the query cannot be parsed
	hasStages bool
	hasStats  bool       // The query ends with a stats stage.
	limited   bool       // The query sorts or limits its lines.
	hasLimit  bool       // It says how many of them it wants.
	hints     []api.Hint // of the query's text, for a command that gets no summary
	clock     term.ClockCheck
}

// run adapts ask to cobra. The command's arguments, joined, are the query.
func (f *askFlags) run(ask func(context.Context, *asker) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		a, err := f.newAsker(cmd, strings.TrimSpace(strings.Join(args, " ")))
		if err != nil {
			return err
		}
		defer a.client.Close()
		signal.Ignore(syscall.SIGPIPE) // a closed pipe is then an error from a write
		return unlessStuck(cmd.Context(), func() error {
			err := ask(cmd.Context(), a)
			a.notices.ClearProgress()
			return explain(err, a.query)
		})
	}
}

// unlessStuck returns what work does, but gives it up soon after ctx has ended, since nothing can interrupt a write to a full pipe.
func unlessStuck(ctx context.Context, work func() error) error {
	const patience = 3 * time.Second
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(patience):
		return exitError{code: 1} // with no message, as standard error may be the same pipe
	}
}

func (f *askFlags) newAsker(cmd *cobra.Command, source string) (*asker, error) {
	a := &asker{query: source, screen: term.NewScreen(cmd.OutOrStdout()), notices: term.NewNotices(term.NewScreen(cmd.ErrOrStderr()))}
	switch f.colour {
	case "auto":
	case "always", "never":
		a.screen.Colour = f.colour == "always"
	default:
		return nil, fmt.Errorf("--color is auto, always or never, not %q", f.colour)
	}
	if f.output == term.JSON && len(f.fields) > 0 {
		return nil, errors.New("--fields works with text and csv; json is always the API's whole lines")
	}
	options := term.Options{Format: f.output, Fields: f.fields, Spanning: f.cluster != "", Zone: time.Local}
	if f.utc {
		options.Zone = time.UTC
	}
	if err := respellRange(cmd, time.Now().In(options.Zone)); err != nil {
		return nil, err
	}
	a.clock = clockCheckOf(cmd)
	// The gateway judges the query. Here it is parsed only to know how to show the answer.
	if q, err := syntax.Parse(source); err == nil {
		_, levelHints := q.WithStoredLevels()
		options.Highlight, a.hints = highlight.New(q.Plan), append(q.Hints(), levelHints...)
		a.hasStages, a.hasStats = q.HasStages(), q.Aggregate != nil
		a.limited, a.hasLimit = q.RefuseOrder() != nil, q.LimitsLines()
		if len(options.Fields) == 0 && !a.hasStats {
			options.Fields = q.KeptFields()
		}
	} else {
		a.mistake = err
	}
	a.printer = term.NewPrinter(a.screen, options)
	var err error
	a.client, err = f.client()
	return a, err
}

// conclude flushes the output, gives the verdict, and returns its exit code.
func (a *asker) conclude(summary *api.Summary, lines int64) error {
	return a.concludeWith(summary, lines, "line")
}

// concludeWith is conclude for an answer of other things than lines.
func (a *asker) concludeWith(summary *api.Summary, things int64, noun string) error {
	if err := a.printer.Flush(); err != nil {
		return err
	}
	a.notices.VerdictOn(summary, things, noun)
	a.notices.Hints(summary.Hints)
	a.notices.CheckClock(a.clock, summary.From, summary.To)
	switch summary.Status {
	case api.Complete:
		return nil
	case api.Busy:
		return exitError{code: exitBusy}
	}
	return exitError{code: exitPartial}
}

// explain turns a command's error into what its user should see.
func explain(err error, source string) error {
	if _, decided := errors.AsType[exitError](err); decided || err == nil {
		return err
	}
	if output, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(output, syscall.EPIPE) {
		return nil // the reader, such as head, has all it wants
	}
	text := term.SafeLines(err.Error())
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case errors.Is(err, client.ErrBusy), refused && refusal.StatusCode == http.StatusTooManyRequests:
		return exitError{code: exitBusy, err: errors.New(text)}
	case refused && refusal.Position >= 0:
		text += "\n" + term.PointAt(source, refusal.Position)
	case refused && refusal.StatusCode == http.StatusUnauthorized:
		text += "\nGive a token with --token-file or SHARDLIGHT_TOKEN."
	case errors.Is(err, syscall.ECONNREFUSED):
		text += "\nName a gateway with --url, or start a cluster with \"shardlight up\"."
	}
	return errors.New(text)
}
