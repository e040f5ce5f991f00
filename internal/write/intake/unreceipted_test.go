package intake_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

const (
	noRules           = "rules: []"
	idleRules         = "rules: [{match: absent, drop: true}]"
	dropsNoise        = "rules: [{match: noise, drop: true}]"
	routesPaid        = "datasets: {default: {aliases: [shop]}, b: {}}\nrules: [{match: paid, dataset: b}]"
	routesNoise       = "datasets: {default: {aliases: [shop]}, b: {}}\nrules: [{match: noise, dataset: b}]"
	tenantsOwnDataset = "datasets: {default: {}, shop: {}}"
)

// sendBeforeReceipts has a request saved as release 0.3.3 would, under some settings.
func (w *retryWorld) sendBeforeReceipts(settings string, r *modelRequest) {
	w.setVersion(shardmap.VersionListedGateways)
	w.change(settings)
	r.send(w.gateways[0])
	time.Sleep(time.Minute)
}

// expectRetryAddsNothing sends a request again, through each gateway.
func (w *retryWorld) expectRetryAddsNothing(r *modelRequest, scene ...any) {
	time.Sleep(time.Minute)
	for _, g := range w.gateways {
		before := w.shown()
		if status := r.send(g); status != http.StatusOK || !slices.Equal(w.shown(), before) {
			w.t.Errorf("%v: the retry gets %d, and %q have become %q", scene, status, before, w.shown())
		}
	}
}

// shown returns the messages that no delete has taken, sorted.
func (w *retryWorld) shown() []string {
	messages := slices.DeleteFunc(w.messages(), func(m string) bool { return m == "" })
	slices.Sort(messages)
	return messages
}

func TestARetryFromBeforeReceiptsCrossesAChange(t *testing.T) {
	for _, kind := range []string{"keyed", "precise", "identified"} {
		for _, change := range [][2]string{
			{noRules, idleRules}, {idleRules, noRules}, {noRules, dropsNoise}, {idleRules, dropsNoise}, {dropsNoise, "rules: [{match: '*', drop: true}]"},
			{routesPaid, routesNoise}, {routesPaid, noRules}, {noRules, tenantsOwnDataset},
		} {
			inShards(t, 2, kind, func(w *retryWorld, r *modelRequest) {
				w.sendBeforeReceipts(change[0], r)
				w.setVersion(shardmap.SupportedClusterVersion)
				w.change(change[1])
				w.expectRetryAddsNothing(r, kind, change)
			})
		}
	}
}

func TestARetryFromBeforeReceiptsBringsNoDeletedLineBack(t *testing.T) {
	for _, leavesTombstones := range []bool{false, true} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			w.sendBeforeReceipts(noRules, r)
			first := w.stored()
			w.deleteAll(leavesTombstones)
			w.setVersion(shardmap.SupportedClusterVersion)
			w.change(idleRules)
			time.Sleep(time.Minute)
			status := r.send(w.gateways[1])
			for id := range w.stored() {
				if _, listed := first[id]; !listed || status != http.StatusOK {
					t.Errorf("with tombstones %v, the retry gets %d, and makes a batch that the delete does not list", leavesTombstones, status)
				}
			}
		})
	}
}

// Releases 0.4.0 to 0.6.0 kept no earlier rules, so only a request that those left alone can be found.
func TestARetryFromBeforeReceiptsCrossesTheReleasesBetween(t *testing.T) {
	for _, change := range [][2]string{{noRules, idleRules}, {idleRules, noRules}, {noRules, dropsNoise}, {idleRules, dropsNoise}} {
		for _, last := range []shardmap.ClusterVersion{shardmap.VersionGentleCopies, shardmap.SupportedClusterVersion} {
			inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
				w.sendBeforeReceipts(change[0], r)
				w.setVersion(shardmap.VersionGentleCopies)
				w.change(change[1])
				w.setVersion(last)
				w.expectRetryAddsNothing(r, change, last)
			})
		}
	}
}

