package main

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

var (
	stageBar       = regexp.MustCompile(`(?:^|\s)\|\s+`)
	lastWord       = regexp.MustCompile(`\w*$`)
	beforeFunction = regexp.MustCompile(`^stats\s+(?:.*,\s*)?$`)
	afterBy        = regexp.MustCompile(`\sby\s`)
)

// completeStages gives a shell the stages, or the functions of stats, that the query so far can go on with.
func completeStages(_ *cobra.Command, args []string, typed string) (choices []cobra.Completion, _ cobra.ShellCompDirective) {
	word := lastWord.FindString(typed)
	start := strings.TrimSuffix(typed, word)
	parts := stageBar.Split(strings.Join(append(slices.Clip(args), start), " "), -1)[1:]
	if len(parts) == 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	stage, earlier := parts[len(parts)-1], parts[:len(parts)-1]
	onRows := slices.ContainsFunc(earlier, func(s string) bool { return strings.HasPrefix(s, "stats ") })
	var list []syntax.Help
	if stage == "" {
		list = syntax.Stages
	} else if beforeFunction.MatchString(stage) && !afterBy.MatchString(stage) {
		list = syntax.Functions
	}
	for _, h := range list {
		if strings.HasPrefix(h.Name, word) && (onRows && h.OnRows || !onRows && h.OnLines) {
			choices = append(choices, cobra.CompletionWithDesc(start+h.Name, h.Note))
		}
	}
	return choices, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
}
