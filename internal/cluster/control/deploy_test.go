package control_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// TestDeployWithTLS follows docs/operations.md: each member is started by hand.
func TestDeployWithTLS(t *testing.T) {
	t.Parallel()
	dir, port := filepath.Join(t.TempDir(), "credentials"), clustertest.Ports(t, 20)
	url := "https://" + clustertest.Address(port+9)
	env := []string{"SHARDLIGHT_URL=" + url, "SHARDLIGHT_CA=" + dir + "/ca.pem", "SHARDLIGHT_TOKEN_FILE=" + dir + "/admin.token"}
	run := func(code int, args ...string) string {
		t.Helper()
		result := clustertest.Run(t, env, args...)
		if result.Code != code {
			t.Fatalf("%q: %+v", args, result)
		}
		return result.Stdout + result.Stderr
	}
	awaitStatus := func(text string) {
		t.Helper()
		clustertest.Eventually(t, "status to say "+text, func() error {
			if result := clustertest.Run(t, env, "status"); !strings.Contains(result.Stdout, text) {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
	}
	run(0, "credentials", "create", dir, "--hosts", "127.0.0.1")
	control := fmt.Sprintf("%s,%s,%s", clustertest.Address(port), clustertest.Address(port+3), clustertest.Address(port+6))
	launch := func(role, name string, offset int, args ...string) *clustertest.Member {
		m := clustertest.NewMember(t, name, append([]string{role, "--name", name, "--listen", clustertest.Address(port + offset)}, args...)...)
		m.Env = []string{"SHARDLIGHT_DIR=" + m.Dir, "SHARDLIGHT_CONTROL=" + control, "SHARDLIGHT_CREDENTIALS=" + dir + "/member"}
		m.Start()
		return m
	}
	controls := []*clustertest.Member{launch("control", "c0", 0), launch("control", "c1", 3), launch("control", "c2", 6)}
	launch("gateway", "g0", 9)
	launch("node", "a1", 10, "--machine", "a")
	launch("node", "a2", 12, "--machine", "a")
	launch("node", "b1", 14, "--machine", "b")
	awaitStatus("Nodes joined so far: 3")
	if out := run(1, "admin", "create"); !strings.Contains(out, "needs nodes on 3 machines") {
		t.Errorf("three nodes on two machines: %s", out)
	}
	launch("node", "c1", 16, "--machine", "c")
	awaitStatus("run: shardlight admin create")
	run(0, "admin", "create", "--shards", "6")
	if out := run(0, "status", "--wait", "2m"); strings.Contains(out, "a1 a2") || strings.Count(out, "b1 c1") != 6 {
		t.Errorf("two replicas share a machine:\n%s", out)
	}

	token, _ := os.ReadFile(dir + "/admin.token")
	c, err := client.New(client.Config{URLs: []string{url}, Token: strings.TrimSpace(string(token)), CAFile: dir + "/ca.pem"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	l := &ledger{t: t, client: c}
	l.underLoad(func() {
		run(0, "credentials", "renew", dir)
		controls[0].Kill()
		awaitStatus("c0 is down")
		controls[0].Wipe()
		controls[0].Start()
		run(0, "status", "--wait", "2m")
	})
	checkEtcdPort(t, clustertest.Address(port+5), dir)

	authority, err := creds.OpenAuthority(dir)
	if err != nil {
		t.Fatal(err)
	}
	reader, grant, err := authority.NewToken("reader", creds.Search)
	if err != nil {
		t.Fatal(err)
	}
	readerFile := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(readerFile, []byte(reader), 0o600); err != nil {
		t.Fatal(err)
	}
	run(0, "count", "--timeout", "1m", "--token-file", readerFile, "line")
	run(1, "admin", "retention", "1d", "--token-file", readerFile)
	run(0, "token", "revoke", grant.ID)
	run(1, "count", "--token-file", readerFile, "line")
}

// checkEtcdPort expects etcd to serve this cluster's members with the renewed
// certificate, and nobody else.
func checkEtcdPort(t *testing.T, addr, dir string) {
	foreign := filepath.Join(t.TempDir(), "foreign")
	if _, err := creds.Create(foreign, []string{"127.0.0.1"}); err != nil {
		t.Fatal(err)
	}
	load := func(dir, file string) []tls.Certificate {
		path := filepath.Join(dir, creds.MemberDir, file)
		certificate, err := tls.LoadX509KeyPair(path, path)
		if err != nil {
			t.Fatal(err)
		}
		return []tls.Certificate{certificate}
	}
	own := load(dir, creds.MemberCertFile)
	get := func(certificates []tls.Certificate) error {
		transport := &http.Transport{TLSClientConfig: &tls.Config{Certificates: certificates, InsecureSkipVerify: true}}
		defer transport.CloseIdleConnections()
		reply, err := (&http.Client{Transport: transport}).Get("https://" + addr + "/version")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if !reply.TLS.PeerCertificates[0].Equal(own[0].Leaf) {
			t.Error("etcd still shows the old certificate")
		}
		if reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		return nil
	}
	if err := get(own); err != nil {
		t.Errorf("a member: %v", err)
	}
	for who, certificates := range map[string][]tls.Certificate{
		"no certificate": nil, "a foreign member": load(foreign, creds.MemberCertFile), "the public certificate": load(dir, creds.GatewayCertFile),
	} {
		if get(certificates) == nil {
			t.Errorf("etcd served %s", who)
		}
	}
}
