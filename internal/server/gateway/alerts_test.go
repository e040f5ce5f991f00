package gateway_test

import (
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestARoleHasItsOwnAlerts(t *testing.T) {
	t.Parallel()
	f := &forbidding{Secured: clustertest.StartSecured(t), t: t}
	const query = "* | stats count() as n by host"
	f.Apply(teams + `alerts: [{name: Stated, query: "` + query + `", over: 1h, every: 1s, role: payments}]`)
	with := func(grant string) *visitor {
		return newVisitor(t, f.Secured, f.MustRun("token", "create", f.Dir, "client", grant))
	}
	f.sender = with("--role=sender")
	for dataset := range marks {
		f.load(dataset, time.Now().Add(-2*time.Minute))
	}
	payments, personnel := reader{with("--role=payments"), []string{"default", "payments"}}, reader{with("--role=personnel"), []string{"personnel"}}
	has := func(text string, parts ...string) {
		t.Helper()
		for _, part := range parts {
			if !strings.Contains(text, part) {
				t.Errorf("%q is not in: %.1000s", part, text)
			}
		}
	}
	post := func(r reader, path, form string) string {
		params, _ := url.ParseQuery(form)
		answer := r.read(http.MethodPost, f.URLs[0]+"/api/v1/alerts"+path, params)
		r.checkNoMark(form, answer)
		return answer
	}
	awaitListed := func(r reader, part string) {
		for _, gateway := range f.URLs {
			clustertest.Eventually(t, part, func() error {
				list := r.read(http.MethodGet, gateway+"/api/v1/alerts", nil)
				r.checkNoMark("the list", strings.NewReplacer(`"role":"payments"`, "", `"roles":["payments"],"reads":{"payments":`, "").Replace(list))
				if !strings.Contains(list, part) {
					return errors.New(list)
				}
				return nil
			})
		}
	}

	const rule = "over=1h&every=1s&query=" + query
	ruleFor := map[string]string{"": rule, "/preview": rule} // A removal takes only a name.
	has(post(personnel, "/preview", "from=5s&"+rule), "200 ", "zephyr0")
	has(post(personnel, "", "name=Stated&"+rule), "200 ") // Another role's name is no obstacle.
	has(post(personnel, "", "name=Stated&query=other"), "409 ")
	has(post(payments, "", "name=Theirs&"+rule), "200 ")
	has(post(personnel, "/remove", "name=Theirs"), "409 ", "no alert of that name")
	has(post(payments, "", "name=Stated&replace=true&"+rule), "409 ", "settings file")
	has(post(payments, "/remove", "name=Stated"), "409 ", "settings file")
	for _, path := range []string{"", "/preview", "/remove"} {
		for _, role := range []string{"payments", "admin", "search", "unknown"} {
			has(post(personnel, path, "name=Stated&role="+role+"&"+ruleFor[path]), "403 ")
		}
	}
	awaitListed(payments, "walrus0")
	awaitListed(personnel, "zephyr0")
	if list := personnel.read(http.MethodGet, f.URLs[0]+"/api/v1/alerts", nil); strings.Count(list, `"query"`) != 1 {
		t.Errorf("a role sees another's rules: %s", list)
	}
	dashboard := reader{with("--scope=search"), []string{"default"}}
	has(post(dashboard, "/preview", "from=5s&"+rule), "200 ")
	for _, path := range []string{"", "/remove"} {
		has(post(dashboard, path, "name=Noise&"+ruleFor[path]), "403 ", "only reads")
	}
	awaitListed(dashboard, `"rules":[]`)

	has(f.MustRun("admin", "apply", f.File("alerts: []")), "remove  alerts.Stated", "payments/Theirs, made in the page, stays")
	has(f.Apply("roles: {payments: {read: [default]}}"), "the lines of payments from: alert payments/Stated, alert payments/Theirs",
		"personnel/Stated, made in the page, is removed with its role")
	payments.may = []string{"default"}
	awaitListed(payments, "quince0")
}
