package intake_test

import (
	"context"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// heldReceipts keeps receipts in memory.
type heldReceipts map[[32]byte][]byte

func (h heldReceipts) SaveReceipt(_ context.Context, r ingest.Receipt, _ settings.Revision) error {
	h[r.Name] = r.Plan
	return nil
}

func (h heldReceipts) Recall(_ context.Context, r ingest.Receipt, _ settings.Revision) ([]byte, error) {
	return h[r.Name], nil
}

func (heldReceipts) IsSurveyed(settings.Revision) bool { return true }

func (heldReceipts) AreNewerThan(settings.Revision, []line.Record) bool { return false }

func (heldReceipts) Trace(context.Context, ingest.Request, settings.Revision) (ingest.Traces, error) {
	return ingest.Traces{}, nil
}

func (heldReceipts) IsDeletedInAnyParts(context.Context, ingest.Request, settings.Revision) (bool, error) {
	return false, nil
}

func (w *retryWorld) receipts() []line.Batch {
	return slices.DeleteFunc(slices.Collect(maps.Values(w.everything())), func(b line.Batch) bool { return b.Dataset != line.Receipts })
}

// isStoredOnce reports whether the world has just the lines of a request.
func (w *retryWorld) isStoredOnce(r *modelRequest) bool {
	return slices.Equal(slices.Sorted(slices.Values(w.messages())), slices.Sorted(slices.Values(r.messages)))
}

// addDelete tells the gateways of a delete.
func (w *retryWorld) addDelete() {
	w.latest = w.latest.Clone()
	w.latest.Deletions = append(slices.Clip(w.latest.Deletions), shardmap.Deletion{ID: deletion.ID{byte(len(w.latest.Deletions) + 1)}, At: time.Now().UnixNano(), Lines: 1, Bytes: 1})
	w.settle()
}

func TestReceiptsBeginWithTheirClusterVersion(t *testing.T) {
	for _, kind := range []string{"keyed", "precise", "identified", "plain"} {
		for _, version := range []shardmap.ClusterVersion{shardmap.VersionListedGateways, shardmap.VersionReceipts} {
			inRetryWorld(t, kind, func(w *retryWorld, r *modelRequest) {
				w.setVersion(version)
				w.change("rules: [{mask: card}]")
				r.send(w.gateways[0])
				want := 0
				if version == shardmap.VersionReceipts && kind != "plain" {
					want = 1
				}
				if saved, asked := len(w.receipts()), int(w.gateways[0].inquiries.Load()); saved != want || asked != want || !r.saved.Load() {
					t.Errorf("at version %d, a %s request saves %d receipts, and asks for %d", version, kind, saved, asked)
				}
			})
		}
	}
}

func TestNoLineIsWrittenBeforeItsReceiptIsSaved(t *testing.T) {
	batches := inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		for _, full := range w.replicas[:2] {
			full.do(func() { full.refusesReceipts = true })
		}
		if status := r.send(w.gateways[0]); status != http.StatusServiceUnavailable {
			t.Errorf("the request gets %d", status)
		}
	})
	if batches != 0 {
		t.Errorf("the request makes %d batches", batches)
	}
}

func TestAReceiptHasNoneOfItsSendersText(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		w.change("rules: [{mask: shop}]")
		r.path += "?stream=shop-1&sequence=1"
		r.send(w.gateways[0])
		if records, _ := segment.DecodeBatch(w.receipts()[0].Payload); strings.Contains(records[0].Fields[0].Value, "shop") {
			t.Errorf("the receipt is %q", records[0].Fields)
		}
	})
}

