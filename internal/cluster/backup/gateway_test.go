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

// An earlier controller could not read the request, and would say only that.
func TestARestoreDuringAnUpgradeIsRefusedBeforeControlIsAsked(t *testing.T) {
	maps := shardmap.Fixed{Map: &shardmap.Map{ClusterVersion: shardmap.SecondClusterVersion}}
	server := httptest.NewServer(Gateway{Maps: maps, Records: &deletes.Cache{Keys: (*creds.Member)(nil)}, Now: func(context.Context) (int64, error) { return 1, nil }}.Handler())
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Restore(t.Context(), c, nil, RestoreOptions{Confirm: true}, log.New(io.Discard, "", 0)); !errors.Is(err, ErrOtherRelease) {
		t.Errorf("got %v", err)
	}
}
