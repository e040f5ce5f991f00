package web_test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/shardlight/shardlight/internal/model/params"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

const operationsPath = "/api/v1/admin/{operation}"

// describedNames returns the parameters of an operation, wherever it takes them, and the media type of its body.
func describedNames(item *openapi3.PathItem, operation *openapi3.Operation) (names []string, mediaType string) {
	parameters := operation.Parameters
	if operation.RequestBody != nil {
		for typ, media := range operation.RequestBody.Value.Content {
			mediaType, names = typ, slices.Collect(maps.Keys(media.Schema.Value.Properties))
		}
		if strings.HasSuffix(operation.RequestBody.Ref, "/Form") {
			parameters = item.Get.Parameters
		}
	}
	for _, p := range parameters {
		if p.Value.In == "query" {
			names = append(names, p.Value.Name)
		}
	}
	slices.Sort(names)
	return names, mediaType
}

func TestEveryCallTakesOnlyWhatIsDescribed(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	c := &conformance{t: t, url: cluster.URL(), doc: loadDescription(t, get("/api/v1/openapi.yaml").Body.Bytes())}
	// probe returns what a call takes, once it has refused something else in its URL and in its body.
	probe := func(method, path, mediaType string) []string {
		want := http.StatusBadRequest
		if path == "/api/v1/ingest" {
			want = http.StatusServiceUnavailable
		}
		requests := map[string]string{path + "?unheard=1": ""}
		switch mediaType {
		case "application/json":
			requests[path] = `{"unheard":1}`
		case "application/x-www-form-urlencoded":
			requests[path] = "unheard=1"
		}
		for target, body := range requests {
			resp, reply := c.send(method, target, mediaType, body) //nolint:bodyclose // send has closed it
			if resp.StatusCode != want || !strings.Contains(string(reply), "parameter") {
				t.Errorf("%s %s %s: got %s, want %d: %.200s", method, target, body, resp.Status, want, reply)
			}
		}
		return slices.Sorted(slices.Values(params.Names(httptest.NewRequest(method, path, nil))))
	}

	var ofOperations []string
	for path, item := range c.doc.Paths.Map() {
		for method, operation := range item.Operations() {
			described, mediaType := describedNames(item, operation)
			switch {
			case strings.HasPrefix(path, "/api/v1/sign"):
			case operation.OperationID == "ingestInfo": // A shipper checks its health there, with the URL that it posts to.
			case path == operationsPath:
				for _, name := range operation.Parameters[0].Value.Schema.Value.Enum {
					ofOperations = append(ofOperations, probe(method, "/api/v1/admin/"+name.(string), mediaType)...)
				}
			case path == "/api/v1/admin/apply":
				ofOperations = append(ofOperations, probe(method, path, mediaType)...)
			default:
				if taken := probe(method, path, mediaType); !slices.Equal(taken, described) {
					t.Errorf("%s %s takes %v, and is described with %v", method, path, taken, described)
				}
			}
		}
	}
	item := c.doc.Paths.Value(operationsPath)
	described, _ := describedNames(item, item.Post)
	ofOperations = append(ofOperations, "search") // Only a gateway sends that, to control.
	if taken := slices.Compact(slices.Sorted(slices.Values(ofOperations))); !slices.Equal(taken, described) {
		t.Errorf("the operations take %v, and are described with %v", taken, described)
	}
}
