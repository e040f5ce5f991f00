package parse_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

func expectTimes(t *testing.T, parser *parse.Parser, text string, want ...string) {
	t.Helper()
	var got []string
	for _, r := range convertWith(t, parser, text, len(text)) {
		got = append(got, time.Unix(0, r.Time).UTC().Format(time.RFC3339Nano))
	}
	if !slices.Equal(got, want) {
		t.Errorf("%q\n got %s\nwant %s", text, got, want)
	}
}

func TestOneDateShowsTheOrderOfAFile(t *testing.T) {
	parser := new(parse.Parser)
	expectTimes(t, parser, "03/04/2026 09:00:00 a\n03/17/2026 09:00:00 b\n06/02/2026 09:00:00 c",
		"2026-03-04T09:00:00Z", "2026-03-17T09:00:00Z", "2026-06-02T09:00:00Z")
	expectTimes(t, parser, `{"time":"03/04/2026 09:00:00Z"}`+"\n"+`{"time":"17/04/2026 09:00:00Z"}`,
		"2026-04-03T09:00:00Z", "2026-04-17T09:00:00Z")
	expectTimes(t, parser, "05/01/2027 10:00:00 written yesterday", at)
	expectTimes(t, parser, "03/04/2026 09:00:00 a\n03/05/2026 09:00:00 b", now, now)
	if parser.Untimed != 2 {
		t.Errorf("%d lines were counted as taking the present", parser.Untimed)
	}
}

func TestTheTimeOfARecordBehindAPrefix(t *testing.T) {
	expectTimes(t, new(parse.Parser), `app[7]: {"due":"2020-01-01 10:00:00","ts":1799143200}`, at)
	expectTimes(t, new(parse.Parser), `type=PATH msg=audit(1799143200.000:9): item=0`, at)
	expectTimes(t, new(parse.Parser), `msg=renewed until=2030-01-01T00:00:00Z`, now)
}

func TestTimeFieldAndLayout(t *testing.T) {
	layout, err := stamp.NewLayout("%y%m%d %H%M%S")
	if err != nil {
		t.Fatal(err)
	}
	const other = "2026-01-01T00:00:00Z"
	expectTimes(t, &parse.Parser{TimeField: "a.seen"}, `{"time":"`+other+`","a":{"seen":1799143200}}`+"\n"+`{"time":"`+other+`"}`, at, other)
	expectTimes(t, &parse.Parser{TimeField: "seen", TimeLayout: layout}, `born="200101 000000" seen="270105 100000"`, at)
	expectTimes(t, &parse.Parser{TimeLayout: layout}, "270105 100000 148 INFO up", at)
}

func TestW3CLogs(t *testing.T) {
	const row = "2027-01-05 10:00:00 GET /a - 502"
	expect(t, "#Date: 2027-01-05 10:00:00\n#Fields: date time cs-method cs-uri-stem c-ip sc-status\n"+row+"\n#Fields: date time x\n2027-01-05\t10:00:00\ta b",
		at+"|#Date: 2027-01-05 10:00:00", at+"|#Fields: date time cs-method cs-uri-stem c-ip sc-status",
		at+"|"+row+"|method=GET|path=/a|status=502", at+"|#Fields: date time x", at+"|2027-01-05\t10:00:00\ta b|x=a b")
}

func TestOtherTimesInARecordDoNotMoveIt(t *testing.T) {
	const written, soon = "2027-01-05T23:59:00Z", "2027-02-15T00:00:00Z"
	for _, record := range []string{
		`{"timestamp":"` + written + `","date":"` + soon + `"}`, `{"ts":1799193540,"datetime":"2027-02-15 00:00:00"}`,
		`{"time":1799193540000,"t":"` + soon + `"}`, `{"@timestamp":"` + written + `","time":2500000000}`, `{"@timestamp":"` + written + `","time":250000000}`,
		`ts=` + written + ` msg=booked date=` + soon, `{"timestamp":"` + written + `","date":"2026-11-01 00:00:00"}`,
	} {
		expectTimes(t, new(parse.Parser), record, written)
	}
	expect(t, `{"timestamp":"`+written+`","msg":"m","date":"`+soon+`"}`, written+"|m|date="+soon+"|timestamp="+written)
}

