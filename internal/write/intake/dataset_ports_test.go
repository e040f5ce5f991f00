package intake_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// newGatewayWithQuota gives the default dataset a quota, and the dataset "free" none.
func newGatewayWithQuota(t *testing.T, quota settings.Quota) *gateway {
	known := settings.Of(settings.Datasets.Put("default", settings.Dataset{Quota: quota}), settings.Datasets.Put("free", settings.Dataset{}))
	g := newGateway(t)
	g.service = intake.New(intake.Config{Writer: g.store, Map: func() *shardmap.Map { return &shardmap.Map{Settings: known} }})
	return g
}

func TestSyslogAndRELPKeepToAQuotaAndDropNothing(t *testing.T) {
	const count, size, rate = 1000, 1000, 10_000 // about 100 s
	for name, send := range map[string]func(*testing.T, *gateway){
		"RELP": func(t *testing.T, g *gateway) { sendRELPBacklog(t, g, count, size) },
		"syslog": func(_ *testing.T, g *gateway) {
			sender, stop := g.connect(g.service.ServeSyslog, intake.Port{}, nil)
			defer stop()
			defer sender.Close()
			_, _ = io.WriteString(sender, strings.Repeat("<11>app: "+strings.Repeat("x", size)+"\n", count))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, began := newGatewayWithQuota(t, settings.Quota{Bytes: rate, Period: time.Second}), time.Now()
			send(t, g)
			if took, stored := time.Since(began), len(g.store.Records()); stored != count || took < 95*time.Second || took > 110*time.Second {
				t.Errorf("%s: %d messages are stored in %v", name, stored, took)
			}
		})
	}
}

func TestAGRPCCallNamesItsDatasetAndKeepsToItsQuota(t *testing.T) {
	t.Parallel()
	g := newGatewayWithQuota(t, settings.Quota{Bytes: 1000, Period: 24 * time.Hour})
	client := dialGRPC(t, g.listen(g.service.ServeGRPC, intake.Port{}), insecure.NewCredentials())
	export := func(dataset string, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "x-scope-orgid", dataset), patience)
		defer cancel()
		_, err := client.Export(ctx, intaketest.OTLP([]line.Record{{Time: 1, Message: strings.Repeat("x", 1000)}}))
		return err
	}
	if err := export("default", time.Minute); err != nil {
		t.Fatal(err)
	}
	if err := export("default", 300*time.Millisecond); status.Code(err) != codes.Unavailable && status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("past the quota: %v", err)
	}
	if err := export("unknown", time.Minute); status.Code(err) != codes.Unavailable {
		t.Errorf("an unknown dataset: %v", err)
	}
	if err := export("free", time.Minute); err != nil || len(g.store.Records()) != 2 {
		t.Errorf("another dataset: %v, with %d lines stored", err, len(g.store.Records()))
	}
}
