package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	xterm "golang.org/x/term"

	"github.com/shardlight/shardlight/internal/display/term"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship"
)

func init() { commands = append(commands, newShipCommand) }

type shipFlags struct {
	clientFlags
	config    ship.Config
	fields    []string
	spelling  ship.Spelling
	outboxMiB int64

	kubernetes bool
	machine    string
}

func newShipCommand() *cobra.Command {
	var f shipFlags
	cmd := &cobra.Command{
		Use:   "ship [FILE...]",
		Short: "Send log files or standard input, each line exactly once",
		Long: "Ship reads JSON, logfmt, container logs and plain text, compressed or not. It remembers\n" +
			"how far it has come, so running it again sends only what is new.",
		Example: "  shardlight ship access.log\n" +
			"  shardlight ship --follow --field service=payments '/var/log/payments/*.log'\n" +
			"  journalctl --all --output json | shardlight ship",
		RunE: f.run,
	}
	f.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.config.Dataset, "dataset", "", "send the lines to the dataset of this `NAME` (default: default, or the only one that the token may write)")
	flags.StringVar(&f.config.Redirect, "redirect", "", "send the lines that wait for the dataset `NAME` to this command's instead")
	flags.BoolVarP(&f.config.Follow, "follow", "f", false, "keep sending as files grow, rotate and appear")
	flags.StringVar(&f.config.StateDir, "state", "", "keep progress in `DIR` (default: under ~/.local/state/shardlight)")
	flags.StringArrayVar(&f.fields, "field", nil, "add `NAME=VALUE` to each line; NAME= leaves out host or log_file")
	flags.StringVar(&f.spelling.Zone, "time-zone", "", "the `ZONE` of times that name none, such as Europe/Paris (default: this machine's)")
	flags.StringVar(&f.config.TimeField, "time-field", "", "take each record's time from the field `NAME`")
	flags.StringVar(&f.spelling.TimeFormat, "time-format", "", "how times are spelled, as a strftime `FORMAT` such as '%d/%m/%y %H:%M:%S'")
	flags.StringArrayVar(&f.config.Records, "records", nil, "split each object whose only member is the list `NAME` into a line for each record, as Records always is")
	flags.StringVar(&f.spelling.Encoding, "encoding", "", "the `NAME` of the text's encoding, such as windows-1252, utf-16le or gbk (default: UTF-8)")
	flags.BoolVar(&f.config.Join, "join", true, "keep each event, such as a stack trace, as one line")
	flags.Int64Var(&f.outboxMiB, "outbox-mib", ship.DefaultOutboxBytes>>20, "in an outage, read ahead until this many `MiB` wait on disk")
	flags.BoolVar(&f.kubernetes, "kubernetes", false, "add each pod's labels, workload and node; with no FILE, send the logs of all pods on this machine")
	flags.StringVar(&f.machine, "kubernetes-node", "", "with --kubernetes, this machine's `NAME` in Kubernetes")
	flags.StringSliceVar((*[]string)(&f.config.Skipped), "skip-container", nil, "leave out the logs of every pod's container of this `NAME`")
	return cmd
}

