package normal_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// expecter returns a function that checks the records of a body of JSON lines.
func expecter(t *testing.T) func(body string, want ...string) {
	return func(body string, want ...string) {
		t.Helper()
		intaketest.Expect(t, jsonLines, body, want...)
	}
}

func TestWhichTimeServes(t *testing.T) {
	f := expecter(t)
	const old = "2019-01-01T00:00:00Z"
	f(`{"ts":1799143200,"timestamp":"`+old+`"}`, at+"||timestamp="+old)
	f(`{"time":250000000,"@timestamp":"`+at+`"}`, at+"||time_original=250000000")
	f(`{"time":"`+old+`","@timestamp":"`+at+`"}`, old+"||@timestamp="+at)
	f(`{"@timestamp":"`+at+`","ts":1799143199}`, at+"||ts=1799143199")
	f(`{"ts":1799143200,"asctime":"2027-01-05 05:00:00"}`, at+"||asctime=2027-01-05 05:00:00")
	f(`{"time":"1970-01-01T00:00:00Z"}`, arrival+"||time_original=1970-01-01T00:00:00Z")
	f(`{"eventTime":"`+at+`"}`, at+"||eventTime="+at)
	f(`{"timestamp":{"seconds":1799143200,"nanos":5000000}}`, "2027-01-05T10:00:00.005Z|")
	f(`{"instant":{"epochSecond":1799143200,"nanoOfSecond":0}}`, at+"|")
	f(`{"timeSeconds":12.3456789}`, arrival+"||timeSeconds=12.3456789")
	f(`{"time":"2027-01-05 10:00:00 CST"}`, at+"||time_original=2027-01-05 10:00:00 CST")
	f(`{"ts":"Tue Jan  5 10:00:00 IST 2027"}`, at+"||ts=Tue Jan  5 10:00:00 IST 2027")
	f(`{"observed_timestamp":"`+at+`","body":"m","attributes":{"time":1200000000}}`, at+"|m|observed_timestamp="+at+"|time_original=1200000000")
	f(`{"lease":{"seconds":1799143200}}`, arrival+"||lease.seconds=1799143200")
	f(`{"date":"2027-01-05","time":"11:00:00","tz":"+0100"}`, at+"||date=2027-01-05|time_original=11:00:00|tz=+0100")
}

func TestWhichLevelServes(t *testing.T) {
	f := expecter(t)
	f(timed+`"level":30,"levelname":"WARNING"}`, at+"||level=warn|level_original=30|levelname=WARNING")
	f(timed+`"level":30,"msg":"m"}`, at+"|m|level=info|level_original=30")
	f(timed+`"level":1,"message":"m"}`, at+"|m|level=1")
	f(timed+`"level":3,"short_message":"m"}`, at+"|m|level=error|level_original=3")
	f(timed+`"PRIORITY":"4"}`, at+"||PRIORITY=4|level=warn")
	f(timed+`"severity_number":17}`, at+"||level=error|severity_number=17")
	f(timed+`"severity_number":0,"message":"WARN m"}`, at+"|WARN m|level=WARN|severity_number=0")
	f(timed+`"severity_text":"500","severity_number":17}`, at+"||level=error|severity_number=17|severity_text=500")
	f(`{"t":{"$date":"`+at+`"},"s":"E","msg":"m"}`, at+"|m|level=error|s=E")
}

