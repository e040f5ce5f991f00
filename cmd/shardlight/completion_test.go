package main

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestShellCompletion(t *testing.T) {
	t.Parallel()
	for args, want := range map[string]string{
		"completion bash":                          "complete -o default -F __start_shardlight shardlight",
		"completion zsh":                           "#compdef shardlight",
		"completion fish":                          "complete -c shardlight",
		"__complete sea":                           "search\t",
		"__complete search a | so":                 "sort\t",
		"__complete search a | stats count() | t":  "top\t",
		"__complete search a | stats count(), dis": "distinct\t",
		"__complete admin acc":                     "accept-loss\t",
		"__complete node --repair":                 "--repair-mib\t",
	} {
		if got := clustertest.Run(t, nil, strings.Fields(args)...); got.Code != 0 || !strings.Contains(got.Stdout, want) {
			t.Errorf("%s: got %+v, want %q", args, got, want)
		}
	}
}
