package intake_test

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// cutsFile holds the batches into which release b2e3646 cut each request of
// keyedRequests. It is written by running this file in that release's tree, with
// -write-cuts, and never by a later one.
const cutsFile = "testdata/cuts.txt"

var (
	writeCuts  = flag.Bool("write-cuts", false, "write "+cutsFile)
	randomCuts = flag.Int("random-cuts", 60, "how many keyed requests have random members")
)

// pair is a JSON member, with its value as JSON.
type pair struct{ name, value string }

const sentTime = `"2027-01-05T10:00:00.5Z"`

// oddMembers has something for each rule that changes a record's size.
var oddMembers = []pair{
	{"time", sentTime}, {"time", "0.25"}, {"time", "250000000"}, {"@timestamp", sentTime}, {"ts", "1799143200"}, {"timestamp", `"2019-01-01 00:00:00"`},
	{"@timestamp", `"1970-01-01T00:00:00Z"`}, {"date", `"17.03.2026 09:00:00"`}, {"eventTime", sentTime}, {"t", `{"$date":` + sentTime + `}`},
	{"timestamp", `{"seconds":1799143200,"nanos":5}`}, {"__REALTIME_TIMESTAMP", `"1799143200000000"`}, {"Time", `"Jan  5 10:00:00"`},
	{"message", `"ERROR declined order=77 user=ann"`}, {"msg", `"level=warn a=1 b=2"`}, {"log", `"{\"level\":\"error\",\"order\":77}"`},
	{"MESSAGE", "[104,101,108,108,111,33]"}, {"fields", `{"message":"inner"}`}, {"body", `{"text":"inner"}`}, {"line", `"WARN inner"`},
	{"level", `"WARNING"`}, {"level", "30"}, {"level", "1"}, {"level", `"gold"`}, {"levelname", `"ERROR"`}, {"PRIORITY", `"3"`}, {"severity", `"fail"`},
	{"severity_number", "17"}, {"s", `"E"`}, {"level_original", `"x"`}, {"host", `"a"`}, {"hostname", `"b"`}, {"service.name", `"cart"`},
	{"traceId", `"CvdlGRbNQ92ESOshHIAxnQ=="`}, {"trace_id", `"CvdlGRbNQ92ESOshHIAxnQ=="`}, {"a", "1"}, {"a", "2"}, {"a_2", "3"}, {"", "4"},
	{"took", "NaN"}, {"_source", `{"message":"inner","b":1}`}, {"doc", `{"message":"inner","b":1}`}, {"attributes", `{"k":"v"}`},
	{"bytes", `"Y2FyZCBkZWNsaW5lZA=="`}, {"deep", strings.Repeat(`{"a":`, 33) + "1" + strings.Repeat("}", 33)},
}

func object(members []pair) string {
	var texts []string
	for _, m := range members {
		texts = append(texts, strconv.Quote(m.name)+":"+m.value)
	}
	return "{" + strings.Join(texts, ",") + "}"
}

func otlpRecord(members []pair, own string) string {
	var attributes []string
	for _, m := range members {
		kind, value := "stringValue", m.value
		if m.name == "bytes" {
			kind = "bytesValue"
		} else if value[0] != '"' {
			value = strconv.Quote(value)
		}
		attributes = append(attributes, fmt.Sprintf(`{"key":%q,"value":{%q:%s}}`, m.name, kind, value))
	}
	return "{" + own + `"attributes":[` + strings.Join(attributes, ",") + "]}"
}

// routes put the members of one line into a request with count such lines.
var routes = []struct {
	name, path string
	body       func(members []pair, count int) string
}{
	{"json", ingestPath, func(m []pair, count int) string { return strings.Repeat(object(m)+"\n", count) }},
	{"bulk", "/logs/_bulk", func(m []pair, count int) string {
		return strings.Repeat(`{"update":{"_id":"1"}}`+"\n"+object(m)+"\n", count)
	}},
	{"loki", "/loki/api/v1/push", func(m []pair, count int) string {
		entry := `["1799143200500000000",` + strconv.Quote(object(m)) + "]"
		return `{"streams":[{"stream":{"level":"info","a":"0"},"values":[` + strings.Repeat(entry+",", count-1) + entry + "]}]}"
	}},
	{"otlp", "/v1/logs", func(m []pair, count int) string {
		own := [...]string{
			`"timeUnixNano":"1799143200500000000","severityNumber":17,"severityText":"40","body":{"bytesValue":"RVJST1IgYT0xIGI9Mg=="},`,
			`"observedTimeUnixNano":"1799143200500000000","traceId":"CvdlGRbNQ92ESOshHIAxnQ==","body":{"stringValue":"WARN slow a=5 c=2"},`,
			`"timeUnixNano":"1799143200500000000","severityNumber":9,"severityText":"fail",`,
		}[len(object(m))%3]
		record := otlpRecord(m, own)
		return `{"resourceLogs":[{"resource":` + otlpRecord([]pair{{"bytes", `"d2ViLTE3"`}, {"host.name", `"h"`}}, "") +
			`,"scopeLogs":[{"logRecords":[` + strings.Repeat(record+",", count-1) + record + "]}]}]}"
	}},
}

