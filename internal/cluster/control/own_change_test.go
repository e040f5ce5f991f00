package control_test

import (
	"errors"
	"regexp"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/short"
)

func TestAChangeThatEndsItsCallersAccessIsReportedAsDone(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := clustertest.StartSecured(t)
	token := regexp.MustCompile(`sl\d\.\S+`).FindString(s.MustRun("token", "create", s.Dir, "old", "--scope", "admin"))
	s.MustRun("token", "revoke", s.Dir, "old", "--token-file", s.File(token))
	clustertest.Eventually(t, "the audit's entry", func() error {
		if log := s.Gateways[0].Output(); !regexp.MustCompile(`"action":"admin/tokens/revoke".*"verdict":"done"`).MatchString(log) {
			return errors.New(log)
		}
		return nil
	})
}
