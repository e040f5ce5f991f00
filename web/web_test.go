package web_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/web"
)

func get(path string, header ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(http.MethodGet, path, nil)
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	w := httptest.NewRecorder()
	web.Public(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })).ServeHTTP(w, r)
	return w
}

func TestEverythingThePageNamesIsServed(t *testing.T) {
	t.Parallel()
	page := get("/", "Accept", "text/html,*/*")
	if policy := page.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
		t.Errorf("the policy is %q", policy)
	}
	links := regexp.MustCompile(`(?:src|href)="([^"]*)"`).FindAllStringSubmatch(page.Body.String(), -1)
	if len(links) < 10 {
		t.Fatalf("the page names only %d files", len(links))
	}
	for _, link := range links {
		file := get("/" + link[1])
		if file.Code != http.StatusOK || file.Header().Get("Content-Type") == "" {
			t.Errorf("%s: status %d, type %q", link[1], file.Code, file.Header().Get("Content-Type"))
		}
		if again := get("/"+link[1], "If-None-Match", file.Header().Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%s: asked again, status %d", link[1], again.Code)
		}
	}
}

func TestNothingElseIsPublic(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/", "/api/v1/search", "/api/v1/parse", "/assets/", "/assets/../web.go", "/package.json"} {
		if w := get(path, "Accept", "*/*"); w.Code != http.StatusUnauthorized {
			t.Errorf("%s: status %d", path, w.Code)
		}
	}
}
