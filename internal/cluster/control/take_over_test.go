package control

import (
	"errors"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestARecoveryAwaitsTheEndOfAnUpgrade(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	w.c.member.ctx = t.Context()
	url := "file://" + t.TempDir()
	if _, err := w.c.takeOver(w.c.newTicket(), api.AdminRequest{Archive: url, Confirm: true}); !errors.Is(err, shardmap.ErrAwaitsUpgrade) {
		t.Errorf("recover gives %v", err)
	}
}
