package loki_test

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// jsonEntry draws a line as JSON loggers write them, with each kind of member that ingest moves, rewrites or leaves out.
func (d dice) jsonEntry() entry {
	e := entry{time: origin + d.Int64N(59_000)*second/1000, labels: labels{"app": pick(d, "web", "ann")}}
	value := func() string {
		return pick(d, `"ann"`, `"paid"`, `""`, `"web"`, `"88-`+strconv.Itoa(d.IntN(9999))+`"`, `"a\n\tat test \"x\" c:\\rest"`, `"caf\u00e9 \u003cb\/"`,
			`"Café 日本"`, `"\u001b[31mred"`, "12", "-0.50", "true", "null", "{}", `[1, "a\nb"]`, `{"id":77,"to":{"user":"bo"}}`, "NaN")
	}
	var members []string
	add := func(key, value string) { members = append(members, `"`+key+`"`+pick(d, ":", ":", ": ")+value) }
	add(pick(d, "msg", "msg", "message", "log", "note"), pick(d, `"card timeout"`, `"user=cy took=3"`, value()))
	add(pick(d, "level", "severity"), pick(d, `"info"`, `"WARNING"`, "50"))
	add(pick(d, "ts", "time"), pick(d, time.Unix(0, e.time).UTC().Format(`"`+time.RFC3339Nano+`"`), fmt.Sprint(e.time/1e6), `"2023-11-14T22:00:00Z"`))
	for range d.IntN(4) {
		add(pick(d, "user", "user", "app", "order", "a.b", "traceId", "host", "status", `\u00e9`, ""), value())
	}
	d.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	e.text = pick(d, "{", "{", "{", " {\n", "saw {") + strings.Join(members, pick(d, ",", ", ")) + pick(d, "}", "}", "}", "}\n", "")
	return e
}

func TestAPushedLineReadsAndFiltersAsItsText(t *testing.T) {
	t.Parallel()
	c, d := start(t), newDice(t)
	pushed := make([]entry, 800)
	for i := range pushed {
		pushed[i] = d.jsonEntry()
		if i%5 == 0 {
			pushed[i].text = fmt.Sprintf("\x1b[%dmERRO\x1b[0m card timeout \x1b[1;36muser\x1b[0m=%s", 30+d.IntN(8), pick(d, "ann", "bo"))
		}
	}
	c.push(pushed...)
	for range 2 {
		for range *queries {
			c.checkPieceOfText(d, pushed)
		}
		c.seal()
	}
}

func (c *cluster) checkPieceOfText(d dice, pushed []entry) {
	piece := func() string {
		text := []rune(pick(d, pushed...).text)
		text = text[d.IntN(len(text)):]
		return string(text[:min(len(text), 1+d.IntN(pick(d, 6, 30)))])
	}
	text := piece()
	expr, negated := regexp.QuoteMeta(text), d.IntN(4) == 0
	filter := "= " + strconv.Quote(text)
	if d.IntN(3) == 0 {
		expr = pick(d, "(?i)"+expr, expr+"|"+regexp.QuoteMeta(piece()), "^"+expr, expr+".*}$")
		filter = "~ " + strconv.Quote(expr)
	}
	logs, re := "{} "+map[bool]string{false: "|", true: "!"}[negated]+filter, regexp.MustCompile(expr)
	var got, want []string
	for _, e := range pushed {
		if re.MatchString(e.text) != negated {
			want = append(want, e.text)
		}
	}
	for _, r := range c.results(c.get("query_range", "query", logs, "start", origin, "end", origin+60*second, "limit", 1000)) {
		for _, v := range r.Values {
			got = append(got, v[1].(string))
		}
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		lacking := slices.DeleteFunc(slices.Clone(want), func(text string) bool { return slices.Contains(got, text) })
		c.t.Fatalf("%s: got %d lines of %d, without %.1000s", logs, len(got), len(want), fmt.Sprintf("%q", lacking))
	}
	sums := c.results(c.get("query", "query", "sum(bytes_over_time("+logs+" [2m])) or vector(0)", "time", origin+60*second))
	if bytes := strconv.Itoa(len(strings.Join(want, ""))); sums[0].Value[1] != bytes {
		c.t.Fatalf("%s: got %v bytes, want %s", logs, sums[0].Value[1], bytes)
	}
}