// keyedRequests calls f with requests whose cuts move if a line's size is off by
// a byte, or its number of fields by one.
func keyedRequests(f func(name, path, body string)) {
	timed := pair{"time", sentTime}
	numbered := func(n int) (members []pair) {
		for i := range n {
			members = append(members, pair{strconv.FormatInt(int64(36+i), 36), "1"})
		}
		return members
	}
	padding := func(n int) pair { return pair{"pad", strconv.Quote(strings.Repeat("x", n))} }
	random := rand.New(rand.NewPCG(1, 2))
	for _, route := range routes {
		send := func(name string, members []pair, count int) {
			f(route.name+"-"+name, route.path, route.body(members, count))
		}
		for i, member := range oddMembers {
			send(fmt.Sprint("member", i), []pair{timed, member, padding(700)}, 1600)
		}
		for i := range *randomCuts / len(routes) {
			var members []pair
			for range 1 + random.IntN(7) {
				members = append(members, oddMembers[random.IntN(len(oddMembers))])
			}
			send(fmt.Sprint("batches", i), append(members, padding(700)), 1600)
			send(fmt.Sprint("chunks", i), append(members, numbered(60)...), 400)
		}
		send("wide", []pair{timed, {"message", `"m"`}, {"items", object(numbered(1100))}, {"level", `"err"`}}, 300)
		send("flat", append([]pair{timed, {"message", `"m"`}}, append(numbered(1100), pair{"service", `"s"`})...), 100)
		send("long", []pair{timed, {"level", `"info"`}, padding(3 << 20)}, 2)
	}
	plain := strings.Repeat(object([]pair{timed, padding(700)})+"\n", 1600)
	list := "[" + object([]pair{timed}) + "," + object([]pair{timed}) + "]\n"
	f("array-first", ingestPath, list+plain)
	f("array-last", ingestPath, plain+strings.Repeat("a\n", 100_000)+list)
	f("text", ingestPath, strings.Repeat("ERROR declined order=77 "+strings.Repeat("x", 700)+"\n", 1600))
}

// cutsOf returns a hash of the times of a request's lines, and then a word for
// each batch: its ID, which lines it holds, and a hash of their times.
func cutsOf(t *testing.T, path, body string) []string {
	var batches []string
	all, lines := sha256.New(), 0
	g := newGateway(t)
	g.service = intake.New(intake.Config{Writer: writerFunc(func(r ingest.Request) {
		rest := r.Records
		for b := range ingest.Batches(r, line.BatchID{}) {
			var times []byte
			for _, record := range rest[:b.Lines] {
				times = binary.BigEndian.AppendUint64(times, uint64(record.Time))
			}
			all.Write(times)
			id, hash := sha256.Sum256(b.ID[:]), sha256.Sum256(times)
			batches = append(batches, fmt.Sprintf("%x=%d+%d@%x", id[:4], lines, b.Lines, hash[:2]))
			rest, lines = rest[b.Lines:], lines+int(b.Lines)
		}
	})})
	w := g.post(path+"?sent_at=2027-01-06T00:00:00Z", body, "Idempotency-Key", "k", "Content-Type", "application/json")
	if w.Code/100 != 2 {
		t.Fatalf("%s: %d %s", path, w.Code, w.Body)
	}
	return append([]string{fmt.Sprintf("%x", all.Sum(nil)[:4])}, batches...)
}

// releasedCuts reads cutsFile, by the name of each request.
func releasedCuts(t *testing.T) map[string][]string {
	text, err := os.ReadFile(cutsFile)
	if err != nil {
		t.Fatal(err)
	}
	released := map[string][]string{}
	for row := range strings.Lines(string(text)) {
		words := strings.Fields(row)
		released[words[0]] = words[1:]
	}
	return released
}

// A retry may reach a cluster that holds any of the batches that an earlier
// release made of the request.
func TestKeyedRetriesAcrossReleases(t *testing.T) {
	t.Parallel()
	if *writeCuts {
		var text []byte
		keyedRequests(func(name, path, body string) {
			text = fmt.Appendln(text, name, strings.Join(cutsOf(t, path, body), " "))
		})
		if err := os.WriteFile(cutsFile, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return
	}
	released := releasedCuts(t)
	same, changed := 0, 0
	keyedRequests(func(name, path, body string) {
		before, now := released[name], cutsOf(t, path, body)
		// The rules change this request's fields, and so where its lines are cut into parts.
		if before[0] == now[0] && name != "otlp-long" {
			same++
			if !slices.Equal(before, now) {
				t.Errorf("%s has the same lines and times, but would be stored twice:\nbefore %v\n   now %v\n%.400s", name, before, now, body)
			}
			return
		}
		changed++
		for _, batch := range now[1:] {
			id, _, _ := strings.Cut(batch, "=")
			if slices.ContainsFunc(before[1:], func(old string) bool { return old != batch && strings.HasPrefix(old, id+"=") }) {
				t.Errorf("%s would lose lines, since one ID names two batches:\nbefore %v\n   now %v", name, before, now)
			}
		}
	})
	if t.Logf("%d requests keep their times, and %d do not", same, changed); same < 100 || changed < 10 {
		t.Error("the requests no longer try both outcomes")
	}
}

// A delete of the earlier form does not cover the new one, which is kept like any line that is sent anew.
func TestARequestThatIsReadAnewIsStoredWholeUnderNewIDs(t *testing.T) {
	t.Parallel()
	earlier := strings.Join(releasedCuts(t)["array-first"], " ")
	keyedRequests(func(name, path, body string) {
		if name != "array-first" {
			return
		}
		for _, batch := range cutsOf(t, path, body)[1:] {
			if id, _, _ := strings.Cut(batch, "="); strings.Contains(earlier, id+"=") {
				t.Errorf("batch %s would pass for one of the earlier form, and its lines be lost", batch)
			}
		}
		g := newGateway(t)
		g.expect(g.post(path, body, "Idempotency-Key", "k"), 200, "", 1602)
	})
}
