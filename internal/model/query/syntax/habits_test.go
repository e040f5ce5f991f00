package syntax

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

var sampleLines = []line.Record{
	{Message: "connection reset by peer", Fields: fieldsOf("level error host web-1-prod status 500 user ann took 1.5s")},
	{Message: "upstream timeout for order=88-4123", Fields: fieldsOf("level error host web-2-prod status 503 a.io/name cart")},
	{Message: "slow disk and timeout", Fields: fieldsOf("level warn host web-3-test status 404 order 88-4123 took 20ms")},
	{Message: "could not connect: code = Unavailable", Fields: fieldsOf("level info host db-1-prod status 200 user bob")},
	{Message: "error: disk full at src/main.go:12 level=debug", Fields: fieldsOf("level info host web-1 status 200 5xx 3")},
}

func fieldsOf(pairs string) (fields []line.Field) {
	for pair := range slices.Chunk(strings.Fields(pairs), 2) {
		fields = append(fields, line.Field{Name: pair[0], Value: pair[1]})
	}
	return fields
}

// found lists the numbers of the sample lines that a query selects.
func found(t *testing.T, source string) (numbers string) {
	t.Helper()
	q, err := Parse(source)
	if err != nil {
		t.Errorf("%s: %v", source, err)
		return "?"
	}
	for i := range sampleLines {
		if q.Match(&sampleLines[i]) {
			numbers += string(rune('0' + i))
		}
	}
	return numbers
}

func TestQueriesAsEngineersTypeThem(t *testing.T) {
	f := func(want string, sources ...string) {
		t.Helper()
		for _, source := range sources {
			if got := found(t, source); got != want {
				t.Errorf("%s finds %q, want %q", source, got, want)
			} else if hints := MustParse(source).Hints(); hints != nil {
				t.Errorf("%s has the hints %q", source, hints)
			}
		}
	}
	f("01", `level=error`, `level="error"`, `level==ERROR`, `status = 50?`, `level='error'`, `level:“error”`, `level:‘error’`, "level:`error`",
		`level: error`, `host : web-?-prod`, `“level”:error`, `"level"="error"`, `+level:error`, `(level=error)`,
		`status>=500`, `status >= 500`, `status >=500`, `status: >=500`, `status: >= 500`, `status>"499"`, `status:50?`, `status=5*`, `status:=5??`,
		`status:[500 TO 599]`, `status:{404 TO *]`, `status:500..599`, `status=500..599`, `status:[500 to 504}`, `status>404 && status<600`)
	f("012", `level!=info`, `level != "info"`, `NOT level=info`, `not level:info`, `!level:info`, `!(level:info)`, `level:(error or warn)`,
		`level:(not info)`, `level: (error OR warn)`, `level:error or level:warn`, `level=error || level=warn`, `reset || timeout`, `host:=web-*-*`)
	f("0", `level:error and status:500`, `level:error And not status:503`, `level:error not status:503`, `level:error and "connection reset"`,
		`'connection reset'`, `'connection res'*`, `took:>1s`, `took:1500ms`, `took>500ms`, `conn*peer`, `level:error (not status:503)`)
	f("01", `host:web-*-prod`, `host=web-?-prod`, `host:"web-"*"-prod"`)
	f("4", `host=web-1`, `level=debug`, `error: disk full`, `error: full`, `src/main.go:12`, `5xx:>2`, `error: status:200`)
	f("12", `order=88-4123`, `order=88-*`)
	f("034", `order!=88-4123`)
	f("1", `a.io/name:cart`, `a.io/name:=cart`, `message:(order=88-4123)`)
	f("3", `connect : Unavailable`, `could not connect`, `could not connect: code = Unavailable`, `message:(could not connect)`)
	f("", `host=web`, `host:=WEB-*`, `user not found`, `status:{500 TO 503}`)
}

