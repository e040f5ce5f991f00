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
	for _, text := range []string{"ERROR card declined order=77 user=ann", " level=error order=77 user=ann"} {
		intaketest.Expect(t, jsonLines, timed+`"level":"error","message":"`+text+`"}`, at+"|"+text+"|level=error|order=77|user=ann")
	}
}
