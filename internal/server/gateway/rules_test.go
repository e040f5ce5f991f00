package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/residue"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

const (
	cardNumber = "4111111111111111"
	dropRule   = `{match: "path:=/healthz", drop: true}`
	maskRule   = `{mask: '\b\d{16}\b', with: "[card]"}`
	routeRule  = `{match: "service:=payments", dataset: payments}`
)

type ruled struct {
	*clustertest.Cluster
	t *testing.T
}

func startRuled(t *testing.T) ruled {
	t.Parallel()
	return ruled{clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 5, Gateways: 2}), t}
}

func (c ruled) apply(rules ...string) string {
	c.t.Helper()
	return c.applyFile("datasets: {payments: {retention: 1d}}\nrules: [" + strings.Join(rules, ", ") + "]")
}

func (c ruled) applyFile(text string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "settings.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		c.t.Fatal(err)
	}
	result := c.Run("admin", "apply", path, "--yes")
	if result.Code != 0 {
		c.t.Fatalf("%+v", result)
	}
	return result.Stdout
}

// checkout returns 12 lines, each with its own field n. A third are of payments, and a third health checks.
func checkout(name string, precise bool) (records []line.Record) {
	at := time.Now().Add(-10 * time.Minute).Truncate(time.Second)
	for i := range 12 {
		if precise {
			at = at.Add(rand.N(time.Second))
		}
		records = append(records, line.Record{Time: at.UnixNano(), Message: "paid by " + cardNumber, Fields: []line.Field{
			{Name: "host", Value: "h"},
			{Name: "n", Value: fmt.Sprint(name, "-", i)},
			{Name: "service", Value: []string{"payments", "shop", "shop"}[i%3]},
			{Name: "path", Value: []string{"/pay", "/cart", "/healthz"}[i%3]},
			{Name: "card." + cardNumber, Value: cardNumber},
		}})
	}
	return records
}

func post(url string, p intaketest.Protocol, key string, body []byte) (reply string, err error) {
	request, _ := http.NewRequest(http.MethodPost, url+p.Path, bytes.NewReader(body))
	request.Header = http.Header{"Content-Type": {p.ContentType}, "Idempotency-Key": {key}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %s", response.Status, text)
	}
	return string(text), err
}

func (c ruled) send(gateway int, p intaketest.Protocol, key string, body []byte) (reply string) {
	clustertest.Eventually(c.t, "a request is saved", func() (err error) {
		reply, err = post(c.Gateways[gateway].URL, p, key, body)
		return err
	})
	return reply
}

// lines returns every line by its n, and fails the test if one is repeated.
func (c ruled) lines() map[string]api.Line {
	c.t.Helper()
	found, summary, err := c.Client().SearchAll(c.t.Context(), client.SearchRequest{Query: "paid", Timeout: time.Minute})
	if err != nil || summary.Status != api.Complete {
		c.t.Fatalf("%+v, %v", summary, err)
	}
	byName := map[string]api.Line{}
	for _, l := range found {
		if _, repeated := byName[l.Fields["n"]]; repeated {
			c.t.Fatalf("%s is stored twice", l.Fields["n"])
		}
		byName[l.Fields["n"]] = l
	}
	return byName
}

func (c ruled) expectNoCardOnDisk() {
	c.t.Helper()
	if files, err := residue.Under(c.Dir, cardNumber); err != nil || len(files) > 0 {
		c.t.Errorf("the number is in %v (%v)", files, err)
	}
}

func TestRulesApplyByEveryProtocol(t *testing.T) {
	c := startRuled(t)
	c.apply(dropRule, maskRule, routeRule)
	for i, p := range intaketest.Protocols {
		if reply := c.send(i%2, p, "", p.Encode(checkout(p.Name, i%3 == 0))); i == 0 && reply != `{"accepted":8,"dropped":4}`+"\n" {
			t.Errorf("the reply is %s", reply)
		}
	}
	lines := c.lines()
	if len(lines) != 8*len(intaketest.Protocols) {
		t.Errorf("there are %d lines", len(lines))
	}
	for _, l := range lines {
		if l.Message != "paid by [card]" || l.Fields["card.[card]"] != "[card]" || l.Fields["path"] == "/healthz" || (l.Dataset == "payments") != (l.Fields["service"] == "payments") {
			t.Errorf("%+v", l)
		}
	}
	c.expectNoCardOnDisk()
}

func TestApplyTriesRulesOnRecentLines(t *testing.T) {
	c, json := startRuled(t), intaketest.Protocols[0]
	c.send(0, json, "", json.Encode(checkout("a", false)))
	said := c.apply(dropRule, maskRule, routeRule)
	for _, want := range []string{`rule 1 would have dropped 4, such as "paid by [card]"`, "rule 2 would have masked 8", "rule 3 would have sent 4 to payments", "go to payments in place of default"} {
		if !strings.Contains(said, want) || strings.Contains(said, cardNumber) {
			t.Errorf("want %q, and no number, in:\n%s", want, said)
		}
	}
}