func TestARetryKeepsItsFirstTrysTenant(t *testing.T) {
	for _, changes := range [][2]string{{"datasets: {shop: {}}", "datasets: {shop: {}, b: {}}"}, {"rules: []", "datasets: {shop: {}}"}} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			w.change(changes[0])
			r.send(w.gateways[0])
			first := w.stored()
			w.change(changes[1] + "\nrules: [{mask: card}]")
			for _, each := range w.replicas {
				each.do(each.clearLines)
			}
			r.send(w.gateways[1])
			if !maps.EqualFunc(first, w.stored(), func(a, b line.Batch) bool { return string(a.Payload) == string(b.Payload) }) {
				t.Errorf("across %q, the retry has other batches", changes)
			}
		})
	}
}

func TestARetryOnEachRouteCrossesAChange(t *testing.T) {
	for _, protocol := range intaketest.Protocols {
		for _, key := range []string{"", "k"} {
			inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
				records := preciseLines(1, 20)
				r.path, r.body = protocol.Path, string(protocol.Encode(records))
				r.header.Set("Content-Type", protocol.ContentType)
				r.header.Set("Idempotency-Key", key)
				w.change(ledToA)
				r.send(w.gateways[0])
				w.change(movedToB + "\nrules: [{match: '*', dataset: default}]")
				if status := r.send(w.gateways[1]); status >= 300 || w.linesIn("a") != len(records) || len(w.messages()) != len(records) {
					t.Errorf("%s with the key %q gets %d, and %d lines are stored", protocol.Name, key, status, len(w.messages()))
				}
			})
		}
	}
}

func TestSyslogIsStoredOnceAcrossAChangeWithNoReceipt(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, _ *modelRequest) {
		w.replicas[0].setPaused(true)
		w.replicas[1].setPaused(true)
		time.AfterFunc(10*time.Second, func() { w.replicas[2].setPaused(true) })
		time.AfterFunc(3*time.Minute, func() { // The first try has timed out by then.
			w.change("rules: [{match: noise, drop: true}]")
			w.setMissing(0, false)
		})
		g := &gateway{t: w.t, service: w.gateways[0].Service}
		sender, stop := g.connect(g.service.ServeSyslog, intake.Port{}, nil)
		_, _ = io.WriteString(sender, "<11>app: paid\n<11>app: noise\n")
		time.Sleep(5 * time.Minute)
		sender.Close()
		stop()
		if got := w.messages(); !slices.Equal(got, []string{"app: paid", "app: noise"}) || len(w.receipts()) > 0 {
			t.Errorf("%q are stored, with %d receipts", got, len(w.receipts()))
		}
	})
}

func TestALaterReceiptOutranksOneThatADroppedNodeBringsBack(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		r = r.dated(-time.Hour)
		setRefusing := func(refuses bool) {
			for _, full := range w.replicas[:2] {
				full.do(func() { full.refusesReceipts = refuses })
			}
		}
		setRefusing(true)
		r.send(w.gateways[0])
		setRefusing(false)
		w.replicas[2].setPaused(true)
		w.latest = w.latest.Clone()
		w.latest.Shards[0].Members = []shardmap.NodeID{1, 2}
		w.change("rules: [{mask: other}]")
		r.send(w.gateways[0])

		w.latest = w.latest.Clone()
		w.latest.Shards[0].Members = []shardmap.NodeID{1, 2, 3}
		w.gateways[1].hear(w.latest)
		w.replicas[2].unread = nil // It has yet to pull, and answers first.
		w.setMissing(0, true)
		w.replicas[2].setPaused(false)
		time.AfterFunc(100*time.Millisecond, func() { w.setMissing(0, false) })
		if status := r.send(w.gateways[1]); status != http.StatusOK || len(w.messages()) != 1 {
			t.Errorf("the retry gets %d, and %q are stored", status, w.messages())
		}
		time.Sleep(time.Second)
	})
}

