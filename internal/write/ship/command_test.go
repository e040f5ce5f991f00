package ship_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/ship"
)

// scene is the real command, and a gateway's intake behind a proxy like nginx.
type scene struct {
	t          *testing.T
	dir, state string
	url        string
	store      intaketest.Store
	token      atomic.Value
}

func newScene(t *testing.T) *scene {
	t.Parallel()
	s := &scene{t: t, dir: t.TempDir(), state: t.TempDir()}
	gateway := intake.New(intake.Config{Writer: &s.store, ClusterID: func() string { return "c" }})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch token, needed := s.token.Load().(string); {
		case r.ContentLength > 1<<20:
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case needed && r.Header.Get("Authorization") != "Bearer "+token:
			w.WriteHeader(http.StatusUnauthorized)
		default:
			gateway.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	s.url = proxy.URL
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) path(name string) string { return filepath.Join(s.dir, name) }

func (s *scene) write(name, text string) {
	ship.Tick()
	s.must(os.MkdirAll(filepath.Dir(s.path(name)), 0o700))
	s.must(os.WriteFile(s.path(name), []byte(text), 0o600))
}

func (s *scene) rename(from, to string) { s.must(os.Rename(s.path(from), s.path(to))) }

func (s *scene) args(pattern string, flags ...string) []string {
	return append([]string{"ship", "--state", s.state, "--url", s.url, s.path(pattern)}, flags...)
}

// ship runs to the end, and expects the store to hold some number of lines by then.
func (s *scene) ship(lines int, pattern string, flags ...string) {
	s.t.Helper()
	if result := clustertest.Run(s.t, nil, s.args(pattern, flags...)...); result.Code != 0 || len(s.store.Records()) != lines {
		s.t.Fatalf("%d lines are stored, not %d: %+v", len(s.store.Records()), lines, result)
	}
}

func (s *scene) await(lines int) {
	s.t.Helper()
	clustertest.Eventually(s.t, "the lines", func() error {
		if got := len(s.store.Records()); got < lines {
			return fmt.Errorf("%d of %d are stored", got, lines)
		}
		return nil
	})
}

func TestCommandSendsEveryGenerationOfACrashLoop(t *testing.T) {
	s := newScene(t)
	s.write("app.log", "")
	s.ship(0, "app.log")
	for _, name := range []string{"app.log.prev", "app.log.3", "app.log.2", "app.log.1"} {
		s.write("app.log", "crash\n")
		s.rename("app.log", name)
	}
	s.write("app.log", "crash\n")
	s.ship(5, "app.log")
}

func TestCommandRemembersFilesThatAreAway(t *testing.T) {
	s := newScene(t)
	s.write("logs/0.log", "0\n")
	for n := 1; n < 400; n++ {
		s.must(os.WriteFile(s.path(fmt.Sprintf("logs/%d.log", n)), fmt.Appendln(nil, n), 0o600))
	}
	s.ship(400, "logs*/*.log")
	s.rename("logs", "away")
	s.write("logs2/other.log", "other\n")
	if result := clustertest.Run(t, nil, s.args("logs*/*.log")...); result.Code != 1 || len(s.store.Records()) != 401 {
		t.Fatalf("with busy logs away, ship exits %d, and %d lines are stored", result.Code, len(s.store.Records()))
	}
	s.ship(401, "logs*/*.log")
	s.rename("away", "logs")
	s.ship(401, "logs*/*.log")
}

func TestCommandReadsOtherBytes(t *testing.T) {
	s := newScene(t)
	s.must(os.CopyFS(s.dir, os.DirFS("testdata/bytes")))
	s.ship(2, "tar-gz.tar.gz") // It would be left unread after the others, which have the same text.
	s.ship(8, "rotated-*")
	s.write("pods/shop_web_1234/app/0.log", "M\xfcller\n")
	s.ship(9, "pods/*/*/*.log", "--encoding", "windows-1252")
	if all := intaketest.Format(s.store.Records()...); !strings.Contains(all, "Müller|container=app") {
		t.Error(all)
	}
}

func TestCommandGetsPastAProxysLimit(t *testing.T) {
	s := newScene(t)
	var text strings.Builder
	for range 5000 {
		for range 40 {
			text.WriteString(rand.Text())
		}
		text.WriteByte('\n')
	}
	s.write("app.log", text.String())
	s.ship(5000, "app.log")
}

func TestCommandRereadsItsToken(t *testing.T) {
	s := newScene(t)
	shipper := clustertest.NewMember(t, "ship", s.args("*.log", "--follow", "--token-file", s.path("token"))...)
	for n, token := range []string{"old", "new"} {
		s.write("token", token)
		s.token.Store(token)
		s.write(token+".log", "a line\n")
		if n == 0 {
			shipper.Start()
		}
		s.await(n + 1)
	}
}
