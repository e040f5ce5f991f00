package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// role returns the members that run one command, such as "node".
func (s *secured) role(name string) []*clustertest.Member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *clustertest.Member) bool { return m.Argv[1] != name })
}

func TestMembersThatMissedARevocationRefuseTheToken(t *testing.T) {
	known.Bug(t, "bug-cut-off-member-honours-revoked-token.md", func(t *testing.T) {
		s := startSecured(t)
		token := s.token("search")
		cutOff := slices.Concat(s.role("node"), s.role("gateway"))
		for _, m := range cutOff {
			m.Stop()
		}
		other := clustertest.NewMember(t, "g1", s.role("gateway")[0].Argv[1:]...)
		other.Argv = append(other.Argv, "--name", "g1", "--dir", other.Dir)
		other.Start()
		clustertest.Eventually(t, "the revocation", func() error {
			if r := s.run("token", "revoke", strings.Split(token, ".")[2]); r.Code != 0 {
				return errors.New(r.Stderr)
			}
			return nil
		})
		clustertest.KillAll(append(s.role("control"), other))
		for _, m := range cutOff {
			m.Start()
		}
		s.awaitCount("*", "0")
		if status := s.status(httpPort, "GET /api/v1/search?q=*", token); status == http.StatusOK {
			t.Error("the revoked token searched")
		}
	})
}

// The pause stands for other programs that take the gateway's cores.
func TestAGatewayThatIsNotRunKeepsItsDeadline(t *testing.T) {
	known.Bug(t, "bug-starved-gateway-is-late.md", func(t *testing.T) {
		const timeout, allowance = 100 * time.Millisecond, 100 * time.Millisecond
		gateway := clustertest.Start(t, clustertest.Options{Shards: 1}).Gateways[0]
		gateway.Pause()
		asked := time.Now()
		defer time.AfterFunc(2*(timeout+allowance), gateway.Resume).Stop()
		reply, err := http.Get(fmt.Sprint(gateway.URL, "/api/v1/search?q=*&timeout=", timeout))
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		if took := time.Since(asked); took > timeout+allowance {
			t.Errorf("a search with a timeout of %v took %v", timeout, took)
		}
	})
}