func TestOnceAReceiptHasExpiredThePresentSettingsApply(t *testing.T) {
	for change, want := range map[string]int{"datasets: {default: {aliases: [shop]}, b: {}}": 1, "rules: [{mask: card}]": 2} {
		batches := inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			r.send(w.gateways[0])
			w.change(change)
			for _, each := range w.replicas {
				each.do(func() {
					maps.DeleteFunc(each.batches, func(_ line.BatchID, b line.Batch) bool { return b.Dataset == line.Receipts })
				})
			}
			r.send(w.gateways[1])
		})
		if batches != want {
			t.Errorf("across %q, the request makes %d batches", change, batches)
		}
	}
}

func TestEachTryRenewsItsReceipt(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		r.send(w.gateways[0])
		first := w.receipts()[0]
		w.change("rules: [{mask: card}]")
		time.Sleep(time.Minute)
		r.send(w.gateways[1])
		w.settle()
		if all := w.receipts(); len(all) != 1 || all[0].Arrival <= first.Arrival || string(all[0].Payload) != string(first.Payload) {
			t.Errorf("the receipt %v has become %v", first, all)
		}
	})
}

func TestAReceiptThatDoesNotFitLosesNoLine(t *testing.T) {
	g, held := newGateway(t), heldReceipts{}
	config := withSettings(t, "rules: [{mask: card}]", nil)
	config.Map().ClusterVersion, config.Writer, config.Receipts = shardmap.VersionReceipts, g.store, held
	g.service = intake.New(config)
	g.expect(g.post(ingestPath, timed, "Idempotency-Key", "k"), http.StatusOK, "", 1)
	for name := range held {
		held[name] = []byte{0xff}
	}
	g.expect(g.post(ingestPath, timed, "Idempotency-Key", "k"), http.StatusOK, `"accepted":1`, 1)
}

func TestLinesWithNoKeyAreStoredAnewOnceTheirDatasetIsRemoved(t *testing.T) {
	for _, kind := range []string{"precise", "plain"} {
		inRetryWorld(t, kind, func(w *retryWorld, r *modelRequest) {
			w.change("datasets: {a: {aliases: [shop]}, b: {}, c: {}}\nrules: [{match: paid, dataset: b}, {match: noise, dataset: c}]")
			w.refuse(r)
			w.change("datasets: {a: {aliases: [shop]}, c: {}}\nrules: []")
			w.forget("b")
			r.send(w.gateways[0])
			if !r.saved.Load() || !w.isStoredOnce(r) {
				t.Errorf("after a %s retry, %q are stored", kind, w.messages())
			}
			if kind == "plain" {
				return
			}
			w.change("datasets: {a: {aliases: [shop]}}")
			w.forget("c")
			if r.send(w.gateways[1]); !w.isStoredOnce(r) {
				t.Errorf("after a second removal, %q are stored", w.messages())
			}
		})
	}
}

func TestARefusalCarriesItsPlansToAnotherGateway(t *testing.T) {
	f := newFleet(t)
	change := func(text string) {
		file, _ := settings.ParseFile(text)
		f.layout.Settings, _ = file.Apply(f.layout.Settings, time.Now().UnixNano())
	}
	const body = `{"time":"2027-01-01T00:00:00Z","message":"paid"}` + "\n" + `{"time":"2027-01-01T00:00:00Z","message":"noise"}` + "\n"
	f.layout.ClusterVersion = shardmap.VersionReceipts
	first, second := f.start(), f.start()
	change("rules: [{match: noise, drop: true}]")
	first.refuseAt(ingestPath, body, true, ingest.ErrBusy)
	change("rules: []")
	writes := 0
	f.store.SetFault(func() (bool, error) {
		writes++
		return true, map[int]error{2: ingest.ErrBusy}[writes]
	})
	second.expect(second.post(ingestPath, body), http.StatusServiceUnavailable, "", 2) // It has made up for the dropped line.
	change("rules: [{mask: card}]")
	first.expect(first.post(ingestPath, body), http.StatusOK, `{"accepted":2}`, 2)
}

