package normal_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/loki"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/otlp"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

type route func(b *normal.Builder, body string) error

func byJSON(b *normal.Builder, body string) error   { b.JSONLines(body); return nil }
func bySyslog(b *normal.Builder, body string) error { syslog.Add(b, body, "peer"); return nil }

// byLoki takes labels, and byOTLP a resource and a record's attributes, each as "name=value name=value".
func byLoki(labels string) route {
	return func(b *normal.Builder, text string) error {
		quoted := strings.ReplaceAll(text, `"`, `\"`)
		return loki.DecodeJSON(b, `{"streams":[{"stream":{`+spell(labels, `"`, `":"`, `"`)+`},"values":[["1799143200000000000","`+quoted+`"]]}]}`)
	}
}

func byOTLP(resource, attributes string) route {
	list := func(pairs string) string {
		return `"attributes":[` + spell(pairs, `{"key":"`, `","value":{"stringValue":"`, `"}}`) + `]`
	}
	return func(b *normal.Builder, text string) error {
		record := `{"timeUnixNano":"1799143200000000000","body":{"stringValue":"` + text + `"},` + list(attributes) + `}`
		return otlp.DecodeJSON(b, `{"resourceLogs":[{"resource":{`+list(resource)+`},"scopeLogs":[{"logRecords":[`+record+`]}]}]}`)
	}
}

func spell(pairs, before, between, after string) string {
	var spelled []string
	for pair := range strings.FieldsSeq(pairs) {
		spelled = append(spelled, before+strings.Replace(pair, "=", between, 1)+after)
	}
	return strings.Join(spelled, ",")
}

// expectValues checks fields given as "name=value name=value". An empty value stands for an absent field.
func expectValues(t *testing.T, decode route, body, want string) {
	t.Helper()
	records, err := intaketest.Decode(t, decode, body)
	if err != nil || len(records) != 1 {
		t.Fatalf("%q gives %v (%v)", body, records, err)
	}
	for pair := range strings.FieldsSeq(want) {
		name, value, _ := strings.Cut(pair, "=")
		if got, _ := records[0].Field(name); got != value {
			t.Errorf("%q\n got %s\nwant %s", body, intaketest.Format(records...), pair)
		}
	}
}

func TestALinesOriginOutranksItsContent(t *testing.T) {
	t.Parallel()
	f := func(decode route, body, want string) { t.Helper(); expectValues(t, decode, body, want) }
	const cart = "service=cart service_2=billing"
	f(byOTLP("service.name=cart", "service=billing"), "failed", cart+" service.name=cart")
	f(byOTLP("service.name=cart", "service.name=billing"), "failed", cart+" service.name=cart service.name_2=billing")
	f(byOTLP("service.name=cart", "service_name=billing"), "failed", "service=cart service_name=cart service_name_2=billing")
	f(byOTLP("service.name=cart", ""), "failed service_name=billing try=1", cart+" service_name=cart service_name_2=billing")
	f(byOTLP("service.name=unknown_service:java", "service=billing"), "failed", "service=billing service_2=")
	f(byOTLP("service.name=cart", "service=cart"), "failed", "service=cart service_2=")
	f(byOTLP("host.name=web k8s.node.name=node", "hostname=db"), "failed", "host=web host_2=db hostname=db")
	f(byOTLP("host.name=web k8s.node.name=node", ""), "failed", "host=web host_2=")
	f(byOTLP("k8s.pod.name=a", "k8s.pod.name=b"), "failed", "k8s.pod.name=a k8s.pod.name_2=b")
	f(byJSON, `{"body":"failed","attributes":{"service":"billing"},"resource":{"attributes":{"service.name":"cart"}}}`, cart)

	f(byLoki("service_name=cart"), `{"msg":"failed","service":"billing"}`, cart)
	f(byLoki("service=cart"), "ERROR failed service=billing try=1", cart)
	f(byLoki("service=cart"), `{"service":"billing","n":NaN}`, cart)
	f(byLoki("pod=a"), `{"pod":"b","msg":"evicted pod=c try=1"}`, `pod=a pod_2=["b","c"]`)

	f(bySyslog, "<14>1 - web pay - - - connected host=db app=sql", "host=web host_2=db app=pay app_2=sql")
	f(byJSON, "Jan  1 00:00:00 web pay[7]: connected host=db port=1", "host=web host_2=db")
	f(byJSON, `[pod/web-7/app] {"msg":"evicted","pod":"cart-0"}`, "pod=web-7 pod_2=cart-0")
	f(byJSON, `{"time":"2027-01-01T00:00:00Z","level":"info","service":"cart","msg":"failed service=billing try=1"}`, cart)

	flag := "{" + string(normal.AppendOriginMember(nil, line.Field{Name: "service", Value: "cart"}))
	f(byJSON, flag+`"service":"billing"}`, cart)
	f(byJSON, flag+`"serviceName":"billing"}`, cart)
	f(byJSON, flag+`"labels":{"service":"billing"},"line":"failed","timestamp":"2027-01-01T00:00:00Z"}`, cart)
	f(byJSON, flag+`"id":"`+line.ID{}.String()+`","shard":1,"message":"m","fields":{"service":"billing"}}`, "service=billing service_2=")
}

