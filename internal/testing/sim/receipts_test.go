package sim

import (
	"flag"
	"testing"
	"testing/cryptotest"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// A history with receipts has senders that go through the real intake and ingest.Writer, and an operator who changes
// rules, aliases, roles and datasets between their tries. Every acknowledged line must be there exactly once.

var alwaysReceipts = flag.Bool("receipts", false, "retry across changes of the settings in every history, and not in one of 13")

// firstReceiptSeed leaves the seeds of TestSeeds as they are.
const firstReceiptSeed = 100

func hasReceipts(seed uint64) bool {
	return *alwaysReceipts || seed >= firstReceiptSeed && seed%13 == 5
}

const (
	triesOverlap        = "two tries of a request overlap"
	retryRefused        = "a retried request is refused"
	retryKeepsDataset   = "a retry keeps a line's dataset, which the settings have changed"
	retryAfterRemoval   = "a retry comes after its dataset's removal"
	retryAfterDelete    = "a keyed retry comes after a delete of its line"
	preciseAfterDelete  = "a precise request is stored anew after a delete"
	preciseAfterRemoval = "a precise request is stored anew after its dataset's removal"
	droppedLinesMadeUp  = "a resend stores a line that was dropped"
	receiptDiverted     = "a receipt is diverted"
	receiptOnNewShard   = "a receipt is saved on a new shard"
	receiptRecalled     = "a replica shows a receipt or a stored batch"
	rulesRefusal        = "a write by old rules is refused"
	receiptStranded     = "a node leaves with a receipt that was not saved"
	mapHanded           = "a gateway hands a node the rules"
)

var receiptPaths = []string{
	triesOverlap, retryRefused, retryKeepsDataset, retryAfterRemoval, retryAfterDelete, preciseAfterDelete, preciseAfterRemoval,
	droppedLinesMadeUp, receiptDiverted, receiptOnNewShard, receiptRecalled, rulesRefusal, mapHanded, receiptStranded,
}

func init() { rarePaths = append(rarePaths, receiptPaths...) }

func TestSeedsWithReceipts(t *testing.T) {
	simulate(t, func() {
		for i := range uint64(race.Trials(12)) {
			runSeed(13*(firstReceiptSeed+i) + 5).check(t)
		}
	})
}

// planReceipts keeps to the faults that lose no saved batch, and leaves out the features whose judges know only single batches.
func (w *world) planReceipts() {
	p := &w.plan
	if p.weather != fair {
		p.weather = storm
	}
	p.receipts, p.overlaps, p.deletesRetried, p.grows = true, w.oneIn(2), w.oneIn(3), w.oneIn(4)
	p.deletes, p.ships, p.datasets, p.retention, p.searchBytes = false, false, false, 0, 0
	p.writeGap = p.length / 40
}

// beginReceipts gives the first map its policy. A secret and the deletes' IDs go into the lines' IDs, so they must follow from the seed.
func (w *world) beginReceipts(m *shardmap.Map) {
	cryptotest.SetGlobalRandom(bubble, w.rand.Uint64())
	w.retriedLines = map[string]*retriedLine{}
	w.apply(m, firstPolicy(), epoch.UnixNano())
}
