package alerting

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
)

const (
	// Alertmanager forgets its alerts when it restarts, so it hears of each again every repeatInterval.
	// It resolves one by itself after lease, which only the loss of every gateway lets pass.
	repeatInterval, lease = 30 * time.Second, 5 * time.Minute
	noticeTimeout         = 10 * time.Second
	maxNoticeDelay        = 16 * time.Second
	// maxSending bounds the requests that are open to one receiver.
	maxSending = 8
)

// noticeClient follows no redirect, which would turn the POST into a GET and lose the notice.
var noticeClient = &http.Client{
	Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxSending, IdleConnTimeout: time.Minute},
	Timeout:       noticeTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// startDeliveries sends each receiver what a rule owes it.
func (s *Service) startDeliveries(ctx context.Context, e *entry, notify settings.Notify) {
	for to := range alert.Receivers {
		q, address := &e.queues[to], to.URL(notify)
		if address == "" {
			continue
		}
		s.enqueue(e, to)
		if !q.mayBegin() || s.sending[to] >= maxSending {
			continue
		}
		owed := s.ready(e, q)
		if to != alert.Webhook && (len(owed) > 0 || q.failures > 0 || s.ticked.Sub(q.began) >= repeatInterval) {
			isQueued := func(a alert.Alert) bool { return q.notices[idOf(a)] != nil }
			owed = append(owed, slices.DeleteFunc(e.state.Owed(to, true), isQueued)...)
		}
		if len(owed) == 0 {
			continue
		}
		q.begin()
		q.sent = owed
		s.sending[to]++
		rule, page := e.state.Rule, strings.TrimSuffix(cmp.Or(notify.Page, s.config.URL), "/")+"/"
		stamps := e.state.Stamps
		s.tasks.Go(func() {
			d := s.deliver(ctx, to, address, page, rule, owed)
			s.update(func() {
				if !e.state.Stamps.AgreeBesides(stamps, s.id()) { // Another gateway has been sending too, and may have had the last word.
					d.taken, d.failed = nil, slices.Concat(d.taken, d.failed)
				}
				s.finishDelivery(e, to, address, d)
			})
		})
	}
}

// delivery is what became of one turn at sending notices.
type delivery struct {
	taken, failed []alert.Alert
	// err is the last failure, and outage is the same if it was the whole receiver's.
	err, outage error
}

func (s *Service) deliver(ctx context.Context, to alert.Receiver, address, page string, rule settings.Alert, owed []alert.Alert) (d delivery) {
	post := func(address string, body any) error {
		err := s.config.Post(ctx, address, encode(body))
		s.notices.WithLabelValues(to.String(), outcomeOf(err)).Inc()
		return err
	}
	notices, began := noticesOf(rule, owed, page), time.Now()
	if to != alert.Webhook {
		const path = "/api/v2/alerts"
		if err := post(strings.TrimSuffix(strings.TrimSuffix(address, "/"), path)+path, forAlertmanager(notices, s.now())); err != nil {
			return delivery{failed: owed, err: err, outage: err}
		}
		return delivery{taken: owed}
	}
	// A turn is short, so that other rules get theirs.
	for i := 0; i < len(owed) && d.outage == nil && time.Since(began) <= syncInterval; i++ {
		err := post(address, forWebhook(notices[i], page))
		if err == nil {
			d.taken = append(d.taken, owed[i])
			continue
		}
		d.failed, d.err = append(d.failed, owed[i]), err
		if refused, ok := errors.AsType[refusedError](err); !ok || refused.isOutage() {
			d.outage = err
		}
	}
	return d
}

func (s *Service) finishDelivery(e *entry, to alert.Receiver, address string, d delivery) {
	s.sending[to]--
	q, err := &e.queues[to], d.err
	q.sent = nil
	if !e.state.IsAddressed(to, address) {
		q.end(nil, maxNoticeDelay)
		return
	}
	if len(d.taken) > 0 {
		q.failures = 0
	}
	q.end(d.outage, maxNoticeDelay)
	for _, a := range d.taken {
		delete(q.notices, idOf(a))
	}
	for _, a := range d.failed {
		if n := q.notices[idOf(a)]; n != nil {
			n.end(err, maxNoticeDelay)
		}
	}
	e.state.Acknowledge(to, d.taken)
	e.state.Suspect(to, d.failed)
	s.stamp(e)
	if to == alert.Webhook && len(d.taken) > 0 {
		s.record(e)
	}
	if err == nil {
		if !slices.ContainsFunc(slices.Collect(maps.Values(q.notices)), func(n *queued) bool { return n.failures > 0 }) {
			e.state.NotifyErrors[to] = ""
		}
		return
	}
	reason := fmt.Sprintf("the %v cannot be reached", to) // Its address is for administrators only.
	if refused, ok := errors.AsType[refusedError](err); ok {
		reason = fmt.Sprintf("the %v %v", to, refused)
	}
	if e.state.NotifyErrors[to] != reason {
		s.config.Log.Warn("a notice was not delivered, and will be sent again", "rule", e.state.Rule.Key(), "receiver", to.String(), "error", err)
		e.state.NotifyErrors[to] = reason
	}
}

