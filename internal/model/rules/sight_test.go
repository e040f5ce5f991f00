package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// takenBy returns which of a drop, a mask and a route with one match take a line.
func takenBy(t *testing.T, match string, sent line.Record, part line.Part) string {
	var taken []string
	for i, rule := range []Rule{{Match: match, Drop: true}, {Match: match, Mask: "secret"}, {Match: match, Dataset: "d"}} {
		run, r := runOf(t, rule), sent
		if run.ApplyToPart(&r, part); run.Hits[0] > 0 {
			taken = append(taken, []string{"drop", "mask", "route"}[i])
		}
	}
	return strings.Join(taken, " ")
}

const byAll = "drop mask route"

func TestRulesTryBothValuesOfAField(t *testing.T) {
	t.Parallel()
	r := record("secret", "service", "pay", "service_2", "ledger", "host", "a", "host_2", `["b","c"]`, "level", "debug", "level_2", "info", "step_2", "x")
	for match, want := range map[string]string{
		"service:=pay": "mask route", "service:=ledger": "mask route", "-service:=pay": "mask route", "service:=web": "",
		"service:=pay OR service:=ledger": byAll, "-service:=pay -service:=ledger": "", "-service:=web": byAll,
		"service:=ledger host:=a": "mask route", "host:(a OR b)": "mask route", "host:(a OR b OR c)": byAll,
		"service:* pay ledger": byAll, "service:=pay service_2:=ledger": byAll, "* | where service:=ledger": "mask route",
		"level:debug": byAll, "level:info": "", "step:=x": "",
	} {
		if got := takenBy(t, match, r, line.Part{}); got != want {
			t.Errorf("%s: got %q, want %q", match, got, want)
		}
	}
}

func TestARuleCannotTellAmongTooManyValues(t *testing.T) {
	t.Parallel()
	r, names := record("secret"), []string{}
	for i := range 30 {
		name := fmt.Sprint("f", i)
		r.Fields, names = append(r.Fields, line.Field{Name: name, Value: "a"}, line.Field{Name: name + "_2", Value: "b"}), append(names, name+":=c")
	}
	either := strings.Join(names, " OR ")
	if got, negated := takenBy(t, either, r, line.Part{}), takenBy(t, "-("+either+")", r, line.Part{}); got != "mask" || negated != "mask route" {
		t.Errorf("got %q and %q", got, negated)
	}
}

func TestRulesFailSafeWhileFieldsAreUnknown(t *testing.T) {
	t.Parallel()
	for match, want := range map[string]string{
		"app:=web": byAll, "-app:=web": "", "secret": byAll, "-secret": "",
		"team:=pay": "mask", "-team:=pay": "mask route", "-team:*": "mask route", "word": "mask", "-word": "mask route",
		"app:=web OR team:=pay": byAll, "-app:=web team:=pay": "", "app:=web -team:=pay": "mask route", "-(app:=web OR team:=pay)": "",
		"* | logfmt | where -team:=pay": "mask route", "-app:=web | logfmt | where team:=pay": "",
	} {
		if got := takenBy(t, match, record("secret", "app", "web"), line.Part{Unlisted: new(line.Unlisted)}); got != want {
			t.Errorf("%s: got %q, want %q", match, got, want)
		}
	}
}

func TestAFieldThatIsMaskedAsACopyKeepsItsLinesFate(t *testing.T) {
	t.Parallel()
	run := runOf(t, Rule{Mask: `sent to \w+`}, Rule{Match: "-team:=pay", Drop: true}, Rule{Match: "team:=pay", Dataset: "pay"})
	r := record("sent to pay", "team", "pay")
	if fate := run.Apply(&r); fate != (Fate{Dataset: "pay"}) || r.Fields[0].Value != defaultWith {
		t.Errorf("got %+v for %v", fate, r)
	}
}

func TestBrokenJSONBehindAPrefixIsOutOfSight(t *testing.T) {
	t.Parallel()
	for message, want := range map[string]string{
		`INFO secret {"audit":"yes","body":"cut sho`:   "mask route",
		`INFO secret { "ratio": NaN, "audit": "yes" }`: "mask route",
		`INFO secret {"dir":"C:\dir","audit":"yes"}`:   "mask route",
		`INFO secret {a} {"n":{"m":1}} {"audit":"yes"`: "mask route",
		`INFO secret {"n":{"m":"{\"cut"}} took 3ms`:    byAll,
		`INFO secret {a:1} {} {`:                       byAll,
		"ERROR secret\n" + `{"later lines give no fi`:  byAll,
	} {
		if got := takenBy(t, "-audit:=yes", record(message), line.Part{}); got != want {
			t.Errorf("%s: got %q, want %q", message, got, want)
		}
		if got := takenBy(t, "audit:=yes", record(message), line.Part{}); (got == "mask") == (want == byAll) {
			t.Errorf("%s: audit:=yes is taken by %q", message, got)
		}
	}
}

func TestAMaskFindsMembersThatAreNoFields(t *testing.T) {
	t.Parallel()
	for _, message := range []string{
		`INFO {"user":"ann","password":"hunter2","body":"cut sho`,
		"ERROR the request failed\n" + `{"user":"ann","password":"hunter2"}`,
		"INFO request {\n  \"user\": \"ann\",\n  \"password\": \"hunter2\"\n}",
		`INFO sent {"user":"ann"} got {"password":"hunter2"}`,
		`INFO users [{"user":"ann","password":"hunter2"}]`,
		`{"msg":"failed\n{\"user\":\"ann\",\"password\":\"hunter2\"}"}`,
	} {
		r := record(message)
		runOf(t, Rule{Mask: `password=\S+`}).Apply(&r)
		if want := strings.Replace(message, "hunter2", defaultWith, 1); r.Message != want {
			t.Errorf("got %s, want %s", r.Message, want)
		}
	}
}

func TestAMaskFindsAMemberBehindTextInAField(t *testing.T) {
	t.Parallel()
	const prose = `the field "password": must be longer`
	r := record(prose, "err", `bad request: {"user":"ann","password":"hunter2"}`, "hint", prose)
	runOf(t, Rule{Mask: `password=\S+`}).Apply(&r)
	if r.Fields[0].Value != `bad request: {"user":"ann","password":"[masked]"}` || r.Message != prose || r.Fields[1].Value != prose {
		t.Errorf("got %v", r)
	}
}

func TestARouteByTheSendersValueBeatsOneByTheSecondValue(t *testing.T) {
	t.Parallel()
	for matches, want := range map[string]string{
		"tenant:=a,tenant:=b":  "tenant:=a",
		"tenant:=b,tenant:=a":  "tenant:=a",
		"tenant:=a,-tenant:=a": "tenant:=a",
		"tenant:=a,app:=web":   "app:=web",
		"tenant:=c,tenant:=b":  "tenant:=b",
		"app:=web,tenant:=b":   "tenant:=b",
		"tenant:*,tenant:=b":   "tenant:=b",
	} {
		var routes []Rule
		for match := range strings.SplitSeq(matches, ",") {
			routes = append(routes, Rule{Match: match, Dataset: match})
		}
		r := record("copied tenant=b rows=3", "app", "web", "tenant", "a", "tenant_2", "b")
		if got := runOf(t, routes...).Apply(&r).Dataset; got != want {
			t.Errorf("%s: the line went by %q, want %q", matches, got, want)
		}
	}
}
