package control_test

import (
	"errors"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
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

func TestACommandThatIsHeldUpBeforeTheGatewayUndoesNothing(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	gateway, _ := url.Parse(c.URL())
	slow := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(gateway)
		r.Out.Close = true
		if strings.HasSuffix(r.In.URL.Path, "/apply") {
			c.SetDatasets("payments")
		}
	}})
	defer slow.Close()
	file := t.TempDir() + "/settings.yaml"
	if err := os.WriteFile(file, []byte("datasets: {default: {}}"), 0o600); err != nil {
		t.Fatal(err)
	}
	mustRun(t, c, 1, "admin", "apply", file, "--yes", "--url", slow.URL)
	if settings := mustRun(t, c, 0, "admin", "settings"); !strings.Contains(settings, "payments") {
		t.Error("the newer dataset is gone:", settings)
	}
}