// refusedError is a receiver's HTTP status.
type refusedError int

func (e refusedError) Error() string { return fmt.Sprintf("answers with HTTP %d", int(e)) }

// isOutage reports whether the receiver can take no notice at present. Any other refusal delays only its own.
func (e refusedError) isOutage() bool {
	return e == http.StatusTooManyRequests || e >= http.StatusBadGateway && e <= http.StatusGatewayTimeout
}

// Post sends JSON to a receiver. Its error leaves out the URL, which may hold a secret.
func Post(ctx context.Context, address string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return errors.New("the URL is not valid")
	}
	request.Header.Set("Content-Type", "application/json")
	reply, err := noticeClient.Do(request)
	if err != nil {
		if withURL, ok := errors.AsType[*url.Error](err); ok {
			return withURL.Err
		}
		return err
	}
	defer reply.Body.Close()
	_, _ = io.CopyN(io.Discard, reply.Body, 64<<10) // so that the connection can be used again
	if reply.StatusCode/100 != 2 {
		return refusedError(reply.StatusCode)
	}
	return nil
}

// notice is an alert as Alertmanager takes it, and with Status and Fingerprint as its webhooks give it.
type notice struct {
	Status       api.AlertState    `json:"status,omitempty"`
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL"`
	Fingerprint  string            `json:"fingerprint,omitempty"`
}

func noticesOf(rule settings.Alert, alerts []alert.Alert, page string) (notices []notice) {
	for _, a := range alerts {
		annotations := rule.Annotations.Map()
		if annotations[settings.SummaryAnnotation] == "" || a.IsFailure() {
			annotations[settings.SummaryAnnotation] = summaryOf(rule, a)
		}
		annotations[settings.LinesAnnotation] = page + a.Link
		maps.Copy(annotations, a.Values)
		notices = append(notices, notice{a.State, a.Labels, annotations, a.Fired, a.Resolved, page + a.Link, a.Fingerprint})
	}
	return notices
}

// summaryOf gives, for example, "PaymentErrors: n=130 over 5m for service=checkout".
func summaryOf(rule settings.Alert, a alert.Alert) string {
	if skipped := a.Values[alert.SkippedAnnotation]; a.IsFailure() && skipped != "" {
		return fmt.Sprintf("%s has skipped runs %s: %s", rule.Name, skipped, a.Values["error"])
	}
	if a.IsFailure() {
		return fmt.Sprintf("%s cannot be evaluated: %s", rule.Name, a.Values["error"])
	}
	spell := func(texts map[string]string, but ...string) (pairs string) {
		for _, name := range slices.Sorted(maps.Keys(texts)) {
			if !slices.Contains(but, name) {
				pairs += " " + name + "=" + texts[name]
			}
		}
		return pairs
	}
	summary := fmt.Sprintf("%s:%s over %v", rule.Name, spell(a.Values), rule.Over)
	notOfGroup := slices.AppendSeq([]string{settings.NameLabel, settings.RoleLabel}, maps.Keys(rule.Labels.Map()))
	if group := spell(a.Labels, notOfGroup...); group != "" {
		summary += " for" + group
	}
	return summary
}

func forAlertmanager(notices []notice, now time.Time) []notice {
	for i := range notices {
		if notices[i].Status == api.AlertFiring {
			notices[i].EndsAt = now.Add(lease)
		}
		notices[i].Status, notices[i].Fingerprint = "", ""
	}
	return notices
}

// webhookMessage is version 4 of the body of Alertmanager's webhooks.
type webhookMessage struct {
	Version           string            `json:"version"`
	GroupKey          string            `json:"groupKey"`
	TruncatedAlerts   int               `json:"truncatedAlerts"`
	Status            api.AlertState    `json:"status"`
	Receiver          string            `json:"receiver"`
	GroupLabels       map[string]string `json:"groupLabels"`
	CommonLabels      map[string]string `json:"commonLabels"`
	CommonAnnotations map[string]string `json:"commonAnnotations"`
	ExternalURL       string            `json:"externalURL"`
	Alerts            []notice          `json:"alerts"`
}

// forWebhook makes each alert a group of its own. A receiver that opens and closes incidents by groupKey and status then follows each row.
func forWebhook(n notice, page string) webhookMessage {
	return webhookMessage{
		Version: "4", GroupKey: n.Fingerprint, Status: n.Status, Receiver: "shardlight", ExternalURL: page,
		GroupLabels: n.Labels, CommonLabels: n.Labels, CommonAnnotations: n.Annotations, Alerts: []notice{n},
	}
}