func TestApplyTriesSamplesAndRemovalsAndNoRemovedValueIsStored(t *testing.T) {
	c, json := startRuled(t), intaketest.Protocols[0]
	body := func(card string) []byte {
		return []byte(strings.Repeat(`{"msg":"paid n=1 card=`+card+`","service":"shop"}`+"\n"+`{"msg":"seen","service":"crawler"}`+"\n", 4))
	}
	c.send(0, json, "", body("5500"))
	said := c.apply(`{match: "service:=crawler", sample: 0.000000001}`, `{remove: [card]}`)
	for _, want := range []string{`rule 1 would have dropped 4, such as "seen"`, `rule 2 would have removed fields from 4, such as "paid n=1 card=[masked]"`} {
		if !strings.Contains(said, want) {
			t.Errorf("want %q in:\n%s", want, said)
		}
	}
	if reply := c.send(1, json, "", body(cardNumber)); reply != `{"accepted":4,"dropped":4}`+"\n" {
		t.Errorf("the reply is %s", reply)
	}
	c.expectNoCardOnDisk()
}

func TestRetriesAcrossChangesOfRulesAreStoredOnce(t *testing.T) {
	c := startRuled(t)
	var requests []func()
	for round, rules := range [][]string{
		{}, {dropRule, routeRule}, {maskRule}, {`{match: "service:=shop", drop: true}`}, {routeRule}, {dropRule, routeRule}, {`{match: "path:=/cart", dataset: payments}`, dropRule}, {},
	} {
		c.apply(rules...)
		if round == 5 {
			c.Nodes[0].Kill()
		}
		for i, p := range intaketest.Protocols {
			name, key := fmt.Sprint(p.Name, round), ""
			if (i+round)%2 == 0 {
				key = name
			}
			body := p.Encode(checkout(name, key == ""))
			requests = append(requests, func() { c.send(rand.N(2), p, key, body) })
		}
		for _, send := range requests {
			if rand.N(2) == 0 || len(rules) == 0 {
				send()
			}
		}
		c.lines()
	}
	if got := len(c.lines()); got != 12*len(requests) {
		t.Errorf("there are %d lines of %d", got, 12*len(requests))
	}
}

func TestRequestsThatMeetAChangeOfRulesAreStoredOnce(t *testing.T) {
	c, json := startRuled(t), intaketest.Protocols[0]
	var sent atomic.Int64
	var done atomic.Bool
	var senders sync.WaitGroup
	for sender := range 8 {
		senders.Go(func() {
			for !done.Load() {
				c.send(sender%2, json, "", json.Encode(checkout(fmt.Sprint(sent.Add(1)), sender < 4)))
			}
		})
	}
	for range 3 {
		c.apply(routeRule)
		c.apply(maskRule)
		c.apply()
	}
	done.Store(true)
	senders.Wait()
	if got := len(c.lines()); got != 12*int(sent.Load()) {
		t.Errorf("there are %d lines of %d", got, 12*sent.Load())
	}
}

func TestAGatewayThatMissedTheRulesStoresNothingWithoutThem(t *testing.T) {
	c, json := startRuled(t), intaketest.Protocols[0]
	c.Gateways[1].Stop()
	c.apply(maskRule)
	clustertest.KillAll(c.Controls)
	c.Gateways[1].Start()
	c.send(1, json, "", json.Encode(checkout("a", false)))
	if got := len(c.lines()); got != 12 {
		t.Errorf("there are %d lines", got)
	}
	c.expectNoCardOnDisk()
}

func TestAGatewayThatMissedTheEndOfARuleDropsNothing(t *testing.T) {
	c, json := startRuled(t), intaketest.Protocols[0]
	c.apply(`{match: paid, drop: true}`)
	c.send(1, json, "", json.Encode(checkout("dropped", false)))
	c.Gateways[1].Stop()
	c.apply()
	clustertest.KillAll(c.Controls)
	c.Gateways[1].Start()
	if reply := c.send(1, json, "", json.Encode(checkout("a", false))); len(c.lines()) != 12 {
		t.Errorf("the reply is %s", reply)
	}
}

func TestARetryAcrossTheRemovalOfADatasetIsStoredOnce(t *testing.T) {
	c, json := startRuled(t), intaketest.Protocols[0]
	body := json.Encode(checkout("a", false))
	c.apply(dropRule, routeRule)
	c.send(0, json, "k", body)
	c.apply()
	c.send(1, json, "k", body)
	c.applyFile("datasets: {default: {}}")
	c.send(0, json, "k", body)
	if lines := c.lines(); len(lines) != 8 {
		t.Errorf("there are %d lines, and those of payments should stay gone", len(lines))
	}
	c.apply(dropRule, routeRule)
	c.send(1, json, "k", body)
	if lines := c.lines(); len(lines) != 12 || lines["a-0"].Dataset != "payments" {
		t.Errorf("there are %d lines once it is back", len(lines))
	}
}

func TestAChangeBesideASilentNodeHoldsNobodyOnceControlIsDown(t *testing.T) {
	c := startRuled(t)
	c.WaitHealthy()
	c.Nodes[0].Pause()
	defer c.Nodes[0].Resume()
	c.apply(routeRule)
	for _, control := range c.Controls {
		control.Kill()
	}
	p := intaketest.Protocols[0]
	c.send(0, p, "key", p.Encode(checkout("a", false)))
}
