package parse_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

func TestAMentionedDateMovesNoLine(t *testing.T) {
	const date = "2026-12-20T08:00:00Z"
	own, _ := time.Parse(time.RFC3339, at)
	check := func(text string) {
		t.Helper()
		if got := convert(t, text+"\n", 5000); got[len(got)-1].Time != own.UnixNano() {
			t.Errorf("%q is at %v", text, time.Unix(0, got[len(got)-1].Time).UTC())
		}
	}
	for _, text := range []string{
		"GET /orders?since=" + date + " 500 12.3 ms - 10",
		`at=error method=GET path="/orders?date=` + date + `" status=500`,
		`level=error msg="sync failed" err="bad \"record\" ` + date + `"`,
		"level=error msg=expired expired_at=" + date + " user=ann",
		"Order(date=" + date + ")",
		"saved Order(id=7, date=" + date + ", total=3)",
		"INFO Order{created='" + date + "'}",
		`level=warn msg="` + date + ` is past"`,
		"level=warn msg='bad record " + date + "'",
		"level=warn window=[" + date + "," + date + "]",
		"GET /orders?range=" + date + "," + date + " 200",
		"GET /orders?filter=created>" + date + " 200",
		`INFO payload {"due":"` + date + `"}`,
		`INFO payload {'placed': '` + date + `'}`,
	} {
		check(at + " stdout F " + text)
		check(at + " started\n" + text)
	}
	check(at + " stdout F expires " + date + " soon")
	check(at + " stdout F expires=" + date + " user=ann")
	check(at + " stdout F WARN token expired at [" + date + "] for ann")
	check("LogRecord(timestamp=" + at + ", text=up)")
	check(`INFO audit {"logged_at":"` + at + `"}`)
	check(`app=web line="` + at + ` error in job"`)
	check("app=web at=[" + at + "] user=ann")
	check("type=LOGIN msg=audit(1799143200.000:45): pid=1")
	for _, layout := range []string{
		"INFO {main} [@] started", "[INFO] {worker.py:11} (@) started", "INFO web[time=@] started", "INFO AuditEvent(timestamp=@, principal=ann)",
		"level=info msg=started event_ts=@", "INFO started emitted_at=@", `INFO:root:{"dt":"@","message":"up"}`, `app=web line="@ started server"`,
		"CEF:0|Acme|FW|1.0|100|blocked|5|src=10.0.0.1 msg=blocked start=@",
	} {
		check(strings.ReplaceAll(layout, "@", at))
	}
	check("written=" + at + " user=ann expires=" + date)
	check("user=ann expires=" + date + " logged_at=" + at)
	check("level=info log_timestamp=" + at + " msg=hello")
	check("CEF:0|Vendor|Firewall|1.0|100|Connection blocked|5|rt=" + at + " src=10.0.0.1")
	check(`{"level":50,"time":1799143200000,"time":"2027-02-25T10:00:00.000Z","msg":"late"}`)
}

func TestAMemberNamedDateMovesNoContainersLine(t *testing.T) {
	own, _ := time.Parse(time.RFC3339, at)
	for text, want := range map[string]time.Time{
		`{"message":"booking failed","date":"2026-12-20T08:00:00Z"}`:                   own,
		`msg="booking failed" date=2026-12-20T08:00:00Z`:                               own,
		`{"message":"up","date":"` + own.Add(-time.Second).Format(time.RFC3339) + `"}`: own.Add(-time.Second),
	} {
		got := convert(t, at+" stdout F "+text+"\n", 5000)[0]
		if _, kept := got.Field("date"); got.Time != want.UnixNano() || want.Equal(own) && !kept {
			t.Errorf("%q became %v", text, got)
		}
	}
}

func TestAMentionedDateMovesNoNeighbour(t *testing.T) {
	const date = "2026-11-20T08:00:00Z"
	mentioned, _ := time.Parse(time.RFC3339, date)
	timeless := strings.Repeat("an order failed\n", 20)
	for text, want := range map[string]int{ // how many lines get that time
		"starting\nmyapp 1.2 (built " + date + ")\n" + timeless:                             1,
		timeless + "Processing batch " + date + "\n" + timeless:                             1,
		timeless + "DETAIL:  Key (created)=(" + date + ") already exists.\n":                1,
		at + " ERROR refused:\n" + `{"id":1,"date":"` + date + `"}` + "\nan order failed\n": 1,
		"INFO myapp built " + date + "\n" + strings.Repeat("INFO an order failed\n", 20):    0,
		"a few lines\nmyapp 1.2 (built " + date + ")\nan order failed\n":                    1,
		// These are the layouts of old logs.
		"web pay " + date + " failed\n" + strings.Repeat("\tat a.B.c(B.java:1)\n", 20): 1,
		strings.Repeat("web pay "+date+" failed\n"+timeless, 2):                        2,
	} {
		got := 0
		for _, l := range convert(t, text, 5000) {
			if l.Time == mentioned.UnixNano() {
				got++
			}
		}
		if got != want {
			t.Errorf("%d lines of %.100q are at that date", got, text)
		}
	}
}

