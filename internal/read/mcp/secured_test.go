package mcp_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestRolesAndAudit(t *testing.T) {
	t.Parallel()
	s := clustertest.StartSecured(t)
	s.Apply("datasets: {secret: {}}\nroles: {on-call: {read: [default]}}")
	for _, dataset := range []string{"default", "secret"} {
		s.MustRun("ship", "--state", t.TempDir(), "--dataset", dataset, s.File("a line in "+dataset+"\n"))
	}
	awaitAudit := func(t *testing.T, parts ...string) {
		clustertest.Eventually(t, fmt.Sprint("an audit line with ", parts), func() error {
			output := s.Gateways[0].Output() + s.Gateways[1].Output()
			for line := range strings.Lines(output) {
				matches := strings.Contains(line, `"msg":"audit"`)
				for _, part := range parts {
					matches = matches && strings.Contains(line, part)
				}
				if matches {
					return nil
				}
			}
			return fmt.Errorf("none in:\n%s", output)
		})
	}
	for name, transport := range map[string]func(t *testing.T, token string) sdk.Transport{
		"http": func(t *testing.T, token string) sdk.Transport { return overHTTP(t, s.Transport, token, s.URLs...) },
		"stdio": func(t *testing.T, token string) sdk.Transport {
			return overStdio(t, s.Env(), "--token-file", s.File(token))
		},
	} {
		t.Run(name, func(t *testing.T) {
			token, who := s.MustRun("token", "create", s.Dir, name, "--role", "on-call"), fmt.Sprintf(`"who":%q`, name)
			a := connect(t, transport(t, token), nil)
			if r := a.expect("complete", "search", args{"q": "line"}); len(r.Lines) != 1 || strings.Contains(r.text, "secret") {
				t.Errorf("got %s", r.text)
			}
			awaitAudit(t, who, `"action":"search"`, `"q":"line"`, `"verdict":"complete"`, `"lines":1,`, `"address":"127.`, `"datasets":"default"`)
			if r := a.expect("error", "count", args{"dataset": "secret"}); !strings.Contains(r.Verdict, "denied") {
				t.Errorf("got %s", r.text)
			}
			awaitAudit(t, who, `"action":"count"`, `"verdict":"denied"`)
		})
	}
	if output := s.Gateways[0].Output() + s.Gateways[1].Output(); strings.Contains(output, `"action":"/mcp"`) {
		t.Errorf("a call was audited beside its read:\n%s", output)
	}

	reader := s.MustRun("token", "create", s.Dir, "reader", "--scope", "search")
	t.Run("--dataset", func(t *testing.T) {
		admin := s.MustRun("token", "create", s.Dir, "boss", "--scope", "admin")
		a := connect(t, overStdio(t, s.Env(), "--token-file", s.File(admin), "--dataset", "secret"), nil)
		if r := a.expect("complete", "search", nil); len(r.Lines) != 1 || r.Lines[0].Dataset != "secret" {
			t.Errorf("got %s", r.text)
		}
		a.expect("error", "search", args{"dataset": "default"})
	})
	for want, headers := range map[int][]string{
		200: {"Authorization", "Bearer " + reader, "Host", "logs.example"},
		401: nil,
		403: {"Authorization", "Bearer " + reader, "Origin", "https://other.example"},
	} {
		if got := send(t, s.Transport, http.MethodPost, s.URLs[0], listTools, headers...); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
	sender := s.MustRun("token", "create", s.Dir, "sender", "--scope", "ingest")
	if got := send(t, s.Transport, http.MethodPost, s.URLs[0], listTools, "Authorization", "Bearer "+sender); got != http.StatusForbidden {
		t.Errorf("a sender's token got %d", got)
	}
	for _, who := range []string{"reader", "sender"} {
		awaitAudit(t, fmt.Sprintf(`"who":%q`, who), `"action":"/mcp"`, `"verdict":"denied"`)
	}
}
