// Package web is the page that gateways serve, and the OpenAPI description.
//
// The page is plain ES modules under assets/, embedded as they are written.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
)

//go:embed index.html openapi.yaml assets
var embedded embed.FS

// policy lets the page load and call its own gateway and nothing else. With
// Trusted Types required and none defined, no string can become markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// contentTypes is fixed, because the system's table differs between machines.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".svg":  "image/svg+xml",
	".yaml": "application/yaml",
}

// Routes adds the endpoints that exist for the page's sake. They need a token
// like the rest of the API.
func Routes(mux *http.ServeMux) {
	mux.HandleFunc("GET /api/v1/parse", serveParse)
	mux.HandleFunc("POST /api/v1/parse", serveParse)
}

// Public serves the page's files and the OpenAPI description, which need no
// token, and hands every other request to next. The path "/" is the page only
// for a browser: Elasticsearch's senders ask it for a version.
func Public(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f, found := files()[r.URL.Path]
		if r.URL.Path == "/" {
			w.Header().Add("Vary", "Accept")
			found = strings.Contains(r.Header.Get("Accept"), "text/html")
		}
		if !found || (r.Method != http.MethodGet && r.Method != http.MethodHead) {
			next.ServeHTTP(w, r)
			return
		}
		header := w.Header()
		header.Set("Content-Type", f.contentType)
		header.Set("ETag", f.etag)
		header.Set("Cache-Control", "no-cache")
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(f.content))
	})
}

type file struct {
	content           []byte
	contentType, etag string
}

// files maps each public path to its file.
var files = sync.OnceValue(func() map[string]file {
	names, _ := fs.Glob(embedded, "assets/*/*")
	byPath := map[string]file{"/api/v1/openapi.yaml": load("openapi.yaml", "")}
	// Naming every module up front spares the browser a round trip for each
	// level of imports.
	var preloads strings.Builder
	for _, name := range names {
		byPath["/"+name] = load(name, "")
		if path.Ext(name) == ".js" {
			fmt.Fprintf(&preloads, "<link rel=\"modulepreload\" href=\"%s\">\n", name)
		}
	}
	byPath["/"] = load("index.html", preloads.String())
	return byPath
})

// load reads an embedded file, and adds extraHead to its head element.
func load(name, extraHead string) file {
	content, err := embedded.ReadFile(name)
	if err != nil {
		panic(err)
	}
	content = bytes.Replace(content, []byte("</head>"), []byte(extraHead+"</head>"), 1)
	sum := sha256.Sum256(content)
	return file{content: content, contentType: contentTypes[path.Ext(name)], etag: fmt.Sprintf(`"%x"`, sum[:12])}
}
