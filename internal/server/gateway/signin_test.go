package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/provider"
)

// visitor makes requests with cookies, a token or neither.
type visitor struct {
	t     *testing.T
	http  *http.Client
	token string
}

func newVisitor(t *testing.T, c *clustertest.Secured, token string) *visitor {
	jar, _ := cookiejar.New(nil)
	return &visitor{t: t, token: token, http: &http.Client{Transport: c.Transport, Jar: jar, Timeout: clustertest.Patience}}
}

// open returns a reply whose body is closed when the test ends.
func (v *visitor) open(method, address, body string) *http.Response {
	v.t.Helper()
	r, _ := http.NewRequest(method, address, strings.NewReader(body))
	r.Header.Set("Accept", "text/html")
	if method == http.MethodPost {
		r.Header.Set("Content-Type", "application/x-ndjson")
	}
	return v.do(r)
}

func (v *visitor) do(r *http.Request) *http.Response {
	v.t.Helper()
	if v.token != "" {
		r.Header.Set("Authorization", "Bearer "+v.token)
	}
	reply, err := v.http.Do(r)
	if err != nil {
		v.t.Fatal(err)
	}
	v.t.Cleanup(func() { reply.Body.Close() })
	return reply
}

func (v *visitor) expect(want int, method, address, body string) string {
	v.t.Helper()
	reply := v.open(method, address, body)
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	if reply.StatusCode != want {
		v.t.Fatalf("%s %s: got %s, want %d: %s", method, address, reply.Status, want, text)
	}
	return string(text)
}

// tail opens a tail, and returns a function that waits for the gateway to end it.
func (v *visitor) tail(gateway string) (awaitEnd func()) {
	v.t.Helper()
	reply := v.open(http.MethodGet, gateway+"/api/v1/tail?q=*", "") //nolint:bodyclose // open closes it
	if reply.StatusCode != http.StatusOK {
		v.t.Fatal("a tail got", reply.Status)
	}
	return func() {
		v.t.Helper()
		if _, err := io.Copy(io.Discard, reply.Body); os.IsTimeout(err) {
			v.t.Fatal("the tail went on")
		}
	}
}

func awaitLog(t *testing.T, m *clustertest.Member, parts ...string) {
	t.Helper()
	clustertest.Eventually(t, fmt.Sprint("a line in the log with ", parts), func() error {
		for line := range strings.Lines(m.Output()) {
			lacks := false
			for _, part := range parts {
				lacks = lacks || !strings.Contains(line, part)
			}
			if !lacks {
				return nil
			}
		}
		return os.ErrNotExist
	})
}

// login runs the command, with b as the browser. With paste, b cannot reach the terminal's port.
func login(t *testing.T, env []string, b *visitor, paste bool) string {
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "login", "--no-browser")
	var out bytes.Buffer
	cmd.Env, cmd.Stdout = append(os.Environ(), env...), &out
	keys, _ := cmd.StdinPipe()
	said, _ := cmd.StderrPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	var address string
	for lines := bufio.NewScanner(said); !strings.HasPrefix(address, "https://") && lines.Scan(); {
		address = strings.TrimSpace(lines.Text())
	}
	b.http.CheckRedirect = func(next *http.Request, _ []*http.Request) error {
		if paste && next.URL.Path == "/" {
			fmt.Fprintln(keys, "a slip of the hand\n"+next.URL.String())
			return http.ErrUseLastResponse
		}
		return nil
	}
	b.open(http.MethodGet, address, "").Body.Close()
	rest, _ := io.ReadAll(said)
	if err := cmd.Wait(); err != nil {
		t.Fatalf("login: %v: %s", err, rest)
	}
	return out.String()
}