func TestARetryWhoseRulesAreForgottenIsRefusedIfItWouldUndoADelete(t *testing.T) {
	for _, inChunks := range []bool{false, true} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			if inChunks {
				r = r.inChunks(modelSender{})
			}
			w.sendBeforeReceipts("rules: [{match: 'noise OR early', drop: true}]", r)
			w.deleteAll(true)
			w.addDelete()
			w.setVersion(shardmap.VersionGentleCopies)
			w.change(idleRules)
			w.setVersion(shardmap.SupportedClusterVersion)
			time.Sleep(time.Minute)
			if status := r.send(w.gateways[0]); status != http.StatusBadRequest || len(w.shown()) > 0 {
				t.Errorf("the retry gets %d, and brings %d lines back", status, len(w.shown()))
			}
			r.header.Set("Idempotency-Key", "another")
			if status := r.send(w.gateways[0]); status != http.StatusOK || len(w.shown()) == 0 {
				t.Errorf("with another key, the request gets %d", status)
			}
		})
	}
}

func TestARetryFromBeforeReceiptsMakesUpForDroppedLinesOnce(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		w.sendBeforeReceipts(dropsNoise, r)
		w.setVersion(shardmap.SupportedClusterVersion)
		w.change(noRules)
		if r.send(w.gateways[0]); !w.isStoredOnce(r) {
			t.Errorf("stored: %q", w.messages())
		}
		w.change(idleRules)
		w.expectRetryAddsNothing(r)
	})
}

func TestARetryFromBeforeReceiptsKeepsItsMasks(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		w.sendBeforeReceipts("rules: [{mask: paid}]", r)
		w.setVersion(shardmap.SupportedClusterVersion)
		w.change(idleRules)
		w.expectRetryAddsNothing(r)
	})
}

// Release 0.3.3 marked a batch with the alias or the roles that carried it. With no mark, it may be another sender's.
func TestARetryFromBeforeReceiptsCrossesAMoveOnlyByItsMark(t *testing.T) {
	byAlias, byRole := modelSender{parameter: "shop"}, modelSender{asRole: true}
	for _, c := range []struct {
		sender    modelSender
		mark      string
		isDeleted bool
		status    int
		isNew     bool
	}{
		{byAlias, "=shop", false, http.StatusOK, false},
		{byAlias, "=shop", true, http.StatusOK, false},
		{byRole, "other sender", false, http.StatusOK, false},
		{byAlias, "=a", false, http.StatusOK, true},
		{byRole, "=sender", false, http.StatusOK, true},
		{byAlias, "", false, http.StatusOK, true},
		{byAlias, "", true, http.StatusBadRequest, false},
	} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			r = r.from(c.sender)
			w.sendBeforeReceipts(ledToA, r)
			w.mark(c.mark)
			w.deleteLines(func(r line.Record, _ byte) bool { return c.isDeleted && strings.HasPrefix(r.Message, "noise") })
			w.setVersion(shardmap.SupportedClusterVersion)
			w.change(movedToB)
			time.Sleep(time.Minute)
			if status := r.send(w.gateways[0]); status != c.status || w.linesIn("b") > 0 != c.isNew {
				t.Errorf("%+v: the reply is %d, and the new dataset has %d lines", c, status, w.linesIn("b"))
			}
		})
	}
}

// mark gives the first line of each batch a pushed.ViaField, unless via is empty.
func (w *retryWorld) mark(via string) {
	for _, replica := range w.replicas {
		replica.do(func() {
			for id, b := range replica.batches {
				if records, _ := segment.DecodeBatch(b.Payload); via != "" {
					records[0].Fields = append(slices.Clip(records[0].Fields), line.Field{Name: pushed.ViaField, Value: via})
					b.Payload = segment.EncodeBatch(records)
					replica.batches[id] = b
				}
			}
		})
	}
}

func TestABacklogAfterTheUpgradeMeetsThePresentRules(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		w.setVersion(shardmap.VersionListedGateways)
		time.Sleep(time.Minute)
		w.setVersion(shardmap.SupportedClusterVersion)
		w.change(routesPaid)
		if r.send(w.gateways[0]); !w.isStoredOnce(r) || w.linesIn("b") == 0 {
			t.Errorf("stored: %q, of which %d are routed", w.messages(), w.linesIn("b"))
		}
	})
}