func TestWrappedRecords(t *testing.T) {
	f := expecter(t)
	f(`{"id":"`+line.ID{}.String()+`","shard":3,"time":"`+at+`","message":"a=1 b=2","fields":{"id":"7","level":"error","ts":"1798761630"}}`,
		at+"|a=1 b=2|id=7|level=error|ts=1798761630")
	f(timed+`"id":"A-17","shard":"eu","message":"m","fields":{"a":1}}`, at+"|m|fields.a=1|id=A-17|shard=eu")
	f(`{"labels":{"app":"cart"},"line":"ERROR m","timestamp":"`+at+`"}`, at+"|ERROR m|app=cart|level=ERROR")
	f(`{"line":42,"timestamp":"`+at+`"}`, at+"||line=42")
	f(`{"_index":"i","_id":"1","_source":{"@timestamp":"`+at+`","time":"2019-01-01T00:00:00Z","message":"m","log":{"level":"warn"}}}`,
		at+"|m|_id=1|_index=i|level=warn|log.level=warn|time_original=2019-01-01T00:00:00Z")
	f(`{"@timestamp":"`+at+`","body":{"text":"m"},"severity_number":17,"attributes":{"level":"gold","a":1},"resource":{"attributes":{"host.name":"h"}}}`,
		at+"|m|a=1|attributes.level=gold|host=h|host.name=h|level=error|severity_number=17")
	f(timed+`"body":"m","body":"more","severity_text":"info"}`, at+"|m|body=more|level=info|severity_text=info")
	f(`{"labels":{},"line":"m","line":"more","timestamp":"`+at+`"}`, at+"|m|line=more")
	f(timed+`"body":"a reply"}`, at+"||body=a reply")
	f(timed+`"fields":{"message":"m","order":77}}`, at+"|m|fields.order=77")
	f(timed+`"traceId":"CvdlGRbNQ92ESOshHIAxnQ=="}`, at+"||traceId=CvdlGRbNQ92ESOshHIAxnQ==|trace_id=0af7651916cd43dd8448eb211c80319d")
}

func TestByteArrays(t *testing.T) {
	f := expecter(t)
	f(`{"__REALTIME_TIMESTAMP":"1799143200000000","MESSAGE":[104,7],"X":[105],"Y":["a"]}`, at+"|h\a|X=i|Y=[\"a\"]")
	f(`{"__REALTIME_TIMESTAMP":"1799143200000000","MESSAGE":"[1, 2, 3]"}`, at+"|[1, 2, 3]")
	f(`{"__REALTIME_TIMESTAMP":"1799143200000000","MESSAGE":"[1,\n2]"}`, at+"|[1,\n2]")
	f(timed+`"MESSAGE":[200,201]}`, at+"|[200,201]")
	f(timed+`"MESSAGE":[104,101,108,108,111]}`, at+"|hello")
	f(timed+`"message":[72,85,90,66,78]}`, at+"|[72,85,90,66,78]")
	f(timed+`"message":"[72, 85, 90, 66, 78]"}`, at+"|[72, 85, 90, 66, 78]")
	f(timed+`"message":[1,2,3,4,5],"ports":[104,101,108,108,111]}`, at+"|[1,2,3,4,5]|ports=[104,101,108,108,111]")
}

func TestArraysOfRecords(t *testing.T) {
	f := expecter(t)
	const one, two = timed + `"message":"1"}`, timed + `"message":"2"}`
	for _, body := range []string{"[" + one + ", " + two + "]", "\ufeff[\r\n " + one + ",\r\n " + two + "\r\n]\r\n", `{"Records":[` + one + "," + two + "]}", "[" + one + "]\n[" + two + "]"} {
		f(body, at+"|1", at+"|2")
	}
	f("{\n  \"time\": \""+at+"\",\n  \"message\": \"1\"\n}\n", at+"|1")
	f(`{"errors":[{"code":"E42"}]}`, arrival+`||errors=[{"code":"E42"}]`)
	f(`{"orders":[`+one+","+two+"]}", arrival+"||orders=["+one+","+two+"]")
	f(`[{},1]`, arrival+"|[{},1]")
}