func TestARefusalIsKnownAfterTheUpgradeHasFinished(t *testing.T) {
	for _, c := range []struct {
		path, first, retry string
		lines              int
	}{{ingestPath, timed, timed, 1}, {bulkPath, documents(0, 1, 2), documents(0, 1, 2, 3), 3}} {
		f := newFleet(t)
		f.layout.ClusterVersion = shardmap.VersionListedGateways
		first, second := f.start(), f.start()
		first.refuseAt(c.path, c.first, true, ingest.ErrBusy)
		f.layout.ClusterVersion = shardmap.VersionReceipts
		second.expect(second.post(c.path, c.retry), http.StatusOK, "", c.lines)
	}
}

func TestSendersWhoseRolesLeadToOtherDatasetsShareNoReceipt(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		w.change(ledToA)
		r = r.dated(-time.Hour).from(modelSender{asRole: true})
		r.send(w.gateways[0])
		r.moreRoles = " " + settings.IngestRole
		r.send(w.gateways[0])
		if w.linesIn("a") != 1 || w.linesIn("default") != 1 {
			t.Errorf("the datasets have %d and %d lines", w.linesIn("a"), w.linesIn("default"))
		}
	})
}

func TestMadeUpLinesWithNoKeyAreStoredAnewOnlyIfADeleteHasTakenThem(t *testing.T) {
	for _, isTaken := range []bool{false, true} {
		inRetryWorld(t, "precise", func(w *retryWorld, r *modelRequest) {
			w.change("rules: [{match: noise, drop: true}]")
			r.send(w.gateways[0])
			w.change("rules: []")
			r.send(w.gateways[0])
			w.deleteLines(func(r line.Record, _ byte) bool { return isTaken && strings.HasPrefix(r.Message, "noise") })
			for range 3 {
				w.addDelete()
				status := r.send(w.gateways[0])
				got := slices.DeleteFunc(w.messages(), func(m string) bool { return m == "" })
				if slices.Sort(got); status != http.StatusOK || !slices.Equal(got, slices.Sorted(slices.Values(r.messages))) {
					t.Errorf("with taken %v, the resend gets %d, and %q are stored", isTaken, status, got)
				}
			}
		})
	}
}

func TestANewRequestThatMentionsAnOldDateIsDiverted(t *testing.T) {
	for _, from := range []shardmap.ClusterVersion{shardmap.VersionListedGateways, shardmap.VersionReceipts} {
		inShards(t, 2, "keyed", func(w *retryWorld, r *modelRequest) {
			then := time.Now().UTC().Format(time.RFC3339)
			w.setVersion(from)
			w.change("rules: [{mask: card}]")
			r.body = then + " INFO old\n"
			sendUnderKeys(r, w.gateways[0])
			time.Sleep(time.Minute)
			w.setVersion(from + 1)
			time.Sleep(10 * time.Minute)
			w.setMissing(0, true)
			time.Sleep(time.Minute)
			r.body = time.Now().UTC().Format(time.RFC3339) + " INFO start\nINFO saved Order(date=" + then + ")\n"
			if saved := sendUnderKeys(r, w.gateways[0]); saved != 8 {
				t.Errorf("after version %d, %d of 8 requests are saved", from, saved)
			}
		})
	}
}

func TestLinesThatWereStoredAnewStayOutOfADatasetThatIsAddedAgain(t *testing.T) {
	const routed = "datasets: {a: {aliases: [shop]}, b: {}}\nrules: [{match: paid, dataset: b}]"
	inRetryWorld(t, "precise", func(w *retryWorld, r *modelRequest) {
		w.change(routed)
		r.send(w.gateways[0])
		w.change("datasets: {a: {aliases: [shop]}}\nrules: []")
		w.forget("b")
		r.send(w.gateways[0])
		w.change(routed)
		if status := r.send(w.gateways[1]); status != http.StatusOK || !w.isStoredOnce(r) {
			t.Errorf("the retry gets %d, and %q are stored", status, w.messages())
		}
	})
}
