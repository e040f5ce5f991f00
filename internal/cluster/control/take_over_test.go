package control

import (
	"errors"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestColdLinesWaitForTheClusterVersion(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	w.c.member.ctx = t.Context()
	url := "file://" + t.TempDir()
	file, err := settings.ParseFile("archive: {url: '" + url + "', durable: true}\ndatasets: {default: {retention: 9d, hot: 1d}}")
	if err != nil {
		t.Fatal(err)
	}
	if err := w.c.claimArchive(file, true); !errors.Is(err, errNoColdLines) {
		t.Errorf("hot gives %v", err)
	}
	if _, err := w.c.takeOver(w.c.newTicket(), api.AdminRequest{Archive: url, Confirm: true}); !errors.Is(err, shardmap.ErrAwaitsUpgrade) {
		t.Errorf("recover gives %v", err)
	}
}
