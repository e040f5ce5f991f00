//go:build external

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// A proxy makes the clients remote, so their replies are compressed.
func TestClientsReadCompressedReplies(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	var records []clustertest.Record
	for i := range 40 {
		records = append(records, clustertest.Record{"time": time.Now(), "message": fmt.Sprint("parcel ", i)})
	}
	c.Save(records...)
	gateway, _ := url.Parse(c.URL())
	var codings sync.Map // by path
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ModifyResponse = func(r *http.Response) error {
		codings.Store(r.Request.URL.Path, r.Header.Get("Content-Encoding"))
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)

	if result := c.Run("search", "--url", server.URL, "--timeout", "60s", "parcel"); strings.Count(result.Stdout, "parcel") != len(records) {
		t.Errorf("the terminal gave %+v", result)
	}
	expectZstd := func(endpoint string) {
		if coding, _ := codings.Load("/api/v1/" + endpoint); coding != "zstd" {
			t.Errorf("%s was encoded as %q", endpoint, coding)
		}
	}
	expectZstd("search")

	b := openBrowser(t, server.URL+patient)
	b.expect("body", "parcel 39")
	expectZstd("overview")
	b.click("button", "Live")
	for _, message := range []string{"one more", "and another"} {
		c.Save(clustertest.Record{"time": time.Now(), "message": message})
		b.expect("body", message)
	}
	expectZstd("tail")
}
