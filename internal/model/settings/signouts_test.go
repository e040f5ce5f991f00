package settings

import (
	"fmt"
	"testing"
	"time"
)

func TestSignOutsEndOnlyWhatTheyName(t *testing.T) {
	noon := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	s := Of(SignOuts.Put("id1", noon), SignOuts.Put(EverySignInOf("Bo@example.com"), noon))
	for _, c := range []struct {
		id, name string
		after    time.Duration
		want     bool
	}{
		{"id1", "ana", time.Minute, true}, {"id2", "ana", -time.Hour, false}, {"id2", "id1", -time.Hour, false},
		{"id2", "bo@example.com", -time.Hour, true}, {"id2", "bo@example.com", time.Second, false},
	} {
		if got := IsSignedOut(s, c.id, []string{c.name}, noon.Add(c.after)); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestSignOutsDoNotPileUp(t *testing.T) {
	var s, behind Set
	now := time.Unix(1e9, 0)
	for i := range 400 {
		now = now.Add(time.Hour)
		s = s.With(now.UnixNano(), append(ForgetOldSignOuts(s, now), SignOuts.Put(fmt.Sprint(i), now))...)
		behind = Merge(behind, s.Since(behind.Latest()))
		if !IsSignedOut(s, fmt.Sprint(max(0, i-12)), []string{"ana"}, now) || len(s.entries) > 130 || !behind.Equal(s) {
			t.Fatalf("after %d sign-outs there are %d entries, and a copy has %d", i+1, len(s.entries), len(behind.entries))
		}
	}
}