func TestOnlyLogQLSeesThePushedText(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.push(entry{origin, `{"msg":"paid","user":"ann","coupon":null}`, labels{"app": "web"}}, entry{origin, `{"msg":"a \u003c b"}`, labels{"app": "web"}})
	for range 2 {
		c.expect(`query_range?query={app="web"} |= "ann"`, http.StatusOK, `\"coupon\":null`)
		for q, lines := range map[string]int{"*": 2, "msg": 0, "coupon": 0, "u003c": 0, "*oupo*": 0, "/msg/": 0, "ann | size | where line_bytes:=17": 1} {
			_, text := c.get("/api/v1/search", "q", q, "from", "2023-11-14T22:00:00Z", "to", "2023-11-14T23:00:00Z")
			if strings.Count(text, `"shard":`) != lines || strings.Contains(text, `\u0000`) || !strings.Contains(text, "summary") {
				t.Errorf("%s: want %d lines, got %s", q, lines, text)
			}
		}
		if _, text := c.get("/api/v1/fields", "from", "2023-11-14T22:00:00Z", "to", "2023-11-14T23:00:00Z"); !strings.Contains(text, `["app","user"]`) {
			t.Errorf("the fields are %s", text)
		}
		c.seal()
	}
}

func TestAHiddenFieldCannotBeNamed(t *testing.T) {
	t.Parallel()
	c := start(t)
	for _, call := range [][3]string{
		{"search", "q", `$"\x00skeleton":*`}, {"search", "q", `* | json | where $"\x00text":a`}, {"search", "q", `* | rename $"\x00text" as a`},
		{"search", "q", `* | json $"\x00text"`}, {"search", "q", `* | extract /(?P<a>.+)/ from $"\x00text"`}, {"search", "q", `* | math $"\x00time" as a`},
		{"stats", "q", `* | stats values($"\x00time")`}, {"fields", "field", "\x00skeleton"}, {"count", "by", "\x00time"},
	} {
		if status, text := c.get("/api/v1/"+call[0], call[1], call[2]); status != http.StatusBadRequest || !strings.Contains(text, "reserved") {
			t.Errorf("%q: got %d %s", call, status, text)
		}
	}
}

func TestALineFilterSeesTheValuesOfAnotherProtocolsLine(t *testing.T) {
	t.Parallel()
	c := start(t)
	if status, text := c.do(http.MethodPost, "/api/v1/ingest", []byte(`{"time":"2023-11-14T22:20:01Z","msg":"paid","user":"ann"}`)); status != http.StatusOK {
		t.Fatal(status, text)
	}
	c.expect(`query_range?query={} |= "ann" |= "paid" | json | __error__=""`, http.StatusOK, `"paid"`)
	c.expect(`query_range?query={} != "ann"`, http.StatusOK, `"result":[]`)
}

func TestAMaskChangesOnlyItsMatchesInAPushedText(t *testing.T) {
	t.Parallel()
	c := start(t)
	settings := `{"settings": "{rules: [{mask: 'sk-[0-9]+', with: KEY}, {mask: hunter2, with: PASS}]}", "confirm": true}`
	if status, text := c.do(http.MethodPost, "/api/v1/admin/apply", []byte(settings)); status != http.StatusOK {
		t.Fatal(status, text)
	}
	var masked []entry
	for i, text := range []string{
		`{"msg":"paid sk-1","user":"ann","user":"bo"}`,
		`{"msg":"paid","key":"sk-1 a","key":7,"key":"hunter2","key":7}`,
		`{"msg":"sk-2 hunter2","user":"cy","to":{"user":1,"user":true},"ts":"2023-11-14T22:20:00Z"}`,
		`{"msg":"sk-3", "level":"WARNING", "note":"caf\u00e9", "\u00e9":null}`,
	} {
		c.push(entry{origin + int64(i), text, labels{"app": "web"}})
		masked = append(masked, entry{text: regexp.MustCompile(`sk-\d`).ReplaceAllString(strings.ReplaceAll(text, "hunter2", "PASS"), "KEY")})
	}
	d := newDice(t)
	for range 100 {
		c.checkPieceOfText(d, masked)
	}
}
