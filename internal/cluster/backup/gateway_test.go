package backup

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http/httptest"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func restoreAt(t *testing.T, version shardmap.ClusterVersion, backups ...*Manifest) error {
	maps := shardmap.Fixed{Map: &shardmap.Map{ClusterVersion: version}}
	server := httptest.NewServer(Gateway{Maps: maps, Records: &deletes.Cache{Keys: (*creds.Member)(nil)}, Now: func(context.Context) (int64, error) { return 1, nil }}.Handler())
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	_, err = Restore(t.Context(), c, backups, RestoreOptions{Confirm: true}, log.New(io.Discard, "", 0))
	return err
}

// An earlier controller could not read the request, and would say only that.
func TestARestoreIntoAClusterBelowTheFloorIsRefusedBeforeControlIsAsked(t *testing.T) {
	if err := restoreAt(t, shardmap.VersionColdLines); !errors.Is(err, ErrOtherRelease) {
		t.Errorf("got %v", err)
	}
}

func TestANewerBackupWaitsForTheUpgrade(t *testing.T) {
	newer := &Manifest{KeptSettings: KeptSettings{ClusterVersion: shardmap.VersionReceipts}}
	if err := restoreAt(t, shardmap.FloorClusterVersion, newer); !errors.Is(err, shardmap.ErrAwaitsUpgrade) {
		t.Errorf("got %v", err)
	}
}
