package intake_test

import (
	"net/http"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func TestAPreciseRequestKeepsItsNameAcrossAFoldAndNotAcrossADelete(t *testing.T) {
	store, layout := new(intaketest.Store), new(shardmap.Map)
	g := &gateway{t: t, store: store, service: intake.New(intake.Config{Writer: store, Map: func() *shardmap.Map { return layout }})}
	body := string(textLines.Encode(preciseLines(1, 10)))
	first, second := shardmap.Deletion{ID: deletion.ID{1}}, shardmap.Deletion{ID: deletion.ID{2}, NamesEarlier: true}
	volume, later := shardmap.Deletion{ID: deletion.ID{3}, Folded: 2}, shardmap.Deletion{ID: deletion.ID{4}, NamesEarlier: true}
	for i, deletions := range [][]shardmap.Deletion{{first, second, later}, {volume, later}, {volume, later, {ID: deletion.ID{5}, NamesEarlier: true}}} {
		layout = &shardmap.Map{Deletions: deletions}
		if w := g.post(ingestPath, body); w.Code != http.StatusOK || len(store.Records()) != 20*max(i, 1) {
			t.Fatalf("under %+v, got %d, and %d lines are stored", deletions, w.Code, len(store.Records()))
		}
	}
}