func TestATimeAmongTheDetailsOfProseIsNotTheLines(t *testing.T) {
	expectTimes(t, new(parse.Parser), "ERROR charge failed order=77 date=2020-01-01T00:00:00Z\nERROR retry failed", now, now)
	expectTimes(t, new(parse.Parser), "app[7]: ts="+at+" msg=paid", at)
}

func TestTheRuntimesTimeBeatsOneThatIsFarOff(t *testing.T) {
	for _, text := range []string{`{"msg":"query done","time":250000000}`, `{"msg":"query done","time":2500000000}`, `{"msg":"query done","time":1790000000}`, "1500000000 bytes copied"} {
		expectTimes(t, new(parse.Parser), at+" stdout F "+text, at)
	}
	expectTimes(t, new(parse.Parser), at+" stdout F 2026-12-01T00:00:00Z replayed", "2026-12-01T00:00:00Z")
}

func TestContainerLinesThatWereWrittenApartAreNotJoined(t *testing.T) {
	const soon, later = "2027-01-05T10:00:00.9Z", "2027-01-05T13:00:00Z"
	for _, next := range []string{"payment failed", "Traceback (most recent call last):"} {
		text := at + " stdout F INFO started\n" + soon + " stdout F on port 80\n" + later + " stdout F " + next
		expectTimes(t, &parse.Parser{Join: true}, text, at, later)
	}
}

func TestARecordTakesTheTimeInItsMessageAsAtTheGateway(t *testing.T) {
	for _, record := range []string{
		`{"log":"` + at + ` ERROR one\n","kubernetes":{"pod":"a"}}`, `{"message":"2027-01-05 10:00:00 ERROR two"}`, `{"log":"{\"ts\":1799143200}"}`,
		`{"resource_logs":[{"scope_logs":[{"log_records":[{"time_unix_nano":1799143200000000000,"body":{"string_value":"three"}}]}]}]}`,
	} {
		expectTimes(t, new(parse.Parser), record, at)
	}
	expectTimes(t, new(parse.Parser), `{"message":"order due `+at+`"}`, now)
	expectTimes(t, new(parse.Parser), `{"msg":"2030-01-01 00:00:00 certificate expires"}`+"\n"+`{"msg":"disk full"}`, now, now)
	expectTimes(t, new(parse.Parser), at+` stdout F {"msg":"2026-10-01T00:00:00Z partition dropped"}`, at)
}

func TestAPayloadsTimeIsAField(t *testing.T) {
	const payload, fields = ` ERROR failed {"date":"2027-01-02T08:00:00Z"}`, "|date=2027-01-02T08:00:00Z|level=ERROR"
	expect(t, "2027-01-05 11:00:00"+payload, at+"|$"+fields)
	expect(t, "shop prod 2027-01-05 11:00:00"+payload, at+"|$"+fields)
	expect(t, at+" stdout F 11:00:07.000 [main]"+payload, at+"|11:00:07.000 [main]"+payload+fields+"|stream=stdout")
}

func TestAQuantityAfterATimeIsNoOffset(t *testing.T) {
	expect(t, "2027-01-05 11:00:00 -12.50 EUR refunded", at+"|$")
}

func TestADateThatALineMentionsIsLentToNoOther(t *testing.T) {
	for _, mention := range []string{
		"INFO:root:Next run: 2027-02-01 03:00:00", "INFO: Last backup: 2026-12-15T03:00:00Z", "INFO:root:order Order(id=7, eta=2026-12-15 03:00:00)",
		"2030-01-01 00:00:00 certificate expires", `INFO:root:booked {"date":"2030-01-01T00:00:00Z"}`,
	} {
		text := "ERROR:root:before\n" + mention + "\nERROR:root:after\n"
		for _, r := range convert(t, text, len(text)) {
			if got := time.Unix(0, r.Time).UTC().Format(time.RFC3339); got != now {
				t.Errorf("beside %q, %q is stored at %s", mention, r.Message, got)
			}
		}
	}
}