func TestTheProgramsLevelOutranksItsTransports(t *testing.T) {
	t.Parallel()
	f := func(decode route, body, want string) { t.Helper(); expectValues(t, decode, body, want) }
	journal := func(members, text string) string {
		return `{"__REALTIME_TIMESTAMP":"1798761600000000",` + members + `,"MESSAGE":"` + strings.ReplaceAll(text, `"`, `\"`) + `"}`
	}
	for text, level := range map[string]string{
		`E0101 00:00:00.000100     812 pod.go:12] "Pod cannot start"`: "error",
		`time="2027-01-01T00:00:00Z" level=error msg="not pulled"`:    "error",
		`{"level":50,"msg":"declined"}`:                               "error",
		"2027-01-01 00:00:00 ERROR declined":                          "ERROR",
		"Fri Jan  1 00:00:00 UTC 2027 ERROR declined":                 "ERROR",
		"[WRN] slow":                            "warn",
		"DEBUG no error here":                   "DEBUG",
		"declined level=error order=77":         "error",
		"INFO up":                               "info",
		"no error here":                         "info",
		"alert fired severity=critical team=db": "info",
		"upgraded level=gold user=ann":          "info",
	} {
		want := "level=" + level
		f(byJSON, journal(`"PRIORITY":"6","_TRANSPORT":"stdout"`, text), want+" PRIORITY=6 level_2=")
		f(byJSON, journal(`"severity":"info","facility":"daemon"`, text), want)
		f(byJSON, journal(`"log":{"level":"informational","syslog":{"facility":{"code":3}}}`, text), want)
		f(bySyslog, "<30>1 2027-01-01T00:00:00Z h a - - - "+text, want)
		f(byLoki("level=info"), text, want)
	}
	f(bySyslog, "<13>1 - h a - - - SEVERE down", "level=error level_original=SEVERE level_2=notice")
	f(byLoki("level=info"), `{"level":"error","msg":"down"}`, "level=error level_2=info")
	f(byLoki("level=info"), `{"level":"info","severity":"critical","msg":"fired"}`, "level=info level_2=")
	f(byJSON, journal(`"PRIORITY":"3","CONTAINER_ID":"c"`, "INFO up"), "level=INFO")
	f(byJSON, journal(`"PRIORITY":"3","CONTAINER_ID":"c","level":"info"`, "up"), "level=info")
	f(byJSON, `{"log":"`+strings.ReplaceAll(journal(`"PRIORITY":"6"`, "ERROR down"), `"`, `\"`)+`"}`, "level=ERROR")

	// These senders chose their levels.
	f(byJSON, journal(`"PRIORITY":"3","_TRANSPORT":"kernel"`, "INFO: task blocked"), "level=error")
	f(bySyslog, "<3>1 - h kernel - - - INFO: task blocked", "level=error")
	f(byJSON, `{"level":"info","facility":"warehouse","msg":"ERROR is the last state"}`, "level=info")
	f(byLoki("level=warn"), "ERROR down", "level=warn")
}

func TestALevelThatMeansNoneHidesNoOther(t *testing.T) {
	t.Parallel()
	for _, none := range []string{`"level":""`, `"level":"UNKNOWN"`, `"severity":"DEFAULT"`, `"detected_level":"unknown"`, `"level":"-"`} {
		expectValues(t, byJSON, `{"time":"2027-01-01T00:00:00Z",`+none+`,"msg":"ERROR down"}`, "level=ERROR level_original=")
		expectValues(t, byJSON, `{`+none+`,"levelname":"WARNING","msg":"slow"}`, "level=warn")
		expectValues(t, byJSON, `{"log":"{`+strings.ReplaceAll(none+`,"msg":"ERROR down"`, `"`, `\"`)+`}"}`, "level=ERROR")
	}
	expectValues(t, byJSON, `{"severity":"DEFAULT","msg":"up"}`, "level=DEFAULT")
}

