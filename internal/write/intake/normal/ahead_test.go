package normal_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func TestADateFarAheadInAMessageIsNobodysTime(t *testing.T) {
	const expires = "2030-01-01 00:00:00 certificate expires"
	f := func(body string, want ...string) { t.Helper(); intaketest.Expect(t, jsonLines, body, want...) }
	f(`{"msg":"`+expires+`"}`+"\n"+`{"msg":"disk full"}`, arrival+"|"+expires, arrival+"|disk full")
	f("disk full\n"+expires+"\n"+timed+`"msg":"m"}`, at+"|disk full", at+"|"+expires, at+"|m")

	// A backlog, a zone in the east, and a time that the sender has named all serve.
	f("2019-01-01 00:00:00 old\nat main", "2019-01-01T00:00:00Z|2019-01-01 00:00:00 old", "2019-01-01T00:00:00Z|at main")
	f("2027-01-01 14:00:00 east\nnext", "2027-01-01T14:00:00Z|2027-01-01 14:00:00 east", "2027-01-01T14:00:00Z|next")
	f(`{"time":"2030-01-01T00:00:00Z","msg":"a"}`+"\nb", "2030-01-01T00:00:00Z|a", "2030-01-01T00:00:00Z|b")
}