func TestALineTakesTheTimeOfOlderRecordsThatFollowNewer(t *testing.T) {
	record := func(day string) string { return `{"time":"2026-12-` + day + `T08:00:00Z","status":500}` + "\n" }
	for _, before := range []string{record("28"), record("28") + at + " INFO stopped\n" + record("19")} {
		expectTime(t, before+record("20")+"panic: nil map\n", "2026-12-20T08:00:00Z")
	}
}

func TestATimeInASentenceDatesOnlyItsOwnEvent(t *testing.T) {
	t.Parallel()
	var text string
	for _, day := range []string{"20", "20", "21", "22"} {
		text += "web pay 2026-11-" + day + "T08:00:00Z failed\n\tat a.B.c(B.java:1)\n" + strings.Repeat("a row\n", 300)
	}
	for _, step := range []int{len(text), 5000} {
		lines := convert(t, text, step)
		for _, l := range lines {
			want := now
			if words := strings.Fields(l.Message); words[0] == "web" && strings.HasSuffix(l.Message, "(B.java:1)") {
				want = words[2]
			}
			if got := time.Unix(0, l.Time).UTC().Format(time.RFC3339); got != want {
				t.Fatalf("%.80q is at %s", l.Message, got)
			}
		}
		if len(lines) != 4*301 {
			t.Errorf("%d lines", len(lines))
		}
	}
	parser := parse.Parser{Zone: time.UTC, Join: true}
	parser.Append(nil, math.MaxInt, parse.Input{Data: text, Flush: parse.End, Modified: time.Now(), Now: time.Now(), Carry: new(parse.Carry)})
	if parser.Untimed != 4*300 {
		t.Errorf("%d lines are reported", parser.Untimed)
	}
}

// expectTime checks the time of a text's last line.
func expectTime(t *testing.T, text, want string) {
	t.Helper()
	for _, step := range []int{len(text), 5000} {
		lines := convert(t, text, step)
		if got := time.Unix(0, lines[len(lines)-1].Time).UTC().Format(time.RFC3339); got != want {
			t.Errorf("the last line of %.200q is at %s, not %s", text, got, want)
		}
	}
}

func TestAListThatALogPrintsStaysOneLine(t *testing.T) {
	t.Parallel()
	const (
		orders = `[{"date":"2026-11-01T10:00:00Z","id":1},{"date":"2026-11-02T10:00:00Z","id":2}]`
		logged = `{"time":"` + at + `","msg":"loaded"}` + "\n"
	)
	lists := strings.Repeat(`{"orders":`+orders+"}\n", 2)
	expectTime(t, logged+lists, at)
	expectTime(t, lists, now)
	expectTime(t, logged+"{\n  \"orders\": "+orders+"\n}\n", at)
	if got := convertWith(t, &parse.Parser{Zone: time.UTC}, logged+lists, 5000); len(got) != 3 || !strings.Contains(intaketest.Format(got[1]), "orders="+orders) {
		t.Errorf("they became %s", intaketest.Format(got...))
	}
}

func TestAnExportsPagesAreSplitWhateverComesBefore(t *testing.T) {
	t.Parallel()
	const page = `{"logs":[{"date":"2026-11-03T10:00:00Z","id":3},{"date":"2026-11-04T10:00:00Z","id":4}]}` + "\n"
	want, _ := time.Parse(time.RFC3339, "2026-11-04T10:00:00Z")
	for _, before := range []string{
		"",
		`{"logs":[{"date":"2026-11-01T10:00:00Z","id":1},{"date":"2026-11-02T10:00:00Z","message":"bad password"}]}` + "\n",
		`{"time":"` + at + `","msg":"exporting"}` + "\n",
	} {
		for _, text := range []string{before + page, before + strings.ReplaceAll(page, "date", "eventTime")} {
			expectTime(t, strings.ReplaceAll(text, "logs", "Records"), "2026-11-04T10:00:00Z")
			if got := convertWith(t, &parse.Parser{Zone: time.UTC, Records: []string{"logs"}}, text, 5000); got[len(got)-1].Time != want.UnixNano() {
				t.Errorf("%q became %s", text, intaketest.Format(got...))
			}
		}
	}
}

func TestABannerThatComesTwiceMovesNoLine(t *testing.T) {
	t.Parallel()
	expectTime(t, strings.Repeat("myapp 1.2 (built 2026-11-20T08:00:00Z)\n"+strings.Repeat("an order failed\n", 20), 2), now)
}

func TestALoggersOwnSentenceDatesItsWholeEvent(t *testing.T) {
	for _, event := range []string{
		"Started GET \"/cart\" for 127.0.0.1 at 2026-12-01 10:00:00 +0000\nProcessing by CartController#show as HTML\nCompleted 200 OK in 12ms",
		"[7f3a] Started POST \"/pay\" for ::1 at 2026-12-01 10:00:00 +0000\n[7f3a] Completed 500 Internal Server Error in 3ms",
		"Start-Date: 2026-12-01  10:00:00\nCommandline: apt install foo\nInstall: foo:amd64 (1.0)",
		"Log started: 2026-12-01  10:00:00\nUnpacking foo",
	} {
		got := convert(t, event+"\n\n"+event+"\n", 5000)
		if len(got) != 2 || got[1].Message != event || time.Unix(0, got[1].Time).Year() != 2026 {
			t.Errorf("%q became %v", event, got)
		}
	}
}
