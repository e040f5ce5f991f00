package syntax

import (
	"strings"
	"testing"
)

// want is "" for a habit that we have no spelling for.
func TestOtherToolsHabitsGetAHint(t *testing.T) {
	for _, c := range [][2]string{
		{`level=error&&service=payments`, `level=error AND service=payments`},
		{`(level=warn||level=info) disk`, `(level=warn OR level=info) disk`},
		{`level:error & timeout`, `level:error AND timeout`},
		{`level=>error`, `level:(error OR fatal)`},
		{`level:"a&&b"&&status>=500`, `level:"a&&b" AND status>=500`},
		{`level:error&& disk`, `level:error AND disk`},
		{`level:error &&disk`, `level:error  AND disk`},
		{`level!=info&&(a OR b)`, `level!=info AND (a OR b)`},
		{`level:(error||warn)`, `level:(error OR warn)`},
		{`level=error,warn`, `level:(error OR warn)`},
		{`level != error|warn`, `-level:(error OR warn)`},
		{`status=5xx`, `status=5??`},
		{`host="web-*"`, `host=web-*`},
		{`host=web.*prod`, `host:/web.*prod/`},
		{`service=/pay.*/`, `service:/pay.*/`},
		{`service!=/pay.*/`, `-service:/pay.*/`},
		{`level>=warn`, `level:(warn OR error OR fatal)`},
		{`level < INFO`, `level:(trace OR debug)`},
		{`level>warning`, `level:(error OR fatal)`},
		{`level>=ERR`, `level:(error OR fatal)`},
		{`level>=notice`, ``},
		{`day>=2026-03-01`, ``},
		{`day > "2026-03-01"`, ``},
		{`size>10MB`, ``},
		{`level="error", service="a, b"`, `level="error" service="a, b"`},
		{`level=error,service=payments,status>499`, `level=error service=payments status>499`},
		{`level=error|level=warn`, `level=error OR level=warn`},
		{`level:error, timeout`, `level:error timeout`},
		{`{service=cart}`, `service=cart`},
		{`{service=cart, level!=info} slow`, `service=cart level!=info slow`},
		{`service=cart != "slow"`, `service=cart -*"slow"*`},
		{`sum(rate({service="cart"}[5m]))`, ``},
		{`*:*`, `*`},
		{`status:(500 404)`, `status:(500 OR 404)`},
		{`level:(error, warn)`, `level:(error OR warn)`},
		{`level!=("error","warn")`, `-level:("error" OR "warn")`},
		{`level:[error, warn]`, `level:(error OR warn)`},
		{`status:[500..599]`, `status:[500 TO 599]`},
		{`status=500-599`, `status:[500 TO 599]`},
		{`status:500 TO 599`, `status:[500 TO 599]`},
		{`status BETWEEN 500 AND 599`, `status:[500 TO 599]`},
		{`level :error`, `level:error`},
		{`timeout~`, `timeout`},
		{`\btimeout\b`, `/\btimeout\b/`},
		{`\<timeout\>`, `/\btimeout\b/`},
		{`(?i)TIMEOUT`, `/(?i)TIMEOUT/`},
		{`[Tt]imeout`, `/[Tt]imeout/`},
		{`level<>info`, `level!=info`},
		{`level !== 'info'`, `level!='info'`},
		{`status=>500`, `status>=500`},
		{`level eq error`, `level=error`},
		{`status GTE 500`, `status>=500`},
		{`path contains "api"`, `path:*"api"*`},
		{`service ~ "ca.t"`, `service:/ca.t/`},
		{`service~cart`, `service:/cart/`},
		{`service=cart|="slow"`, `service=cart *"slow"*`},
		{`"a b"|"c"`, `("a b" OR "c")`},
		{`.level == "error"`, `level == "error"`},
		{`service:{cart,payments}`, `service:(cart OR payments)`},
		{`service in ("cart")`, `service:("cart")`},
		{`status=5..`, `status=5??`},
		{`status=500+`, `status:(>=500)`},
		{`status:50[0-3]`, `status:/50[0-3]/`},
		{`service:pay%`, `service:pay*`},
		{`service like pay%`, `service=pay*`},
		{`time(out|r)`, `/time(out|r)/`},
		{`er{1,2}or`, `/er{1,2}or/`},
		{`user IS NOT NULL`, `user:*`},
	} {
		if hints := MustParse(c[0]).Hints(); len(hints) != 1 || hints[0].Query != c[1] || hints[0].Message == "" {
			t.Errorf("%s has the hints %q, want one with %s", c[0], hints, c[1])
		}
	}
}

func TestPlainQueriesGetNoHint(t *testing.T) {
	for _, source := range []string{
		`order=88-4123`, `order:1234-5678`, `day:2026-03-01`, `month=2000-03`, `List<String>`, `Map<K,V> x`, `a->b`, `sshd[123]: x`, `a[i]`, `[main] x`,
		`"a&&b"`, `cmd:"a && b"`, `/a||b/`, `path:/a&&b/`, `a && b`, `(a)&&(b)`, `path=/api/orders`, `https://a.io/b?c=1&d=2`, `state=or x`, `user=""`,
		`status:(>=500 <600)`, `level:(error || warn)`, `message:(disk full)`, `took>=1.5s`, `(took>"1s")`, `value is null`, `dir=C:\bin`, `key=>value`,
		`serveur ne répond pas`, `pour le client`, `disk=95%`, `file contains errors`, `v={"a":1,"b":2}`,
	} {
		if hints := MustParse(source).Hints(); hints != nil {
			t.Errorf("%s has the hints %q", source, hints)
		}
	}
}

func TestAComparisonOfLevelsGetsTheHintForLevels(t *testing.T) {
	for _, source := range []string{`level>=warning`, `NOT level >= "WARNING"`, `level>=critical`, `level>fatal`, `* | where level<err`} {
		if hints := MustParse(source).Hints(); len(hints) != 1 || !strings.Contains(hints[0].Message, "comparison of levels") {
			t.Errorf("%s: %+v", source, hints)
		}
	}
}
