package loki_test

import (
	"net/http"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestALineFilterSeesEveryMemberOfAJSONLine(t *testing.T) {
	known.Bug(t, "bug-logql-sees-only-the-message.md", func(t *testing.T) {
		c := start(t)
		c.push(entry{origin, `{"msg":"paid","user":"ann"}`, labels{"app": "web"}})
		c.expect(`query_range?query={app="web"} |= "ann"`, http.StatusOK, "paid")
	})
}
