package alerting

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
)

const (
	// A gateway makes maxPreviews at once. Each has up to previewRuns, which cover a day in ranges of 5 minutes.
	maxPreviews, previewRuns = 2, 300
	maxPreviewTime           = time.Minute
	// previewRows bounds the rows that a preview holds, of all its runs.
	previewRows = 50_000
)

// preview runs a rule over the past, by the same steps as if it had existed. It goes from
// the newest run to the oldest, one at a time, so that a limit only shortens the range.
func (s *Service) preview(ctx context.Context, rule settings.Alert, past time.Duration) (*api.AlertPreview, error) {
	every := time.Duration(rule.Every)
	step := min(past/every/previewRuns+1, max(time.Duration(rule.Over)/every, 1)) * every // No line falls between two runs.
	reply := &api.AlertPreview{Alerts: []api.Alert{}, To: s.now().Truncate(time.Millisecond), Step: api.FormatDuration(step)}
	warn := func(format string, args ...any) {
		reply.Warnings = append(reply.Warnings, fmt.Sprintf(format, args...))
	}
	if step > every {
		warn("The rule was tried every %s, and would run every %v, so it may fire more or less often. A shorter preview is exact.", reply.Step, rule.Every)
	}
	var answers []alert.Answer
	rows := 0
	for ago := time.Duration(0); ago <= past; ago += step {
		if len(answers) == previewRuns || ctx.Err() != nil || rows > previewRows {
			warn("The preview reached its limit, and goes back only %s.", api.FormatDuration(ago-step))
			break
		}
		asked := time.Now()
		answer, err := s.evaluate(ctx, rule, reply.To.Add(-ago))
		if err != nil && ago == 0 {
			return nil, err
		} else if err != nil {
			warn("The preview goes back only %s, since %v.", api.FormatDuration(ago-step), err)
			break
		}
		answers = append(answers, answer)
		rows += len(answer.Rows)
		s.rest(ctx, time.Since(asked))
	}
	reply.From, reply.Hints = answers[len(answers)-1].At, answers[0].Hints

	state, problem := alert.State{Rule: rule}, ""
	for i, answer := range slices.Backward(answers) {
		state.Observe(answer)
		if state.Error != "" {
			problem = state.Error
		}
		for _, a := range state.Alerts {
			if a.State == api.AlertResolved || i == 0 {
				reply.Alerts = append(reply.Alerts, a.Alert)
			}
		}
		state.Forget(settings.Notify{})
	}
	if problem != "" {
		warn("At times %s.", problem)
	}
	slices.SortStableFunc(reply.Alerts, func(a, b api.Alert) int { return b.Since.Compare(a.Since) })
	if len(reply.Alerts) > alert.MaxAlerts {
		warn("These are the latest %d of %d alerts.", alert.MaxAlerts, len(reply.Alerts))
		reply.Alerts = reply.Alerts[:alert.MaxAlerts]
	}
	return reply, nil
}