func TestEngineersSignIn(t *testing.T) {
	t.Parallel()
	const get, post, search = http.MethodGet, http.MethodPost, "/api/v1/search?q=*&timeout=1m"
	p := provider.Start(t)
	c := clustertest.StartSecured(t, p.Flags()...)
	first, second := c.URLs[0], c.URLs[1]
	signIn := func(name string, groups ...string) *visitor {
		b := newVisitor(t, c, "")
		p.Next(name, groups...)
		b.expect(200, get, first+"/api/v1/signin", "")
		return b
	}
	// copyOf is a sign-in that somebody has taken from a browser.
	copyOf := func(b *visitor) *visitor {
		u, _ := url.Parse(first)
		return newVisitor(t, c, b.http.Jar.Cookies(u)[0].Value)
	}
	const roles = "roles: {dev: {read: [default], groups: [devs]}, admin: {groups: [sre]}}"

	// Groups are mapped on each request, at any gateway.
	ana := signIn("ana", "devs")
	ana.expect(403, get, second+search, "")
	c.Apply(roles)
	ana.expect(200, get, second+search, "")
	ana.expect(403, get, second+"/api/v1/admin/settings", "")
	signIn("root", "sre").expect(200, get, second+"/api/v1/admin/settings", "")
	awaitLog(t, c.Gateways[0], `"action":"signin/callback"`, `"who":"ana@example.com"`, `"verdict":"done"`)
	awaitLog(t, c.Gateways[1], `"action":"search"`, `"who":"ana@example.com"`, `"roles":"dev"`, `"verdict":"complete"`)

	// Taking a role away ends its streams, and apply says whose.
	ended := ana.tail(second)
	seen := newVisitor(t, c, c.MustRun("token", "create", c.Dir, "seen", "--role", "dev"))
	tokenEnded := seen.tail(first)
	c.MustRun("token", "create", c.Dir, "unused", "--role", "dev")
	admin, _ := os.ReadFile(filepath.Join(c.Dir, "admin.token"))
	if said := c.MustRun("admin", "apply", c.File("roles: {}"), "--token-file", c.File(string(admin))); !strings.Contains(said, "token seen") {
		t.Errorf("away from the credentials, apply says: %s", said)
	}
	if said := c.Apply("roles: {}"); !strings.Contains(said, "from: group devs, group sre, role dev, token seen (") || !strings.Contains(said, "token unused") {
		t.Errorf("apply says: %s", said)
	}
	ended()
	tokenEnded()
	ana.expect(403, get, second+search, "")
	c.Apply(roles)

	// Signing out ends one sign-in everywhere, and an admin can end all of an engineer's.
	elsewhere, stolen := signIn("ana", "devs"), copyOf(ana)
	ended = stolen.tail(first)
	ana.expect(200, post, second+"/api/v1/signout", "")
	ended()
	ana.expect(401, get, first+search, "")
	stolen.expect(401, get, first+search, "")
	elsewhere.expect(200, get, first+search, "")
	c.MustRun("admin", "sign-out", "ana@example.com")
	elsewhere.expect(401, get, second+search, "")
	ana = signIn("ana", "devs")

	// The terminal.
	home := t.TempDir()
	env := append(c.Env(), "XDG_CONFIG_HOME="+home, "HOME="+home)
	exits := func(want int, args ...string) {
		t.Helper()
		if r := clustertest.Run(t, env, args...); r.Code != want {
			t.Fatalf("%v: exit %d: %s", args, r.Code, r.Stderr)
		}
	}
	for _, paste := range []bool{false, true} {
		exits(1, "count", "*")
		p.Next("bo", "devs")
		if said := login(t, env, newVisitor(t, c, ""), paste); !strings.Contains(said, "bo@example.com") || !strings.Contains(said, "reads    default") {
			t.Errorf("login says: %s", said)
		}
		exits(0, "count", "*", "--timeout", "1m")
		exits(1, "count", "*", "--url", second) // It might be another cluster.
		if !paste {
			exits(0, "logout")
		}
	}

	// With control down one can still sign in. With the provider down too, a gateway that restarts takes the sign-ins that there are.
	c.Control.Kill()
	cy := signIn("cy", "devs")
	p.Server.Close()
	c.Gateways[0].Kill()
	c.Gateways[0].Start()
	clustertest.Eventually(t, "the terminal to work", func() error {
		if r := clustertest.Run(t, env, "count", "*"); r.Code != 0 {
			return fmt.Errorf("%s", r.Stderr)
		}
		return nil
	})
	for _, gateway := range c.URLs {
		ana.expect(200, get, gateway+search, "")
		cy.expect(200, get, gateway+search, "")
		stolen.expect(401, get, gateway+search, "")
	}
	newVisitor(t, c, "").expect(503, get, first+"/api/v1/signin", "")
	cy.expect(503, post, first+"/api/v1/signout", "")
	cy.expect(401, get, first+search, "")

	for _, g := range c.Gateways {
		if log := g.Output(); strings.Contains(log, "sls.") || strings.Contains(log, p.ClientSecret) {
			t.Errorf("%s logged a secret", g.Name)
		}
	}
}