func TestALinesTimeMayFollowItsLevelAndItsLoggersName(t *testing.T) {
	for _, head := range []string{"INFO worker: ", "INFO:root:", "INFO [main] worker: ", "INFO web time=", "my app: ", "INFO - worker: ", "[INFO] worker: ", "INFO: worker: ", "INFO root main: ", "WARNING django request: "} {
		text := head + "2027-01-05 11:00:00 up"
		if got := time.Unix(0, convert(t, text, len(text))[0].Time).UTC().Format(time.RFC3339); got != at {
			t.Errorf("%q is stored at %s", text, got)
		}
	}
}

func TestALayoutTakesNoOtherDateForALinesTime(t *testing.T) {
	layout, err := stamp.NewLayout("%d/%m/%Y %H:%M:%S")
	if err != nil {
		t.Fatal(err)
	}
	const own, due = "05/01/2027 10:00:00", "17/01/2027 09:00:00"
	for _, text := range []string{
		`{"due":"` + due + `","time":"` + own + `"}`, `{"date":"` + due + `","time":"` + own + `"}`, `{"time":"` + at + `","due":"` + due + `"}`,
		`{"logged":"` + own + `","time":0.25}`, at + " INFO the pickup has been moved to " + due, "1799000000123 a b c " + own + " up",
	} {
		records := convertWith(t, &parse.Parser{Zone: time.UTC, TimeLayout: layout}, text, len(text))
		if got := time.Unix(0, records[0].Time).UTC().Format(time.RFC3339); got != at {
			t.Errorf("%s is stored at %s", text, got)
		}
	}
}

func TestARoundDateInAPayloadYieldsToTheRuntimesTime(t *testing.T) {
	const payload, fields = ` ERROR failed {"date":"2027-01-02T08:00:00Z"}`, "|date=2027-01-02T08:00:00Z|level=ERROR"
	expect(t, at+" stdout F 11:00:00.000 [main]"+payload, at+"|11:00:00.000 [main]"+payload+fields+"|stream=stdout")
	expectTimes(t, new(parse.Parser), "11:00:00.000 [main]"+payload+"\n11:00:01.000 [main] INFO a\n11:00:02.000 [main] INFO b", now, now, now)
}

func TestALayoutFindsALinesTimeBesideAnotherUnderAUsualName(t *testing.T) {
	layout, err := stamp.NewLayout("%d/%m/%Y %H:%M:%S")
	if err != nil {
		t.Fatal(err)
	}
	for _, other := range []string{`"t":1700000000`, `"time":1200000000`, `"date":"2026-01-01T00:00:00Z"`} {
		expectTimes(t, &parse.Parser{Zone: time.UTC, TimeLayout: layout}, `{"logged":"05/01/2027 10:00:00",`+other+"}", at)
	}
}

func TestAFilesLastLineShowsWhatItsZoneMeans(t *testing.T) {
	const text = "2027-01-05 18:00:00 CST old\n2027-01-06 08:00:00 CST new"
	parser := &parse.Parser{Zone: time.UTC}
	expectTimes(t, parser, "2027-01-05 20:00:00 CST old\n2027-01-06 08:00:00 CST new", "2027-01-05T12:00:00Z", now)
	if parser.Unzoned != 0 {
		t.Errorf("%d lines were counted as guesses", parser.Unzoned)
	}
	// The first line would be live in Chicago, but the machine's zone is one of the meanings.
	expectTimes(t, &parse.Parser{Zone: time.FixedZone("", 8*3600)}, text, at, now)
}

func TestAFollowedFilesEarlierLinesSettleALaterOne(t *testing.T) {
	const text = "2027-01-01 10:00:00 a\n2027-01-02 10:00:00 b\n2027-01-05 10:00:00 +1000 points\n"
	if r := convertWith(t, new(parse.Parser), text, 1); time.Unix(0, r[2].Time).UTC().Format(time.RFC3339) != at {
		t.Errorf("got %v", r[2])
	}
	lone := new(parse.Parser)
	if convertWith(t, lone, "2027-01-05 10:00:00 +1000 points\n", 1); lone.Guessed != 1 {
		t.Errorf("%d guesses were counted", lone.Guessed)
	}
}
