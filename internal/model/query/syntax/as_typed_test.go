package syntax

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestPastedTextThatIsAlsoSyntaxFindsItsLine(t *testing.T) {
	for _, pasted := range []string{
		`localhost:8080`, `db-1.internal:5432`, `dial tcp redis:6379: refused`, `main.go:42`, `nginx:1.27-alpine`, `sha256:9f86d0`, `Name:"ann"`,
		`tcp src outside:10.1.2.3/80`, `got -5`, `-5`, `-0.25`, `drift -15ms`, `got -5, wanted 5`, `10:59:00 -04:00`, `make -C`, `-m 644`, `java -jar app.jar`,
		`ls -l -a`, `-DNDEBUG=1 -DTRIMMED=1`, `java -XX:+UseG1GC`, `404 NOT FOUND`, `NOT FOUND here`, `id IS NOT NULL`, `/api/`,
	} {
		r := &line.Record{Message: "before " + pasted + " after", Fields: fieldsOf("level error host web-1")}
		for _, source := range []string{pasted, "level:error " + pasted, "(" + pasted + ") host:web-1", "* | size | where " + pasted} {
			if !MustParse(source).Match(r) {
				t.Errorf("%s misses %q", source, r.Message)
			}
		}
		if source := "NOT (" + pasted + ")"; MustParse(source).Match(r) {
			t.Errorf("%s finds %q", source, r.Message)
		}
	}
}

func TestAPastedMinusFindsItsLineAfterAnyPunctuation(t *testing.T) {
	for _, before := range []string{"`", "“", "«", "$", "€", "1/", "a*", "~", "@", "#", "\u00a0", "（"} {
		for _, pasted := range []string{"-m 644", "-12"} {
			if message := "ran " + before + pasted + " ok"; !MustParse(pasted).Match(&line.Record{Message: message}) {
				t.Errorf("%s misses %q", pasted, message)
			}
		}
	}
}

func TestSyntaxGainsOnlyLinesThatSayWhatWasTyped(t *testing.T) {
	f := func(source, message, fields string) {
		t.Helper()
		if MustParse(source).Match(&line.Record{Message: message, Fields: fieldsOf(fields)}) {
			t.Errorf("%s finds %q with %q", source, message, fields)
		}
	}
	f(`status:500`, `upstream said status:500`, `status 502`)
	f(`status:500`, `status 500, status:5000`, ``)
	for _, source := range []string{`level:error`, `host:db`, `service:cart`, `"status":500`, `status:=500`, `status:*`, `status:>1`, `status:(500)`} {
		f(source, source, ``)
	}
	f(`timeout -4123`, `timeout for 88-4123`, ``)
	f(`-5`, `web-5 got -50`, ``)
	f(`down -5`, `café-5 down, узел-5 down`, ``)
	f(`-proxy timeout`, `kube-proxy timeout, café-proxy timeout, my_-proxy timeout, run --proxy timeout`, ``)
	f(`-proxy -v`, `kube-proxy -v`, ``)
	f(`level:error -proxy timeout`, `kube-proxy timeout`, `level error`)
	f(`error -debug`, `error in java -debug`, ``)
	f(`-debug`, `java -debug`, ``)
	f(`error -"debug"`, `error -debug`, ``)
	f(`error -level:debug`, `error -level:debug`, `level debug`)
	f(`payment NOT authorized`, `payment not authorized`, ``)
	f(`tag:(a -b)`, ``, `tag a-b`)
}

func TestAFilterThatMayBeTextStillRequiresItsField(t *testing.T) {
	if use := MustParse(`status:500 timeout`).Use("status"); !use.Required || use.Negated {
		t.Errorf("got %+v", use)
	}
}
