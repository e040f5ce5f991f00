// Load feeds a Shardlight cluster, runs searches against it open loop, and
// checks every answer. It uses the public HTTP interface alone.
// docs/benchmarks.md is its manual.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	// The live heap is small and request bodies are many, so by default it would collect all the time.
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "load:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "load",
		Short:             "Feed a cluster, search it open loop, and check every answer",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(newRunCommand(), newBackfillCommand(), newFeedCommand(), newSearchCommand(), newWatchCommand(), newCheckCommand(), newReportCommand())
	return root
}
