package normal_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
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
	t.Run("closing", func(t *testing.T) {
		known.Bug(t, "bug-leveled-message-loses-its-pairs.md", func(t *testing.T) { expect(t, "ERROR card declined order=77 user=ann") })
	})
}
