package intake_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

func TestNoTextReplacesATenant(t *testing.T) {
	t.Parallel()
	post := func(path, body, header, want string) []line.Record {
		t.Helper()
		g := newRuled(t, "datasets: {default: {aliases: [shop]}, b: {}}")
		r := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body))
		r.Header = http.Header{"X-Scope-Orgid": {header}, "Content-Type": {"application/json"}}
		g.ServeHTTP(httptest.NewRecorder(), r)
		isWrong := func(r line.Record) bool {
			first, _ := r.Field("tenant")
			second, _ := r.Field("tenant_2")
			return first+","+second != want
		}
		if len(g.records) == 0 || slices.ContainsFunc(g.records, isWrong) {
			t.Errorf("%.200s: got %.300v, want the tenants %s", body, g.records, want)
		}
		return g.records
	}
	const at, record = "2027-01-05T10:00:00Z", `{"msg":"copied","tenant":"acme"}`
	for _, text := range []string{
		at + " INFO copied tenant=acme n=7", record, "tenant=acme msg=copied", at + " " + record,
		`{"level":"info","time":"` + at + `","msg":"copied tenant=acme n=7"}`,
		`{"tenant":"acme","msg":"` + strings.Repeat("long ", line.MaxLineBytes/2) + `"}`,
	} {
		post(ingestPath, text, "shop", "shop,acme")
		post(ingestPath, text, "default", "acme,")
	}
	post(ingestPath, `{"tenant":"shop"}`, "shop", "shop,")

	push := func(labels string) string {
		return `{"streams":[{"stream":{` + labels + `},"values":[["1799143200000000000","` + strings.ReplaceAll(record, `"`, `\"`) + `"]]}]}`
	}
	stored := post("/loki/api/v1/push", push(`"app":"a"`), "shop", "shop,acme")
	if text, _ := pushed.Text(&stored[0], new([]byte)); text != record {
		t.Errorf("LogQL gets the text %s", text)
	}
	post("/loki/api/v1/push", push(`"tenant":"acme"`), "shop", "acme,shop")
}