func TestHints(t *testing.T) {
	f := func(source, want string) {
		t.Helper()
		if hints := MustParse(source).Hints(); len(hints) != 1 || hints[0].Query != want || hints[0].Message == "" {
			t.Errorf("%s has the hints %q, want one with %s", source, hints, want)
		}
	}
	f(`reset or timeout`, `reset OR timeout`)
	f(`level:error and timeout and not disk`, `level:error AND timeout AND NOT disk`)
	f(`timeout|reset`, `(timeout OR reset)`)
	f(`timeout\|reset`, `(timeout OR reset)`)
	f(`timeout | reset`, `timeout OR reset`)
	f(`level:error,warn`, `level:(error OR warn)`)
	f(`level:in(error, warn)`, `level:(error OR warn)`)
	f(`level not in ("error", "warn")`, `NOT level:("error" OR "warn")`)
	f(`level=(error OR warn)`, `level:(error OR warn)`)
	f(`host LIKE 'web-%'`, `host=web-*`)
	f(`host=~web.*`, `host:/web.*/`)
	f(`level:error&&status:500`, `level:error AND status:500`)
	f(`conn.*reset`, `/conn.*reset/`)
	f(`^upstream`, `/^upstream/`)
	f(`88-\d+`, `/88-\d+/`)
	f(`/timeout/i`, `/(?i)timeout/`)
	f(`time?ut`, `/(?i)time.ut/`)
	f(`timout~2`, `timout`)
	f(`status:5xx`, `status:5??`)
	f(`host:"web-*"`, `host:web-*`)
	f(`path:\/api\/orders`, `path:"/api/orders"`)
	f(`"boom\nagain"`, `$"boom\nagain"`)
	f(`+timeout`, `timeout`)
	f(`timeout !disk`, `timeout -disk`)
	f(`-v timeout`, `NOT timeout`)
	f(`"id":7, "c":"NET"`, `"\"id\":7, \"c\":\"NET\""`)
	f(`exit -1`, `exit "-1"`)
	f(`GET /api/`, `GET "/api/"`)
	f(`path:/v1.2/`, `path:"/v1.2/"`)
	for _, source := range []string{`ip:10.*`, `com.example.*`, `"C:\temp\new"`, `C:\Users\sam`, `state:or x`, `/api/orders`, `error in (main)`, `"a or b"`} {
		if hints := MustParse(source).Hints(); hints != nil {
			t.Errorf("%s has the hints %q", source, hints)
		}
	}
}

func TestOtherToolsSyntaxIsRefusedWithOurSpelling(t *testing.T) {
	f := func(source, spelling, want string) {
		t.Helper()
		_, err := Parse(source)
		if bad, ok := errors.AsType[*Error](err); !ok || !strings.Contains(bad.Message, "write "+spelling+",") {
			t.Errorf("%s: got %v, want the spelling %s", source, err, spelling)
		}
		if got := found(t, spelling); got != want {
			t.Errorf("%s finds %q, want %q", spelling, got, want)
		}
	}
	f(`host=~"web-.*"`, `host:/^(?:web-.*)$/`, "0124")
	f(`host !~ "web/.*"`, `-host:/^(?:web\/.*)$/`, "01234")
	f(`host:~"prod"`, `host:/prod/`, "013")
	f(`level:!info`, `-level:info`, "012")
	f(`NOT _exists_:user`, `user:*`, "03")
	f(`_missing_:user`, `-user:*`, "124")
	f(`{level="error", host!="web-1-prod"} |= "time" !~ "\\d{9}"`, `level:="error" -host:="web-1-prod" *"time"* -/\d{9}/`, "1")
	f(`level:error |~ "reset"`, `/reset/`, "0")
	for _, source := range []string{`level:error | grep x`, `"a b"~3`, `@timestamp:[now-1h TO now]`, `time:>now-1h`, `n=[a TO b]`, `$"\q"`} {
		if _, err := Parse(source); err == nil {
			t.Errorf("%s is taken", source)
		}
	}
}

func TestAnyBytesCanBeWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.OneOf(rapid.String(), rapid.Map(rapid.SliceOf(rapid.Byte()), func(b []byte) string { return string(b) }))
		name, value := "n"+text.Draw(t, "name"), text.Draw(t, "value")
		r := line.Record{Fields: []line.Field{{Name: name, Value: value}}}
		for _, operator := range []string{":", ":=", "=="} {
			source := query.Quote(name) + operator + query.Quote(value)
			if n := MustParse(source).Filter; n.Field != name || n.Value != value || !n.Match(&r) || strings.Contains(source, "\n") {
				t.Fatalf("%s is read as %s", source, n)
			}
		}
	})
}

func TestFieldsAndRename(t *testing.T) {
	q := MustParse(`servce:a (order=1 OR -"servce"=b) message:x List<T> servce`)
	if got, want := q.Fields(), []Field{{"servce", false}, {"order", true}}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
	if got := q.Rename("servce", "my service"); got != `"my service":a (order=1 OR -"my service"=b) message:x List<T> servce` {
		t.Errorf("got %s", got)
	}
}
