package syntax

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
)

func TestParse(t *testing.T) {
	f := func(source, want string) {
		t.Helper()
		q, err := Parse(source)
		if err != nil {
			t.Errorf("%s: %v", source, err)
		} else if got := q.Filter.String(); got != want {
			t.Errorf("%s was read as %s, want %s", source, got, want)
		}
	}
	fieldOrText := func(name, value string) string {
		operand := value
		if query.KindOf(value) == query.Untyped {
			operand = query.Quote(value)
		}
		return fmt.Sprintf(`(%q:%s OR (NOT %[1]q:* AND "%[1]s:%[3]s"))`, name, operand, value)
	}
	f(``, `*`)
	f(" \t\n", `*`)
	f(`* error`, `"error"`)
	f(`a b OR c AND d`, `(("a" AND "b") OR ("c" AND "d"))`)
	f(`a (b OR c)`, `("a" AND ("b" OR "c"))`)
	f(`(a)(b)`, `("a" AND "b")`)
	f(`NOT a -b NOT(c) -"d e"`, `((NOT "a" OR ("NOT a -b" AND /NOT a -b/)) AND (NOT "b" OR "a -b") AND NOT "c" AND NOT "d e")`)
	f(`NOT NOT a`, `"a"`)
	f(`a or b not c`, `("a" AND "or" AND "b" AND "not" AND "c")`)
	f(`ORDER NOTICE ANDROID`, `("ORDER" AND "NOTICE" AND "ANDROID")`)
	f("a\u00a0b", `("a" AND "b")`)
	f(`level:error message:"card declined"`, `("level":"error" AND "message":"card declined")`)
	f(`level:(error OR warn*)`, `("level":"error" OR "level":"warn"*)`)
	f(`status:(>=500 <600)`, `("status":>=500 AND "status":<600)`)
	f(`status:>= 500`, `"status":>=500`)
	f(`-level:debug`, `NOT "level":"debug"`)
	f(`k8s.pod-name:=web-17 @source:=""`, `("k8s.pod-name":="web-17" AND "@source":="")`)
	f(`host:=web* host:="web*"`, `("host":/(?s)^web.*$/ AND "host":="web*")`)
	f(`"user agent":curl "1st":*`, `("user agent":"curl" AND "1st":*)`)
	f(`"level": "error"`, `"level":"error"`)
	f(`time* *out* *out "reset by"* *"a b"*`, `("time"* AND *"out"* AND *"out" AND "reset by"* AND *"a b"*)`)
	f(`"time*" a*b`, `("time*" AND "a"*"b")`)
	f(`/5\d\d ms/ path:/^.api/`, `(/5\d\d ms/ AND "path":/^.api/)`)
	f(`(/a\/b/ OR /[^/]+[[:alpha:]/]/)`, `(/a\/b/ OR /[^/]+[[:alpha:]/]/)`)
	f(`"say \"hi\"" "C:\temp\new" "a\\"`, `("say \"hi\"" AND "C:\\temp\\new" AND "a\\")`)
	f(`url:https://example.com/a`, fieldOrText("url", "https://example.com/a"))
	f(`path:/api/orders`, fieldOrText("path", "/api/orders"))
	f(`ip:fe80::1 ip:::1 at:12:30:01`, "("+fieldOrText("ip", "fe80::1")+" AND "+fieldOrText("ip", "::1")+" AND "+fieldOrText("at", "12:30:01")+")")
	f(`db:1 cafe:beef`, "("+fieldOrText("db", "1")+" AND "+fieldOrText("cafe", "beef")+")")
	f(`(connect(fd, addr) OR x)`, `(("connect(fd," AND "addr)") OR "x")`)
	f(`/health OR /api/orders`, `("/health" OR "/api/orders")`)
	f(`GET /health - 200`, `("GET" AND "/health" AND "-" AND "200")`)

	for _, pasted := range strings.Fields(`88-4123 https://example.com/a?b=c&d=(e)#f file:///etc/hosts mailto:a@example.com
		2001:db8::1 fe80::1%eth0 ::1 [::1]:8080 fd00:1:2::/64 abcd:ef01:2345:6789:abcd:ef01:2345:6789 fd00:ec2:7
		::ffff:10.0.0.1 aa:bb:cc:dd:ee:ff 12:30:01 2027-01-05T10:00:00Z 10.0.0.1:8080 /api/orders /api/orders/ / //
		C:\Users\ann std::vector<int> error: --dry-run -> key="value", List<String> a->b abc== {"a":1} Foo.bar(Foo.java:12)
		ann@example.com >=500 =x`) {
		f(pasted, query.Quote(pasted))
	}
}

func TestParseErrors(t *testing.T) {
	f := func(source string, column int, message string) {
		t.Helper()
		var bad *Error
		if _, err := Parse(source); !errors.As(err, &bad) || bad.Column != column || !strings.Contains(bad.Message, message) {
			t.Errorf("%.40s: got %v, want %q at column %d", source, err, message, column)
		}
	}
	f(`é "open`, 3, "quote is never closed")
	f(`a (b OR c`, 3, "never closed")
	f(`a b)`, 4, "closes nothing")
	f(`()`, 2, "expected something")
	f(`a AND`, 6, "expected something")
	f(`a NOT`, 6, "expected something")
	f(`OR a`, 1, "each side")
	f(`a AND OR b`, 7, "each side")
	f(`status:>abc`, 9, "expected a number")
	f(`status:>`, 9, "expected a number")
	f(`host:=`, 7, "expected a value")
	f(`"host":`, 8, "expected a value")
	f(`"":a`, 1, "cannot be empty")
	f(`a /(b/`, 3, "missing closing )")
	f("ab\xff", 3, "invalid UTF-8")
	f(strings.Repeat("a", MaxLength+1), MaxLength+1, "bytes long")
	f(strings.Repeat("(", 10000), MaxDepth+2, "nest")
	f(strings.Repeat("a ", MaxLeaves+1), 2*MaxLeaves+1, "terms")
	f(`/a{999}/ /b{999}/ /c{999}/`, 19, "too costly")
}

// A query prints as one that parses to the same thing, and errors lie within it.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{`a OR -b:(c* "d\"")`, `x:>=1e3 /a[/]b/ y:=z f(x)`, `"a b":* *c*`, `got -5 a:b -c NOT d é`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, source string) {
		q, err := Parse(source)
		if bad := (*Error)(nil); err != nil {
			if !errors.As(err, &bad) || bad.Offset > len(source) {
				t.Fatalf("%q: %v", source, err)
			}
			return
		}
		if encoded, err := q.Encode(); err == nil {
			if _, err := encoded.Decode(); err != nil {
				t.Fatalf("%q gives a plan that nodes refuse: %v", source, err)
			}
		}
		printed := q.Filter.String()
		if again, err := Parse(printed); len(source) < 100 && (err != nil || again.Filter.String() != printed) {
			t.Fatalf("%q prints as %q, which gives %v, %v", source, printed, again, err)
		}
	})
}
