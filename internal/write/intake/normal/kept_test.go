package normal_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func TestTextAfterATimeIsKept(t *testing.T) {
	for _, remark := range []string{" (moved for order 88-4100)", " PAID", " [retry 2]", " - late"} {
		intaketest.Expect(t, jsonLines, `{"time":"`+at+remark+`"}`, at+"||time_original="+at+remark)
	}
	for _, zone := range []string{"[Europe/London]", " UTC m=+0.01", " (Greenwich Mean Time)"} {
		intaketest.Expect(t, jsonLines, `{"time":"`+at+zone+`"}`, at+"|")
	}
}

func TestAnOddElementSparesItsArray(t *testing.T) {
	const good = timed + `"message":"m"}`
	for odd, want := range map[string]string{`{"n":NaN}`: `{"n":NaN}|n=NaN`, "null": "null", `"up"`: `"up"`, "{\"message\":\"a\tb\"}": "{\"message\":\"a\tb\"}"} {
		intaketest.Expect(t, jsonLines, "["+good+","+odd+","+good+"]", at+"|m", at+"|"+want, at+"|m")
	}
}

func TestALeveledMessageGivesItsPairs(t *testing.T) {
	expect := func(t *testing.T, text string) {
		intaketest.Expect(t, jsonLines, timed+`"level":"error","message":"`+text+`"}`, at+"|"+text+"|level=error|order=77|user=ann")
	}
	expect(t, " level=error order=77 user=ann")
	expect(t, "ERROR card declined order=77 user=ann")
}

func TestAnObjectDisplacesNoPartOfARequest(t *testing.T) {
	const text = `192.0.2.1 - - [01/Jan/2027:00:00:00 +0000] "POST /pay HTTP/1.1" 500 {"method":"card","path":"/pay"}`
	intaketest.Expect(t, jsonLines, text, "2027-01-01T00:00:00Z|"+text+`|client_ip=192.0.2.1|method=["card","POST"]|path=/pay|protocol=HTTP/1.1|status=500`)
}