func TestTextBodies(t *testing.T) {
	f := expecter(t)
	const inner = `{"level":"error","msg":"m","ts":1700000000,"order":77,"host":"inner"}`
	f(timed+`"host":"h","log":"{\"level\":\"error\",\"msg\":\"m\",\"ts\":1700000000,\"order\":77,\"host\":\"inner\"}"}`, at+"|"+inner+"|host=h|host_2=inner|level=error|order=77")
	f(timed+`"level":"info","message":"level=err order=77"}`, at+"|level=err order=77|level=info|order=77")
	const day = "2027-01-01T10:00:00Z" // of the arrival
	f(day+" WARNING slow a=1 b=2", day+"|"+day+" WARNING slow a=1 b=2|a=1|b=2|level=warn|level_original=WARNING")
	f(`{"message":"it expired at 2019-01-01T00:00:00Z"}`, arrival+"|it expired at 2019-01-01T00:00:00Z")
}

func TestARunOfTimesReadsAsEachAlone(t *testing.T) {
	var b normal.Builder
	for _, ending := range []string{"Z", ".5Z", ".000000001Z", ".1234567891Z", ".Z", ".5x5Z", ".5", "+01:00", ".25Z"} {
		for _, second := range []string{"2027-01-05T10:00:00", "2027-01-05T10:00:00", "2027-02-30T10:00:00", "1970-01-01T00:00:00", "2027-01-05T10:00:00"} {
			got, gotOK := b.ParseTime(second + ending)
			if want, ok := b.Clock().Parse(second + ending); gotOK != ok || ok && got != want {
				t.Errorf("%s%s: got %v %t, want %v %t", second, ending, got, gotOK, want, ok)
			}
		}
	}
}

func TestAnExportedLineKeepsEveryField(t *testing.T) {
	f := expecter(t)
	head := `{"id":"` + line.ID{}.String() + `","shard":3,"time":"` + at + `","message":"m","fields":{`
	f(head+`"user":"caf\ufffd","a":"b"},"quoted":{"user":"$\"caf\\xe9\""}}`, at+"|m|a=b|user=caf\xe9")
	f(head+`},"quoted":{"message":"$\"m\\xe9\""}}`, at+"|m\xe9")
	var members, fields []string
	for i := range normal.MaxFields {
		members, fields = append(members, fmt.Sprintf(`"k%04d":"v"`, i)), append(fields, fmt.Sprintf("k%04d=v", i))
	}
	f(head+strings.Join(members, ",")+"}}", at+"|m|"+strings.Join(fields, "|"))
}

func TestANumberThatMayBeCutIsNoField(t *testing.T) {
	f := expecter(t)
	for text, fields := range map[string]string{`{"a":1,"amount":12`: "|a=1", `{"a":1,"n":01,"b":2}`: "|a=1", `{"a":"1","b":"12"`: "|a=1|b=12", `{"a":12,`: "|a=12"} {
		f(fmt.Sprintf(`%s"message":%q}`, timed, text), at+"|"+text+fields)
	}
}

func TestAnIDAloneDoesNotMakeAnExport(t *testing.T) {
	f, id := expecter(t), line.ID{}.String()
	head := `{"id":"` + id + `","time":"` + at + `","message":"m"`
	f(head+`,"shard":"eu-3"}`, at+"|m|id="+id+"|shard=eu-3")
	f(head+`,"shard":3}`, at+"|m|id="+id+"|shard=3")
	f(head+`,"fields":{"a":"b"}}`, at+"|m|fields.a=b|id="+id)
}

func TestARecordMayHaveALineOfItsOwn(t *testing.T) {
	const stamped = `{"timestamp":"` + at + `",`
	intaketest.Expect(t, jsonLines, stamped+`"event":"e","line":"Maersk"}`, at+"||event=e|line=Maersk")
	intaketest.Expect(t, jsonLines, stamped+`"event":"e","line":42,"labels":{"app":"x"}}`, at+"||event=e|labels.app=x|line=42")
	intaketest.Expect(t, jsonLines, stamped+`"host":"h","line":"m"}`, at+"|m|host=h")
	intaketest.Expect(t, jsonLines, stamped+`"env":"e","line":"m","labels":{"app":"x"}}`, at+"|m|app=x|env=e")
}
