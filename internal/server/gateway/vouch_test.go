package gateway_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// pushAs sends a body for a tenant, once the gateway asks for it.
func pushAs(url, tenant string, body io.Reader) error {
	request, _ := http.NewRequest(http.MethodPost, url+"/api/v1/ingest", body)
	request.Header.Set("X-Scope-OrgID", tenant)
	request.Header.Set("Expect", "100-continue")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return nil
}

func TestAGatewayThatMissedTheFirstDatasetPutsNoneOfItsLinesInDefault(t *testing.T) {
	c := startRuled(t)
	c.Gateways[1].Stop()
	c.applyFile("datasets: {payments: {aliases: [pay]}}")
	clustertest.KillAll(c.Controls)
	c.Gateways[1].Start()
	clustertest.Eventually(t, "the line is saved", func() error {
		return pushAs(c.Gateways[1].URL, "pay", strings.NewReader(`{"message":"paid","n":"a"}`))
	})
	if l := c.lines()["a"]; l.Dataset != "payments" {
		t.Errorf("the line is %+v", l)
	}
}

func TestAnUploadGoesWhereItsNameLeadsOnceItHasCome(t *testing.T) {
	c := startRuled(t)
	c.applyFile("datasets: {shop: {}}")
	body, upload := io.Pipe()
	done := make(chan error)
	go func() { done <- pushAs(c.URL(), "shop", body) }()
	fmt.Fprint(upload, `{"message":"paid",`)
	c.applyFile("datasets: {store: {aliases: [shop]}}")
	fmt.Fprint(upload, `"n":"a"}`)
	upload.Close()
	if err := <-done; err != nil || c.lines()["a"].Dataset != "store" {
		t.Errorf("the lines are %+v: %v", c.lines(), err)
	}
}

func TestAnOpenTailReadsADatasetThatItsRoleGains(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	grant := func(datasets string) {
		file := filepath.Join(t.TempDir(), "settings.yaml")
		if err := os.WriteFile(file, []byte("datasets: {payments: {}}\nroles: {on-call: {read: ["+datasets+"]}}"), 0o600); err != nil {
			t.Fatal(err)
		}
		s.mustRun("admin", "apply", file, "--yes")
	}
	grant("default")
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+s.addr(httpPort)+"/api/v1/tail?q=*&timeout=30s", nil)
	request.SetBasicAuth("ann", s.mustRun("token", "create", s.dir, "ann", "--role", "on-call"))
	reply, err := s.http.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	grant("default, payments")
	if status := s.status(httpPort, "POST /api/v1/ingest?dataset=payments", s.token("admin")); status != http.StatusOK {
		t.Fatalf("ingest gives %d", status)
	}
	for records := bufio.NewScanner(reply.Body); records.Scan(); {
		if strings.Contains(records.Text(), "over https") {
			return
		}
	}
	t.Error("the tail passed over the line")
}

func TestAGatewayThatMissedAConfirmedRevocationRefusesTheToken(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	token := s.token("search")
	stale := []*clustertest.Member{s.role("node")[0], s.role("gateway")[0]}
	clustertest.KillAll(stale)
	s.startGateway("g1")
	clustertest.Eventually(t, "the revocation", func() error {
		if r := s.run("token", "revoke", strings.Split(token, ".")[2]); r.Code != 0 {
			return errors.New(r.Stderr)
		}
		return nil
	})
	clustertest.KillAll(s.members)
	for _, m := range stale {
		m.Start()
	}
	clustertest.Eventually(t, "the gateway", func() error {
		if r := s.run("admin", "settings"); r.Code != 0 {
			return errors.New(r.Stderr)
		}
		return nil
	})
	for _, route := range []string{"GET /api/v1/search?q=*", "GET /api/v1/searches", "GET /api/v1/alerts"} {
		if status := s.status(httpPort, route, token); status == http.StatusOK {
			t.Errorf("the revoked token may %s", route)
		}
	}
}

// startGateway starts another in the place of the first, which must be down.
func (s *secured) startGateway(name string) {
	m := clustertest.NewMember(s.t, name, s.role("gateway")[0].Argv[1:]...)
	m.Argv = append(m.Argv, "--name", name, "--dir", m.Dir)
	m.Start()
	s.members = append(s.members, m)
}

func TestAGatewayWithNoLeaseIsNotReady(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	await := func(want int) {
		clustertest.Eventually(t, fmt.Sprint("/ready to answer ", want), func() error {
			response, err := http.Get(c.URL() + "/ready")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != want {
				return errors.New(response.Status)
			}
			return nil
		})
	}
	clustertest.KillAll(append(c.Nodes[:2:2], c.Controls...))
	await(http.StatusServiceUnavailable)
	c.Nodes[0].Start()
	await(http.StatusOK)
}
