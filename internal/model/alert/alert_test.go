package alert

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestEachGroupHasItsOwnLabelsAndLines(t *testing.T) {
	long := strings.Repeat("é", maxTextBytes)
	rule := settings.Alert{Name: "A", Query: "a OR b | stats count() by role, k8s.pod"}.WithDefaults()
	reply := &api.Statistics{By: []string{"role", "k8s.pod"}, Functions: []string{"count()"}, Rows: []api.Row{{}}, Summary: api.Summary{Status: api.Complete}}
	for _, value := range []string{"admin", "", `""`, "\xff", "\xfe", long + "a", long + "b"} {
		reply.Rows = append(reply.Rows, api.Row{By: map[string]string{"role": value}})
	}
	answer, err := AnswerOf(rule, time.Now(), reply)
	if err != nil || len(answer.Rows) != len(reply.Rows) {
		t.Fatal(answer, err)
	}
	for _, row := range answer.Rows {
		if value := row.Labels["role_"]; row.Labels["role"] != "search" || !utf8.ValidString(value) || len(value) > maxTextBytes+20 {
			t.Errorf("the labels are %q", row.Labels)
		}
	}
	if link, _ := url.ParseQuery(answer.Rows[1].Link[1:]); link.Get("q") != `(a OR b) role:=admin -k8s.pod:*` {
		t.Errorf("the link is %v", link)
	}
}

func TestALinkFollowsARenamedGroup(t *testing.T) {
	rule := settings.Alert{Query: "a | stats count() by host | rename host as machine"}
	reply := &api.Statistics{By: []string{"machine"}, Rows: []api.Row{{By: map[string]string{"machine": "h1"}}}, Summary: api.Summary{Status: api.Complete}}
	answer, err := AnswerOf(rule, time.Now(), reply)
	if err != nil || !strings.Contains(answer.Rows[0].Link, url.QueryEscape("a host:=h1")) {
		t.Error(answer, err)
	}
}

func TestARuleWithNoStatsFiresForAnyLine(t *testing.T) {
	for count, want := range []int{0, 1, 1} {
		row := api.Row{Results: api.Results{Values: map[string]*float64{"count()": new(float64(count))}}}
		reply := &api.Statistics{Functions: []string{"count()"}, Rows: []api.Row{row}, Summary: api.Summary{Status: api.Complete}}
		if answer, err := AnswerOf(settings.Alert{Query: "panic"}, time.Now(), reply); err != nil || len(answer.Rows) != want {
			t.Errorf("%d lines give %v, %v", count, answer.Rows, err)
		}
	}
}

func answerAt(second int64, groups ...string) Answer {
	answer := Answer{At: time.Unix(second, 0)}
	for _, group := range groups {
		answer.Rows = append(answer.Rows, api.Alert{Labels: map[string]string{"group": group}})
	}
	return answer
}

func spell(alerts []Alert) (text string) {
	for _, a := range alerts {
		text += fmt.Sprintf("%s%s %s; ", a.Labels[settings.NameLabel], a.Labels["group"], a.State)
	}
	return text
}

func TestATruncatedAnswerResolvesNothing(t *testing.T) {
	var s State
	s.Observe(answerAt(1, "a"))
	cut := answerAt(2, "b")
	cut.Truncated = true
	s.Observe(cut)
	if got := spell(s.Alerts); got != "a firing; b firing; " || s.Error == "" {
		t.Error(got, s.Error)
	}
}

func TestAMergeResolvesWhatOnlyACutOffGatewayHasFired(t *testing.T) {
	rule := settings.Alert{}.WithDefaults()
	cutOff, other := State{Rule: rule}, State{Rule: rule}
	cutOff.Observe(answerAt(1, "gone", "both"))
	cutOff.Fail(time.Unix(2, 0))
	cutOff.Acknowledge(Webhook, cutOff.Owed(Webhook, false))
	other.Observe(answerAt(3, "both"))
	other.Acknowledge(Webhook, other.Owed(Webhook, false))
	for _, merged := range []State{Merge(cutOff, other), Merge(other, cutOff)} {
		if got := spell(merged.Owed(Webhook, true)); got != "gone resolved; AlertRuleFailing resolved; both firing; " {
			t.Error(got)
		}
	}
}

func TestAMergeRevivesNoAlertThatHasEndedSince(t *testing.T) {
	paused := State{Rule: settings.Alert{Every: settings.Span(time.Second), For: settings.Span(time.Second)}}
	paused.Observe(answerAt(1, "a"))
	paused.Observe(answerAt(2, "a"))
	paused.Acknowledge(Webhook, paused.Owed(Webhook, false))
	other := Merge(paused, paused)
	other.Observe(answerAt(3))
	other.Forget(settings.Notify{})
	other.Observe(answerAt(9, "a"))
	merged := Merge(paused, other)
	if got := spell(merged.Alerts); got != "a resolved; a pending; " {
		t.Error(got)
	}
}

func TestOldSettingsDoNotRemoveANewRule(t *testing.T) {
	s := State{Revision: settings.Revision{At: 2}}
	if s.Follow(nil, settings.Revision{At: 1}, time.Now()) || !s.Follow(nil, settings.Revision{At: 3}, time.Now()) {
		t.Errorf("%+v", s)
	}
}

func TestALargeBoardIsReadInParts(t *testing.T) {
	now := time.Now()
	b := NewBoard(1, now)
	for i := range 5 {
		b.Exchange(Offer{Gateway: "a", Records: []Record{{Key: fmt.Sprint(i), State: make([]byte, ExchangeBytes/2), Version: 1}}}, now)
	}
	var read string
	for update := (Update{More: true}); update.More; read += "|" {
		update = b.Exchange(Offer{Gateway: "b", Cursor: update.Cursor}, now)
		for _, r := range update.Records {
			read += r.Key
		}
	}
	if read != "01|23|4|" {
		t.Error(read)
	}
}

func TestSkippedTimeDoesNotCountTowardsFor(t *testing.T) {
	s := State{Rule: settings.Alert{}.WithDefaults()}
	s.Rule.For = 5 * s.Rule.Every
	s.Observe(answerAt(60, "a"))
	s.Skip(time.Unix(600, 0), "it was slow", time.Unix(660, 0))
	s.Observe(answerAt(660, "a"))
	if got := s.Alerts[0].State; got != api.AlertPending {
		t.Error(got)
	}
}

func TestAnEditNotesTheRunsThatItCannotMakeUp(t *testing.T) {
	rule := settings.Alert{Name: "A", Over: settings.Span(24 * time.Hour), Every: settings.Span(12 * time.Hour)}
	ran := LatestRun(rule, time.Unix(1e9, 0))
	s := State{Rule: rule, Evaluated: ran}
	rule.Over, rule.Every = settings.Span(time.Minute), settings.Span(time.Minute)
	now := ran.Add(time.Hour)
	s.Follow(&rule, settings.Revision{}, now)
	if next, _ := s.Due(now); s.Skipped.From.Sub(ran).Abs() > time.Minute || next.Sub(s.Skipped.To) != time.Minute {
		t.Errorf("it ran at %v, skips %v, and goes on at %v", ran, s.Skipped, next)
	}
}