func (f *shipFlags) run(cmd *cobra.Command, args []string) (err error) {
	// One goroutine does the work. Each further thread costs every host memory and wake-ups.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2))
	releaseUnusedCode()
	if f.kubernetes && len(args) == 0 {
		args = []string{ship.PodLogs}
	}
	config := f.config
	config.Inputs, config.Stdin = args, cmd.InOrStdin()
	if len(args) == 0 {
		config.Inputs = []string{"-"}
	}
	config.OutboxBytes = f.outboxMiB << 20
	if config.OutboxBytes <= 0 {
		return fmt.Errorf("--outbox-mib must be at least 1")
	}
	if err := config.Spell(f.spelling); err != nil {
		return err
	}
	config.Fields, err = shipFields(f.fields)
	if err != nil {
		return err
	}
	config.HostNamed = len(config.Fields) == len(f.fields) // or else shipFields has added the host
	config.Shared = config.StateDir == ""
	if config.Shared {
		config.StateDir, err = defaultShipState()
		if err != nil {
			return err
		}
	}
	config.TokenFile = f.tokenFile
	config.Token, err = f.token()
	if err != nil {
		return err
	}
	config.Client, err = f.clientWith(config.Token)
	if err != nil {
		return err
	}
	defer config.Client.Close()
	if info, err := os.Stat(f.tokenFile); err == nil && info.Mode().IsRegular() {
		config.Reconnect = f.client
	}

	screen := &shipScreen{out: cmd.ErrOrStderr(), terminal: xterm.IsTerminal(int(os.Stderr.Fd())), shown: time.Now()}
	config.Notice = screen.say
	if !config.Follow || screen.terminal {
		config.Progress = screen.progress
	}
	if len(args) == 0 && xterm.IsTerminal(int(os.Stdin.Fd())) {
		screen.say("reading lines from the keyboard; Ctrl-D ends them")
	}
	if f.kubernetes {
		stop, err := addPods(&config, f.machine)
		if err != nil {
			return err
		}
		defer stop()
	}
	result, err := ship.Run(cmd.Context(), config)
	switch {
	case result.Unsent > 0:
		screen.say(fmt.Sprintf("saved %d lines; more wait in %s for the next run", result.Saved, result.StateDir))
	case result.Saved == 0 && result.Read > 0 && err == nil:
		screen.say(fmt.Sprintf("saved 0 lines: nothing is new since the run recorded in %s", result.StateDir))
	case result.Saved == 1:
		screen.say("saved 1 line")
	case result.Saved > 0 || err == nil:
		screen.say(fmt.Sprintf("saved %d lines", result.Saved))
	}
	return err
}

// shipFields reads the --field flags, and adds the host unless they name it.
func shipFields(flags []string) (fields []line.Field, err error) {
	for _, flag := range flags {
		name, value, ok := strings.Cut(flag, "=")
		if !ok || name == "" || name == "time" || name == "message" {
			return nil, fmt.Errorf("--field %q: give NAME=VALUE, with a name other than time or message", flag)
		}
		fields = append(fields, line.Field{Name: name, Value: value})
	}
	if !slices.ContainsFunc(fields, func(f line.Field) bool { return f.Name == "host" }) {
		var host string
		host, err = os.Hostname()
		fields = append(fields, line.Field{Name: "host", Value: host})
	}
	return fields, err
}

func defaultShipState() (string, error) {
	dir := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(dir) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("%w: say where to keep progress with --state", err)
		}
		dir = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(dir, "shardlight", "ship"), nil
}

// shipScreen writes notices, and progress: one line that is redrawn on a
// terminal, and elsewhere a new line now and then.
type shipScreen struct {
	out      io.Writer
	terminal bool

	mu    sync.Mutex
	shown time.Time
	drawn bool
	last  ship.Progress
}

func (s *shipScreen) say(text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.drawn {
		fmt.Fprint(s.out, "\r\x1b[K")
	}
	fmt.Fprintln(s.out, term.SafeLines(text))
	s.drawn = false
}

func (s *shipScreen) progress(p ship.Progress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	every, format := 5*time.Second, "%s\n"
	if s.terminal {
		every, format = 250*time.Millisecond, "\r\x1b[K%s"
	}
	if time.Since(s.shown) < every || p == s.last {
		return
	}
	text := fmt.Sprintf("saved %d lines so far", p.Saved)
	if p.Total > 0 {
		text += fmt.Sprintf("; read %d%% of %.1f MB", 100*p.Read/p.Total, float64(p.Total)/1e6)
	}
	fmt.Fprintf(s.out, format, text)
	s.shown, s.drawn, s.last = time.Now(), s.terminal, p
}
