package rules

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestAMaskCoversCopiesAndNothingElse(t *testing.T) {
	for _, c := range []struct {
		mask       string
		sent, want line.Record
	}{
		{`password=\S+`, record("admin failed", "user", "admin", "password", "admin"), record("admin failed", "user", "admin", "password", "#")},
		{`password=\S+`, record("password=admin", "user", "admin"), record("#", "user", "admin")},
		{`(?i)card\W+\d{4}`, record("", "pay.Card", "12345678"), record("", "pay.Card", "#5678")},
		{`^\d{4}$`, record("pin=1234 of 12345", "pin", "1234"), record("pin=# of 12345", "pin", "#")},
		{`\S+:\S+@mail`, record("", "mail", "ann@mail"), record("", "mail", "ann@mail")},
		{`postgres://\S+`, record("to postgres://a:b@c", "service", "postgres"), record("to #", "service", "postgres")},
		{`body .*`, record("body error 1", "level", "error", "try", "1"), record("#", "level", "error", "try", "1")},
		{`\w+@\w+`, record("to ann@x", "user", "ann"), record("to #", "user", "ann")},
		{`^tok-\w+$`, record("got tok-a1. See /reset/tok-a1/now?x", "t", "tok-a1"), record("got #. See /reset/#/now?x", "t", "#")},
		{`password=\S+`, record("bad password: sesame.", "password", "sesame"), record("bad password: #.", "password", "#")},
		{`/reset/\S+`, record("GET /reset/Zq8x71/orders", "code", "Zq8x71", "table", "orders"), record("GET #", "code", "#", "table", "orders")},
		{`word is \S+`, record("the word is sesame.", "word", "sesame"), record("the #", "word", "#")},
		{`http://\S+`, record("to http://web-17/a", "host", "web-17"), record("to #", "host", "web-17")},
		{`\w+@\S+`, record("to root@db1.example.com", "host", "db1.example.com"), record("to #", "host", "db1.example.com")},
		{`10\.\S+`, record("from 10.1.22.3", "version", "1.22.3"), record("from #", "version", "1.22.3")},
		{`user=\S+`, record("in", "user", "www", "user_2", "ann"), record("in", "user", "#", "user_2", "#")},
		{`service_name=\S+`, record("up", "service_name", "pay", "service", "pay"), record("up", "service_name", "#", "service", "#")},
		{`\bservice=\S+`, record("up", "service", "pay", "service_name", "pay"), record("up", "service", "#", "service_name", "#")},
		{`hostname=\S+`, record("up", "host", "a", "hostname", "b", "host_2", "b"), record("up", "host", "a", "hostname", "#", "host_2", "#")},
		{`user=\S+`, record("in", "user", "pg", "service", "pg"), record("in", "user", "#", "service", "pg")},
		{`pg://\S+`, record("to pg://a", "service.name", "pg", "service", "pg"), record("to #", "service.name", "pg", "service", "pg")},
		{`user=\S+`, record("in", "user", "error", "level", "error", "host", "error"), record("in", "user", "#", "level", "error", "host", "error")},
		{`(lvl|hostname)=\S+`, record("in", "lvl", "a", "level", "a", "hostname", "b", "host", "b"), record("in", "lvl", "#", "level", "#", "hostname", "#", "host", "#")},
		{`(Basic|Bearer) \S+`, record("Basic YWbR+t/cw== status=401", "YWbR+t/cw", "=", "status", "401"), record("# status=401", "#", "#", "status", "401")},
		{`\w{8,}=`, record("got YWbRtaWcw= n=1", "YWbRtaWcw", "", "n", "1"), record("got # n=1", "#", "", "n", "1")},
		{`Bearer \S+`, record("in", "auth", "Bearer", "YWbRcw", "=", "ref", ""), record("in", "auth", "Bearer", "#", "=", "ref", "")},
		{`word is \S+`, record("word is hunter=22x", "hunter", "22x"), record("#", "#", "#")},
		{`Bearer \S+`, record("in", "auth", "Bearer", "v1.YWRtaW46czNjcjN0cGE", ""), record("in", "auth", "Bearer", "#", "")},
		{`Basic \S+`, record("in", "plan", "Basic", "comment", ""), record("in", "plan", "Basic", "comment", "")},
		{`token[=: ]+\S+`, record("bad token", "err", "", "parentTraceId", "", "client_ipv6", ""), record("bad token", "err", "", "parentTraceId", "", "client_ipv6", "")},
		{`Basic \S+`, record("Basic", "operator", "=", "X-B3-TraceId", "", "xForwardedFor", ""), record("Basic", "operator", "=", "X-B3-TraceId", "", "xForwardedFor", "")},
		{`login \S+ pin=\S+`, record("login ann pin=1234", "pin", "1234"), record("#", "pin", "#")},
		{`\s\w*key=\S+`, record("a db_key=b", "db_key", "b"), record("a#", "db_key", "#")},
		{`body .*`, record("body status=new", "status", "200"), record("#", "status", "200")},
		{`\spassword=\S+`, record("in", "password", "a", "db_password", "b"), record("in", "password", "#", "db_password", "b")},
		{`[ ?&]token=[^ &]+[ &]`, record("in", "token", "a"), record("in", "token", "#")},
		{`,"pin":"\w+"`, record("in", "pin", "a"), record("in", "pin", "#")},
		{`"card": ?\{[^}]*\}`, record("in", "a.card.number", "b", "card.cvv", "123", "cards.n", "c"), record("in", "a.card.number", "#", "card.cvv", "#", "cards.n", "c")},
		{`key=\S+`, record("monkey=a", "cache_key", "b"), record("mon#", "cache_key", "#")},
		{`\bkey=\S+`, record("", "key", "a", "cache_key", "b", "monkey", "c"), record("", "key", "#", "cache_key", "b", "monkey", "c")},
	} {
		got := c.sent
		if runOf(t, Rule{Mask: c.mask, With: new("#")}).Apply(&got); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s on %v: got %v", c.mask, c.sent, got)
		}
	}
}

