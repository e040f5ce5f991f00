package backup_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestALongListOfValuesIsAppliedWithoutBeingSentWithEachPage(t *testing.T) {
	t.Parallel()
	before, after, file := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "values")
	var values strings.Builder
	for i := range api.MaxDeleteValues {
		fmt.Fprintln(&values, i)
	}
	if err := os.WriteFile(file, []byte(values.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	c := clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true})
	c.Ingest(client.IngestRequest{Body: []byte(`{"message":"gone","customer":4711}` + "\n" + `{"message":"kept","customer":"other"}` + "\n")})
	run(t, c, 0, "Backed up 2 lines", "backup", before)
	deleteSoon(t, c, "--field=customer", "--values-file", file)
	run(t, c, 0, "Backed up 1 line", "backup", after)
	c.Stop()

	for _, into := range [][]string{nil, {"--into", "restored"}} {
		other := clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true})
		if into != nil {
			other.SetDatasets("restored")
		}
		gateway, _ := url.Parse(other.URL())
		proxy := httputil.NewSingleHostReverseProxy(gateway)
		watching := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/write") && r.ContentLength > api.MaxDeleteValues {
				t.Errorf("a page of two lines takes %d bytes", r.ContentLength)
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(watching.Close)
		clustertest.Run(t, nil, append([]string{"restore", before, after, "--yes", "--url", watching.URL}, into...)...).MustSucceed(t, into)
		if got := other.Run("search", "*", "--from", "1d").Stdout; !strings.Contains(got, "kept") || strings.Count(got, "\n") != 1 {
			t.Errorf("with %q the cluster has:\n%s", into, got)
		}
		other.Stop()
	}
}
