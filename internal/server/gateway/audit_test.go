package gateway_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// fields are some of the keys of an audit line, with their values as text.
type fields map[string]string

// awaitAudit returns the gateway's audit line that has the wanted fields. There must be exactly one.
func (s *secured) awaitAudit(want fields) (found map[string]any) {
	s.t.Helper()
	clustertest.Eventually(s.t, fmt.Sprint("one audit line with ", want), func() error {
		output, matches := s.members[len(s.members)-1].Output(), 0
		for line := range strings.Lines(output) {
			var entry map[string]any
			matched := json.Unmarshal([]byte(line), &entry) == nil && entry["msg"] == "audit"
			for name, value := range want {
				matched = matched && fmt.Sprint(entry[name]) == value
			}
			if matched {
				found, matches = entry, matches+1
			}
		}
		if matches != 1 {
			return fmt.Errorf("%d match, in:\n%s", matches, output)
		}
		return nil
	})
	return found
}

// tokenFile returns the flag that gives a new token, and the token.
func (s *secured) tokenFile(name string, options ...string) (flag, token string) {
	token = s.mustRun(append([]string{"token", "create", s.dir, name}, options...)...)
	path := filepath.Join(s.t.TempDir(), name)
	if err := os.WriteFile(path, []byte(token), 0o600); err != nil {
		s.t.Fatal(err)
	}
	return "--token-file=" + path, token
}

// get makes a request with headers, given as names and values. The body is closed when the test ends.
func (s *secured) get(url string, headers ...string) *http.Response {
	s.t.Helper()
	r, _ := http.NewRequest(http.MethodGet, url, nil)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Add(headers[i], headers[i+1])
	}
	reply, err := s.http.Do(r)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { reply.Body.Close() })
	return reply
}

func (s *secured) expectStatus(want int, url string, headers ...string) {
	s.t.Helper()
	reply := s.get(url, headers...)
	defer reply.Body.Close()
	if reply.StatusCode != want {
		s.t.Errorf("%s with %q: got %s, want %d", url, headers, reply.Status, want)
	}
}

// TestAuditAndCredentials shares one cluster between its checks, since starting it takes most of the time.
func TestAuditAndCredentials(t *testing.T) {
	t.Setenv("SHARDLIGHT_LOG_LEVEL", "warn") // The audit does not depend on the level.
	s := startSecured(t)
	sender := s.token("ingest")
	for range 3 {
		s.status(httpPort, "POST /api/v1/ingest", sender)
	}
	for name, check := range map[string]func(*secured){
		"reads": checkReadsAreAudited, "actions": checkActionsAreAudited, "expiry": checkTokensExpire, "proxy": checkProxyNamesUsers,
		"revoking by name": checkRevokingByName, "revoking a connection": checkRevokingEndsAConnection, "expiring senders": checkExpiringSendersAreReported,
	} {
		t.Run(name, func(t *testing.T) {
			own := *s
			own.t = t
			check(&own)
		})
	}
	t.Run("a tail that is left", func(t *testing.T) {
		s.t = t
		_, token := s.tokenFile("tailer", "--scope", "search")
		tail := s.get("https://"+s.addr(httpPort)+"/api/v1/tail?q=followed", "Authorization", "Bearer "+token)
		s.request(http.MethodPost, httpPort, "/api/v1/ingest", sender, "text/plain", []byte("followed 1\nfollowed 2\n")) //nolint:bodyclose // request closes it
		records := bufio.NewScanner(tail.Body)
		for seen := 0; seen < 2 && records.Scan(); {
			seen += strings.Count(records.Text(), "followed")
		}
		tail.Body.Close()
		s.awaitAudit(fields{"who": "tailer", "action": "tail", "q": "followed", "verdict": "abandoned", "lines": "2"})
	})
	if regexp.MustCompile(`sl\d\.`).MatchString(s.members[len(s.members)-1].Output()) {
		t.Error("the gateway logged a token")
	}
}

func checkReadsAreAudited(s *secured) {
	ana, token := s.tokenFile("ana", "--scope", "search")
	s.mustRun("search", ana, "--newest", "2", "--from", "2020-01-01T00:00:00Z", "--to", "2200-01-01T00:00:00Z", "over https")
	entry := s.awaitAudit(fields{
		"who": "ana", "token": strings.Split(token, ".")[2], "action": "search", "q": "over https", "verdict": "complete", "lines": "2",
		"from": "2020-01-01T00:00:00Z", "to": "2200-01-01T00:00:00Z",
	})
	if !strings.HasPrefix(fmt.Sprint(entry["address"]), "127.") || !strings.Contains(fmt.Sprint(entry["request"]), "newest=2") {
		s.t.Errorf("got %v", entry)
	}
	s.mustRun("count", ana, "https")
	s.awaitAudit(fields{"who": "ana", "action": "count", "verdict": "complete", "lines": "0"})
	s.mustRun("overview", ana, "https")
	s.awaitAudit(fields{"who": "ana", "action": "overview", "verdict": "complete", "lines": "3"})
	s.status(httpPort, "GET /api/v1/patterns?timeout=1m&q=https", token)
	s.awaitAudit(fields{"who": "ana", "action": "patterns", "verdict": "complete", "lines": "1"})
	for _, action := range []string{"stats", "probe"} {
		s.status(httpPort, "GET /api/v1/"+action+"?timeout=1m&q=https+%7C+stats+count()", token)
		s.awaitAudit(fields{"who": "ana", "action": action, "q": "https | stats count()", "verdict": "complete"})
	}
	s.run("search", ana, "a\n)")
	s.awaitAudit(fields{"who": "ana", "q": "a\n)", "verdict": "invalid"})
	s.status(httpPort, "GET /api/v1/context", "")
	s.awaitAudit(fields{"who": "<nil>", "action": "context", "verdict": "denied"})
}