func TestALongArrayInAMaskedLineTakesLittleMemory(t *testing.T) {
	r := record("upload 7 failed for ann@x", "data", "["+strings.Repeat("12,", 1<<20)+`"ann@x"]`)
	run := runOf(t, Rule{Mask: `\w+@\w+`})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run.Apply(&r)
	runtime.ReadMemStats(&after)
	if took := int(after.TotalAlloc - before.TotalAlloc); took > 8*r.Size() || strings.Contains(fmt.Sprint(r), "ann") {
		t.Errorf("%d bytes took %d", r.Size(), took)
	}
}

// Numbering each name by trial would take days.
func TestManyNamesAreMaskedAlike(t *testing.T) {
	var r line.Record
	for i := range 50_000 {
		r.Fields = append(r.Fields, line.Field{Name: fmt.Sprint("user", i, "@x"), Value: "1"})
	}
	runOf(t, Rule{Mask: `\w+@x`, With: new("#")}).Apply(&r)
	if first, last := r.Fields[0].Name, r.Fields[len(r.Fields)-1].Name; first != "#" || last != "#_50000" {
		t.Errorf("got %s to %s", first, last)
	}
}

func TestALineThatRepeatsItselfWithoutEndIsMasked(t *testing.T) {
	r := record(strings.Repeat("a ", 200_000))
	for i := range 500 {
		r.Fields = append(r.Fields, line.Field{Name: fmt.Sprint(i), Value: strings.Repeat("a ", i+1)})
	}
	if runOf(t, Rule{Mask: `a`, With: new("#")}).Apply(&r); strings.Contains(fmt.Sprint(r), "a") {
		t.Error("some text is left")
	}
}

func TestARuleDropsNoLineThatItsSearchSpares(t *testing.T) {
	critical := record("", "level", "fatal", "severity", "CRITICAL")
	for match, want := range map[string]bool{"-level:(error OR critical)": false, "level!=critical": false, "level:critical": false, "-level:alert": true} {
		if got := runOf(t, Rule{Match: match, Drop: true}).Apply(&critical).Dropped; got != want {
			t.Errorf("%s: got %v", match, got)
		}
	}
}

func TestARuleReadsLevelsAsASearchDoes(t *testing.T) {
	warning, critical := record("", "level", "warn", "level_original", "WARNING"), record("", "level", "fatal", "level_original", "CRITICAL")
	for match, want := range map[string][2]bool{
		"level:warning": {true, false}, "level=critical": {false, true}, "level!=warning": {false, true},
		"-level:(warning OR error OR critical)": {false, false}, "* | where level:critical": {false, true},
	} {
		run := runOf(t, Rule{Match: match, Drop: true})
		if got := [2]bool{run.Apply(&warning).Dropped, run.Apply(&critical).Dropped}; got != want {
			t.Errorf("%s: got %v", match, got)
		}
	}
}
