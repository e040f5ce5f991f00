//go:build external

package alerts

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestStatusWarnsOfATokenInUseUntilItIsRevoked(t *testing.T) {
	c := clustertest.StartSecured(t)
	c.MustRun("token", "create", c.Dir, "idle", "--scope=search", "--expires=1d")
	for name, life := range map[string]string{"ending": "6d", "lasting": "8d"} {
		token := c.MustRun("token", "create", c.Dir, name, "--scope=search", "--expires="+life)
		clustertest.Run(t, append(c.Env(), "SHARDLIGHT_TOKEN_FILE="+c.File(token)), "search", "a").MustSucceed(t, nil)
	}
	var warning []string
	clustertest.Eventually(t, "the warning", func() error {
		status := c.Run("status").Stdout
		if warning = regexp.MustCompile(`Token ending \[ID (\w+),`).FindStringSubmatch(status); warning == nil {
			return errors.New(status)
		}
		return nil
	})
	c.MustRun("token", "revoke", warning[1])
	clustertest.Eventually(t, "its end", func() error {
		if status := c.MustRun("status"); strings.Contains(status, "in use") {
			return errors.New(status)
		}
		return nil
	})
}