func checkActionsAreAudited(s *secured) {
	s.run("admin", "retention", "14d")
	s.awaitAudit(fields{"who": "admin", "action": "admin/retention", "request": `{"retention":"14d"}`, "verdict": "refused"})
	s.mustRun("admin", "retention", "14d", "--yes")
	s.awaitAudit(fields{"who": "admin", "request": `{"retention":"14d","confirm":true}`, "verdict": "done"})
	reader, _ := s.tokenFile("reader", "--scope", "search")
	s.run("admin", "retention", "off", reader)
	s.awaitAudit(fields{"who": "reader", "action": "admin/retention", "verdict": "denied"})
	for action, body := range map[string]string{"admin/delete/": "from=1h&q=" + leaked, "admin/deletes": `{"q":"` + leaked + `"}`, "admin/erase": "{} " + leaked} {
		s.request(http.MethodPost, httpPort, "/api/v1/"+action, s.token("admin"), "text/plain", []byte(body)) //nolint:bodyclose // request closes it
		s.awaitAudit(fields{"action": action, "request": "<nil>"})
	}
	for action, body := range map[string]string{"admin/delete": `{"query":"a","from":"1h"}`, "admin/retention": `{"retention":"15d","confirm":true}`} {
		reply := s.request(http.MethodPost, httpPort, "/api/v1/"+action, s.token("admin"), "application/json", []byte(body+"\n"+body)) //nolint:bodyclose // request closes it
		if reply.StatusCode != http.StatusBadRequest {
			s.t.Errorf("two requests in one body of %s get %s", action, reply.Status)
		}
	}

	s.mustRun("backup", filepath.Join(s.t.TempDir(), "backup"))
	lines := 0.0
	for shard := range 3 {
		entry := s.awaitAudit(fields{"who": "admin", "action": "admin/backup/read", "request": fmt.Sprint("shard=", shard)})
		lines += entry["lines"].(float64)
	}
	if lines != 3 {
		s.t.Errorf("the backup was audited with %v lines", lines)
	}
}

func checkTokensExpire(s *secured) {
	valid, _ := s.tokenFile("for.a.day", "--scope", "search", "--expires", "1d")
	s.mustRun("count", valid, "https")
	s.awaitAudit(fields{"who": "for.a.day", "verdict": "complete"})
	brief, _ := s.tokenFile("brief", "--scope", "search", "--expires", "15s") // The tail must have begun by then.
	// A tail runs until its token expires, and is then refused.
	if r := s.run("tail", brief, "https"); r.Code != 1 || !strings.Contains(r.Stderr, "expired at") {
		s.t.Errorf("exit %d: %s", r.Code, r.Stderr)
	}
	s.awaitAudit(fields{"who": "brief", "action": "tail", "verdict": "denied"})
}

func checkProxyNamesUsers(s *secured) {
	const user = "X-Forwarded-User"
	gateway := "https://" + s.addr(httpPort)
	_, proxy := s.tokenFile("sso", "--scope", "proxy")
	for _, scope := range []string{"search", "admin"} {
		s.expectStatus(200, gateway+"/api/v1/count?q=as-"+scope, "Authorization", "Bearer "+s.token(scope), user, "bo")
		s.awaitAudit(fields{"q": "as-" + scope, "who": scope + "-user", "proxy": "<nil>"})
	}
	s.expectStatus(401, gateway+"/api/v1/count", user, "bo")
	s.expectStatus(403, gateway+"/api/v1/count", "Authorization", "Bearer "+proxy)
	s.expectStatus(403, gateway+"/api/v1/count", "Authorization", "Bearer "+proxy, user, "bo", user, "cy")
	s.expectStatus(403, gateway+"/api/v1/admin/retention", "Authorization", "Bearer "+proxy, user, "bo")

	front := s.startNginx(proxy)
	signedIn := strings.Replace(front, "://", "://cy%40example.com:secret@", 1)
	s.expectStatus(401, front+"/api/v1/search?q=https", user, "bo")
	s.expectStatus(200, signedIn+"/api/v1/search?q=https", user, "bo", "X-Forwarded-For", "192.0.2.7")
	s.awaitAudit(fields{"who": "cy@example.com", "proxy": "sso", "forwarded_for": "127.0.0.1", "lines": "3"})
	s.expectStatus(403, signedIn+"/api/v1/search?q=https", "Origin", "https://other.example")
}

// startNginx runs the location block of docs/security.md, with a password file as its sign-in.
func (s *secured) startNginx(token string) (url string) {
	if _, err := exec.LookPath(clustertest.Nginx); err != nil {
		s.t.Skip("nginx is not installed")
	}
	doc, err := os.ReadFile("../../../docs/security.md")
	if err != nil {
		s.t.Fatal(err)
	}
	address := clustertest.Address(clustertest.Ports(s.t, 1))
	location := strings.NewReplacer("a:7480", s.addr(httpPort), "ca.pem", filepath.Join(s.dir, creds.PublicCAFile), "TOKEN", token).
		Replace(string(regexp.MustCompile("(?s)```nginx\n(.*?)```").FindSubmatch(doc)[1]))
	clustertest.StartNginx(s.t, address, fmt.Sprintf("listen %s; auth_basic logs; auth_basic_user_file users;\n%s", address, location),
		map[string]string{"users": "cy@example.com:{PLAIN}secret\n"})
	return "http://" + address
}
