package web_test

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/highlight"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// loadDescription makes the schemas strict, so that a member they lack is an error.
func loadDescription(t *testing.T, data []byte) *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(data)
	if err == nil {
		err = doc.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, schema := range doc.Components.Schemas {
		if len(schema.Value.Properties) > 0 {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	return doc
}

// TestSchemasMatchTheGoTypes covers the members that only rare states bring out.
func TestSchemasMatchTheGoTypes(t *testing.T) {
	doc := loadDescription(t, get("/api/v1/openapi.yaml").Body.Bytes())
	var compare func(reflect.Type, *openapi3.Schema)
	compare = func(typ reflect.Type, schema *openapi3.Schema) {
		switch {
		case typ == reflect.TypeFor[api.Row]():
			compare(reflect.TypeFor[api.RowJSON](), schema)
		case typ.Kind() == reflect.Pointer:
			compare(typ.Elem(), schema)
		case typ == reflect.TypeFor[[]byte]():
			if schema.Format != "byte" {
				t.Errorf("bytes are base64, and their schema has the format %q", schema.Format)
			}
		case typ.Kind() == reflect.Slice:
			compare(typ.Elem(), schema.Items.Value)
		case typ.Kind() == reflect.Struct && typ != reflect.TypeFor[time.Time]():
			members := 0
			for field := range typ.Fields() {
				if field.Tag.Get("json") == "-" {
					continue
				}
				members++
				name, omitted, _ := strings.Cut(field.Tag.Get("json"), ",")
				if schema.Properties[name] == nil || slices.Contains(schema.Required, name) != (omitted == "") {
					t.Errorf("openapi.yaml lacks %v's %q, or differs on whether it is required", typ, name)
					continue
				}
				compare(field.Type, schema.Properties[name].Value)
			}
			if len(schema.Properties) != members {
				t.Errorf("%v has %d members, and its schema %d", typ, members, len(schema.Properties))
			}
		}
	}
	for _, value := range []any{
		api.Line{}, api.Trailer{}, api.Count{}, api.Statistics{}, api.Patterns{}, api.Fields{}, api.Error{}, api.Accepted{}, api.IngestInfo{},
		api.Cluster{}, api.AdminRequest{}, api.AdminReply{}, api.Settings{}, api.ApplyReply{}, api.DeleteRequest{}, highlight.Term{},
		api.Me{}, api.SignInOffer{}, api.SignInProof{}, api.SignInToken{}, api.SavedSearches{},
		api.Alerts{}, api.AlertPreview{},
	} {
		typ := reflect.TypeOf(value)
		compare(typ, doc.Components.Schemas[typ.Name()].Value)
	}
}

// conformance sends requests to a gateway, and holds each reply to the description.
type conformance struct {
	t    *testing.T
	doc  *openapi3.T
	url  string
	used map[string]bool // "operation" and "operation parameter"
}

func (c *conformance) send(method, path, contentType, body string) (*http.Response, []byte) {
	c.t.Helper()
	req, err := http.NewRequestWithContext(c.t.Context(), method, c.url+path, strings.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	req.Header.Set("Content-Type", contentType)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		c.t.Fatal(err)
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	return resp, data
}

// check returns the reply's last record.
func (c *conformance) check(status int, method, target, contentType, body string) []byte {
	c.t.Helper()
	path, query, _ := strings.Cut(target, "?")
	if strings.HasPrefix(path, "/api/v1/admin/") && c.doc.Paths.Value(path) == nil {
		path = "/api/v1/admin/{operation}"
	}
	operation := c.doc.Paths.Value(path).GetOperation(method)
	c.used[operation.OperationID] = true
	params, _ := url.ParseQuery(query)
	for name := range params {
		c.used[operation.OperationID+" "+name] = true
		if operation.Parameters.GetByInAndName("query", name) == nil {
			c.t.Errorf("%s: %s is not described", target, name)
		}
	}

	resp, data := c.send(method, target, contentType, body) //nolint:bodyclose // send has closed it
	described := operation.Responses.Status(resp.StatusCode)
	if described == nil {
		described = operation.Responses.Default()
	}
	mediaType, _, _ := mime.ParseMediaType(resp.Header.Get("Content-Type"))
	media := described.Value.Content[mediaType]
	if resp.StatusCode != status || media == nil || len(data) == 0 {
		c.t.Fatalf("%s %s: got %s of type %s, want %d: %s", method, target, resp.Status, mediaType, status, data)
	}
	if mediaType == "text/plain" {
		return data
	}
	var last []byte
	for last = range bytes.Lines(data) {
		var value any
		err := json.Unmarshal(last, &value)
		if err == nil {
			err = media.Schema.Value.VisitJSON(value, openapi3.EnableFormatValidation())
		}
		if err != nil {
			c.t.Errorf("%s %s: %s: %v", method, target, last, err)
		}
	}
	return last
}

// read makes one request by GET and again as a form, and returns its summary, if any.
func (c *conformance) read(status int, endpoint, query string) *api.Summary {
	c.t.Helper()
	c.check(status, http.MethodPost, "/api/v1/"+endpoint, "application/x-www-form-urlencoded", query)
	var last api.Trailer
	_ = json.Unmarshal(c.check(status, http.MethodGet, "/api/v1/"+endpoint+"?"+query, "", ""), &last) // check has judged it
	return last.Summary
}

func TestGatewayFollowsItsDescription(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	c := &conformance{t: t, url: cluster.URL(), used: map[string]bool{}}
	_, description := c.send(http.MethodGet, "/api/v1/openapi.yaml", "", "") //nolint:bodyclose // send has closed it
	c.doc = loadDescription(t, description)

	const ok, bad = http.StatusOK, http.StatusBadRequest
	tailed := c.read(ok, "tail", "q=*&timeout=1s&trace=false")
	c.check(ok, http.MethodPost, "/api/v1/ingest?dataset=default&zone=UTC&stream=s&sequence=1&sent_at="+client.Time(time.Now().Add(-time.Minute)),
		api.ContentTypeLines, `{"message":"one","host":"web-1"}`+"\nplain text\n"+`{"message":"three","host":""}`)
	c.check(bad, http.MethodPost, "/api/v1/ingest?sequence=1", api.ContentTypeLines, "{}")
	c.check(ok, http.MethodGet, "/api/v1/ingest", "", "")
	c.check(ok, http.MethodGet, "/api/v1/cluster", "", "")
	saved := c.check(ok, http.MethodPost, "/api/v1/searches", "application/json", `{"name":"all","from":"1h","datasets":["default"]}`)
	c.check(ok, http.MethodGet, "/api/v1/searches", "", "")
	c.check(ok, http.MethodPost, "/api/v1/searches/delete", "application/json", string(saved))
	c.check(http.StatusConflict, http.MethodPost, "/api/v1/searches", "application/json", string(saved))
	c.check(ok, http.MethodGet, "/api/v1/me", "", "")
	c.check(ok, http.MethodGet, "/api/v1/signin/offer", "", "")
	c.check(http.StatusNotFound, http.MethodGet, "/api/v1/signin?port=1024&challenge=a", "", "")
	c.check(http.StatusNotFound, http.MethodPost, "/api/v1/signin/token", "application/json", "{}")
	c.check(bad, http.MethodPost, "/api/v1/signout", "", "")
	c.check(ok, http.MethodGet, "/api/v1/admin/tokens/revoked", "", "")
	c.check(ok, http.MethodPost, "/api/v1/admin/retention", "application/json", `{"retention":"30d","confirm":true}`)
	c.check(bad, http.MethodPost, "/api/v1/admin/retention", "application/json", `{"retention":"soon"}`)
	c.check(ok, http.MethodGet, "/api/v1/admin/settings", "", "")
	c.check(ok, http.MethodPost, "/api/v1/admin/apply", "application/json", `{"settings":"datasets: {default: {retention: 20d}}"}`)
	c.check(bad, http.MethodPost, "/api/v1/admin/apply", "application/json", `{"settings":"dataset: {}"}`)

	c.check(ok, http.MethodPost, "/api/v1/admin/delete", "application/json", `{"query":"*","from":"1h"}`)
	c.check(bad, http.MethodPost, "/api/v1/admin/delete", "application/json", `{"query":"*","to":"now"}`)
	c.check(ok, http.MethodPost, "/api/v1/admin/delete", "application/json", `{"field":"customer","values":["nobody"],"confirm":true}`)
	c.check(bad, http.MethodPost, "/api/v1/admin/delete", "application/json", `{"field":"customer","values":[" "]}`)
	c.check(ok, http.MethodGet, "/api/v1/admin/deletes", "", "")

	const form = "application/x-www-form-urlencoded"
	c.check(ok, http.MethodPost, "/api/v1/alerts", form, "name=Any&query=one")
	c.check(bad, http.MethodPost, "/api/v1/alerts", form, "name=Any&query=(")
	c.check(ok, http.MethodPost, "/api/v1/alerts/preview", form, "query=one&from=5m")
	c.check(ok, http.MethodGet, "/api/v1/alerts", "", "")
	c.check(ok, http.MethodPost, "/api/v1/alerts/remove", form, "name=Any")

	page := c.read(ok, "search", "q=*&from=1h&to=now&newest=1&order=desc&timeout=1m&trace=true")
	c.read(ok, "search", "q=*&newest=1&order=desc&cursor="+page.Next)
	c.read(ok, "search", "q=nothing&oldest=5")
	c.read(ok, "count", "q=nothing")
	for _, endpoint := range []string{"search", "count", "stats", "probe", "patterns", "overview", "tail", "context", "fields"} {
		c.read(bad, endpoint, "dataset=unknown")
	}
	for _, endpoint := range []string{"search", "count", "stats", "probe", "patterns", "overview", "fields"} {
		subquery := "timeout=1m&q=" + url.QueryEscape("host:in(* | fields host)") + "&subquery_range="
		c.read(ok, endpoint, subquery+"2020-01-01T00:00:00Z/2200-01-01T00:00:00Z")
		c.read(bad, endpoint, subquery+"1h/now")
	}
	c.read(ok, "count", "q=*&from=1h&to=now&step=1m&by=host&timeout=1m&trace=true")
	for _, endpoint := range []string{"stats", "probe"} {
		c.read(ok, endpoint, "q="+url.QueryEscape("* | stats count(), p50(n) by host")+"&from=1h&to=now&step=1m&zone=UTC&timeout=1m&trace=true")
		c.read(bad, endpoint, "q="+url.QueryEscape("* | stats mean(n)"))
	}
	c.read(ok, "stats", "q="+url.QueryEscape("* | stats values(host), max(time), avg(none)")+"&step=1d&zone=Asia/Tokyo&compare=1d")
	c.read(ok, "search", "q="+url.QueryEscape("* | sort by n | limit 1"))
	c.read(ok, "patterns", "q=*&from=1h&to=now&compare=1h&step=1m&limit=1&timeout=1m&trace=true")
	c.read(bad, "patterns", "limit=1001")
	c.read(ok, "parse", "q="+url.QueryEscape("* | stats count()")+"&row=%7B%7D&column=n")
	c.read(ok, "tail", "q=*&timeout=1s&cursor="+tailed.Next)
	c.read(ok, "tail", "q=*&timeout=1s&rewind=1m")
	c.read(bad, "tail", "q=*&rewind=1m&cursor="+tailed.Next)
	c.read(ok, "fields", "from=1h&to=now&timeout=1m&trace=true")
	c.read(ok, "fields", "field=host&q=*&prefix=WEB&limit=1")
	c.read(ok, "overview", "q=*&from=1h&to=now&newest=2&step=1m&by=host&names=5&field=host&values=1&timeout=1m&trace=true")
	c.read(ok, "overview", "oldest=1")
	c.read(ok, "parse", "q=a+host:%3Db+/c/")
	c.read(ok, "parse", "q=a+OR+b&and=host:%3Db&group="+url.QueryEscape(`{"host":"b"}`))
	c.read(ok, "parse", "q=a+%7C+logfmt&making=host")
	lines, _, err := cluster.Client().SearchAll(t.Context(), client.SearchRequest{Query: "plain", Timeout: time.Minute})
	if err != nil || len(lines) != 1 {
		t.Fatal(lines, err)
	}
	anchor := "id=" + lines[0].ID + "&time=" + client.Time(lines[0].Time)
	if around := c.read(ok, "context", anchor+"&before=1&after=1&window=1m&q=*&timeout=1m&trace=true"); around.Lines != 3 {
		t.Errorf("the context has %d lines, want 3", around.Lines)
	}
	for _, endpoint := range []string{"search", "count", "tail", "parse"} {
		c.read(bad, endpoint, "q=(")
	}
	c.read(bad, "context", anchor+"&before=5001")
	c.read(bad, "fields", "limit=10001")

	cluster.Apply("clusters: {self: eu, remotes: {us: {urls: ['http://" + clustertest.Address(clustertest.Ports(t, 1)) + "']}}}") // Nothing listens there.
	c.check(ok, http.MethodGet, "/api/v1/cluster", "", "")
	c.read(http.StatusServiceUnavailable, "probe", "cluster=*")
	c.read(ok, "tail", "q=*&timeout=1s&cluster=eu")
	c.read(ok, "overview", "cluster=*&timeout=1m")
	for endpoint, query := range map[string]string{"search": "q=*", "count": "q=*", "stats": "q=*", "patterns": "q=*", "fields": "q=*", "context": anchor} {
		if got := c.read(ok, endpoint, query+"&cluster=*&timeout=1m").ClusterVerdicts(); got != "us missing, eu complete" {
			t.Errorf("%s with a remote that is down has the verdicts %q", endpoint, got)
		}
	}

	defer cluster.PauseShard(0)()
	c.read(http.StatusServiceUnavailable, "probe", "timeout=400ms")
	for endpoint, query := range map[string]string{"search": "trace=true", "count": "by=host", "stats": "q=*", "patterns": "q=*", "fields": "q=*", "context": anchor, "tail": "q=*"} {
		if summary := c.read(ok, endpoint, query+"&timeout=400ms"); summary.Status != api.Partial {
			t.Errorf("%s with a paused shard is %s", endpoint, summary.Status)
		}
	}

	for item := range maps.Values(c.doc.Paths.Map()) {
		for operation := range maps.Values(item.Operations()) {
			names := []string{operation.OperationID}
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == "query" {
					names = append(names, operation.OperationID+" "+parameter.Value.Name)
				}
			}
			for _, name := range names {
				if !c.used[name] {
					t.Errorf("%s is described, but this test never sends it", name)
				}
			}
		}
	}
}