func TestARetryFromBeforeReceiptsIsRefusedWhileItsShardIsMissing(t *testing.T) {
	for key := range 8 { // For some, the receipt's home is the other shard.
		inShards(t, 2, "keyed", func(w *retryWorld, r *modelRequest) {
			r.header.Set("Idempotency-Key", string(rune('a'+key)))
			w.sendBeforeReceipts(noRules, r)
			w.setVersion(shardmap.SupportedClusterVersion)
			w.change(idleRules)
			time.Sleep(time.Minute)
			for _, b := range w.stored() {
				w.setMissing(int(b.Home), true)
				time.Sleep(time.Minute)
				if status := r.send(w.gateways[0]); status != http.StatusServiceUnavailable {
					t.Errorf("the retry gets %d", status)
				}
				w.setMissing(int(b.Home), false)
			}
			w.expectRetryAddsNothing(r, key)
		})
	}
}

func TestFirstTriesAreLookedForOnlyWhereTheyCanBe(t *testing.T) {
	for name, c := range map[string]struct {
		from            shardmap.ClusterVersion
		age, afterwards time.Duration
		looks           bool
	}{
		"a backlog after the upgrade":   {shardmap.VersionListedGateways, time.Hour, 0, true},
		"new lines":                     {shardmap.VersionListedGateways, -time.Hour, 0, false},
		"a backlog a week later":        {shardmap.VersionListedGateways, time.Hour, shardmap.ReceiptRetention + time.Hour, false},
		"a cluster that had no upgrade": {shardmap.SupportedClusterVersion, time.Hour, 0, false},
	} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			w.setVersion(c.from)
			w.setVersion(shardmap.SupportedClusterVersion)
			w.change(idleRules)
			time.Sleep(time.Minute)
			w.latest = w.latest.Clone()
			w.latest.MoveReceiptsPresent(time.Now().Add(c.afterwards).UnixNano())
			w.settle()
			r.body = `{"time":"` + time.Now().Add(-c.age).Format(time.RFC3339) + `","message":"paid"}`
			r.send(w.gateways[0])
			if looked := w.gateways[0].searches.Load() > 0; looked != c.looks || w.linesIn(line.DefaultDataset) != 1 {
				t.Errorf("%s: looked is %v, and %q are stored", name, looked, w.messages())
			}
		})
	}
}

func TestARequestThatWouldHaveHadAReceiptIsNotLookedFor(t *testing.T) {
	for _, settings := range []string{"", dropsNoise} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			w.setVersion(shardmap.VersionGentleCopies)
			if settings != "" {
				w.change(settings)
			}
			time.Sleep(time.Hour)
			r.body = `{"time":"` + time.Now().Format(time.RFC3339) + `","message":"paid"}`
			r.send(w.gateways[0])
			time.Sleep(time.Minute)
			w.setVersion(shardmap.SupportedClusterVersion)
			time.Sleep(time.Minute)
			r.header.Set("Idempotency-Key", "another")
			if r.send(w.gateways[0]); w.gateways[0].searches.Load() > 0 || w.linesIn(line.DefaultDataset) != 2 {
				t.Errorf("with the settings %q, it is looked for %d times, and %q are stored", settings, w.gateways[0].searches.Load(), w.messages())
			}
		})
	}
}

func TestARetryFromBeforeReceiptsCrossesAClustersFirstChange(t *testing.T) {
	for _, first := range []string{"", idleRules, dropsNoise, tenantsOwnDataset} {
		inShards(t, 2, "keyed", func(w *retryWorld, r *modelRequest) {
			w.setVersion(shardmap.VersionListedGateways)
			r.send(w.gateways[0])
			time.Sleep(time.Minute)
			w.setVersion(shardmap.VersionGentleCopies)
			w.setVersion(shardmap.SupportedClusterVersion)
			if former, _, _ := w.latest.Settings.FormerIntake(); !former.Unchanged {
				t.Fatal("the test needs a cluster that has had no change")
			}
			if first != "" {
				w.change(first)
			}
			w.expectRetryAddsNothing(r, first)
		})
	}
}