func TestALevelIsStoredWithoutItsColours(t *testing.T) {
	t.Parallel()
	expectValues(t, byJSON, `{"level":"\u001b[31merror\u001b[39m"}`, "level=error level_original=")
	expectValues(t, byJSON, `{"level":"\u001b[33mWARNING\u001b[0m "}`, "level=warn level_original=WARNING")
	expectValues(t, byJSON, `{"severity":"INFO "}`, "level=INFO")
}

func TestKubernetesRecordsHaveLevelsAndFields(t *testing.T) {
	t.Parallel()
	const record = `{"ts":1798761600000.123,"caller":"job/job.go:620","msg":"synced"`
	for members, level := range map[string]string{`,"v":0`: "info", `,"v":4,"err":"x"`: "info", `,"err":"x"`: "error", "": "error", `,"v":"1.2"`: "", `,"level":"warn"`: "warn"} {
		expectValues(t, byJSON, record+members+"}", "level="+level)
	}
	expectValues(t, byJSON, `{"ts":"2027-01-01T00:00:00Z","caller":"main.go:3","msg":"called","err":"nil"}`, "level=")
	expectValues(t, byJSON, `{"ts":1798761600.123,"caller":"main.go:3","msg":"called"}`, "level=")

	const head = "I0101 00:00:00.000100     812 evict.go:627] "
	for _, decode := range []route{byJSON, byLoki("level=warn"), func(b *normal.Builder, text string) error { return bySyslog(b, "<30>1 - h a - - - "+text) }} {
		expectValues(t, decode, head+`"Evicted" pod="shop/cart-0"`, "pod=shop/cart-0")
		expectValues(t, decode, head+`"Set a=b" try=1`, "a= try=1")
		expectValues(t, decode, head+`"Failed" try=1 err=<`, "err= try=1")
		expectValues(t, decode, head+`Setting size=3`, "size=")
	}
}

func TestEachSourceOfATimeOutranksTheNext(t *testing.T) {
	t.Parallel()
	const protocol, record, text, seen = "2027-01-05T10:00:00Z", "2026-12-31T23:59:51Z", "2026-12-31T23:59:52Z", "2026-12-31T23:59:53Z"
	collected := func(attributes string) route {
		return func(b *normal.Builder, body string) error {
			when, _ := b.ParseTime(seen)
			b.AddJSON("{" + attributes + "}")
			b.SetMessage(body)
			b.SetObservedTime(when.Nanos)
			b.End()
			return nil
		}
	}
	f := func(decode route, body, want string) {
		t.Helper()
		records, err := intaketest.Decode(t, decode, body)
		if got := intaketest.Format(records...); err != nil || !strings.HasPrefix(got, want+"|") {
			t.Errorf("%q gives %s (%v), want the time %s", body, got, err, want)
		}
	}
	const both = `{"time":"` + record + `","msg":"` + text + ` INFO up"}`
	f(byLoki("app=a"), both, protocol)
	f(byOTLP("", "time="+record), text+" INFO up", protocol)
	f(bySyslog, "<14>1 "+protocol+" h a - - - "+both, protocol)
	f(byJSON, both, record)
	f(collected(`"time":"`+record+`"`), text+" INFO up", record)
	f(collected(""), text+" INFO up", text)
	f(collected(""), "2026-12-31 23:59:52 INFO up", seen)
	f(byJSON, "INFO up", intaketest.Arrival.Format(time.RFC3339))
}

// A request with no key gets its IDs from its lines' sizes, which must be those that the previous release found.
func TestLateFieldsCountInNoSize(t *testing.T) {
	t.Parallel()
	const text = "ERROR declined order=77 tenant=acme"
	const body = `{"time":"2027-01-01T00:00:00Z","PRIORITY":"6","order":"1","message":"` + text + `"}`
	options := normal.Options{InputBytes: len(body), Header: line.Field{Name: "tenant", Value: "shop"}}
	n, err := normal.Run(options, func(b *normal.Builder) error { return byJSON(b, body) }, func(c normal.Chunk) error {
		if want := len(text + "PRIORITY6order1levelinfo"); c.Sizes[0] != want || len(c.Records[0].Fields) != 6 {
			t.Errorf("%v has the size %d, want %d", c.Records[0], c.Sizes[0], want)
		}
		return nil
	})
	if n != 1 || err != nil {
		t.Errorf("%d lines, %v", n, err)
	}
}
