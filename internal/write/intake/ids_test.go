package intake_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// nameTaker refuses every write. It notes the IDs of the batches, and the names under which other gateways hear of the refusal.
type nameTaker struct {
	ids   []line.BatchID
	hints []uint64
	token string
	// told is the last notice to all.
	told []byte
}

func (*nameTaker) Admit(context.Context, fair.Flow, int) (func(), error) { return func() {}, nil }
func (*nameTaker) AwaitNotices(context.Context)                          {}

func (n *nameTaker) Write(_ context.Context, request ingest.Request) error {
	for b := range ingest.Batches(request, line.BatchID{}) {
		n.ids = append(n.ids, b.ID)
	}
	if request.StreamIsHash && request.Sequence == 0 { // It has more chunks.
		return nil
	}
	return ingest.ErrBusy
}

func (n *nameTaker) Notify(_ context.Context, to msg.Audience, _ time.Duration, body []byte) []string {
	if to == msg.ToAll {
		n.told = body
	}
	_ = pb.Decode(body, n)
	return nil
}

// Walk reads some fields of a notice.
func (n *nameTaker) Walk(c *pb.Codec) {
	pb.Uints(c, 1, &n.hints)
	pb.String(c, 5, &n.token)
}

// listNames has a line for each kind of request, sender and settings, with a hash of its batches' IDs and, if asked, one of its refusal's names.
func listNames(t *testing.T, version shardmap.ClusterVersion, withRefusals bool) (lines []string) {
	const routed = "\nrules: [{match: paid, dataset: b}, {match: noise, drop: true}]"
	for number, text := range []string{ledToA, ledToA + "\nrules: [{mask: shop}]", ledToA + routed} {
		cryptotest.SetGlobalRandom(t, 1) // for the secret
		file, _ := settings.ParseFile(text)
		layout := &shardmap.Map{ClusterVersion: version}
		layout.Settings, _ = file.Apply(settings.Set{}, 1)
		synctest.Test(t, func(*testing.T) {
			time.Sleep(27 * 365 * 24 * time.Hour)
			random, kinds := rand.New(rand.NewPCG(1, 1)), map[string]bool{}
			for len(kinds) < 4 {
				r := newModelRequest(random, 0)
				if kinds[r.kind] {
					continue
				}
				kinds[r.kind] = true
				for _, sender := range modelSenders {
					for _, copies := range []int{1, 400} {
						r := r.from(sender)
						r.body = strings.Repeat(r.body, copies) + strings.Repeat("late\n", map[string]int{"keyed": 30 * (copies - 1)}[r.kind])
						names := namesOf(layout, r)
						lines = append(lines, fmt.Sprintf("%d %s %v x%d: %016x", number, r.kind, sender, copies, xxh3.HashString(fmt.Sprint(names.ids))))
						if withRefusals {
							lines[len(lines)-1] += fmt.Sprintf(" | %016x %q", xxh3.HashString(fmt.Sprint(names.hints)), names.token)
						}
					}
				}
			}
		})
	}
	return lines
}

// namesOf has one gateway refuse a request. Another then gets its documents with one more, and asks for them.
func namesOf(layout *shardmap.Map, r *modelRequest) *nameTaker {
	start := func(names *nameTaker) *modelGateway {
		roles := func(ctx context.Context) []string { return strings.Fields(ctx.Value(roleKey{}).(string)) }
		access := func(ctx context.Context) settings.Access { return settings.AccessOf(layout.Settings, roles(ctx)...) }
		return &modelGateway{Service: intake.New(intake.Config{Writer: names, Peers: names, Map: func() *shardmap.Map { return layout }, Roles: roles, Access: access})}
	}
	first, second := new(nameTaker), new(nameTaker)
	r.send(start(first))
	if r.kind == "identified" {
		other := start(second)
		other.Hear(first.told, func([]byte) {})
		r.body += `{"create":{"_id":"x"}}` + "\n" + `{"@timestamp":"2026-12-24T00:00:00Z"}` + "\n"
		r.send(other)
		first.token = second.token
	}
	return first
}

// The file was written by release 0.3.3. A retry may reach a gateway of either release, so it must never be rewritten.
func TestNamesAreThoseOfThePreviousRelease(t *testing.T) {
	golden, err := os.ReadFile("testdata/names.txt")
	if err != nil {
		t.Fatal(err)
	}
	want := strings.Split(strings.TrimSpace(string(golden)), "\n")
	if diff := cmp.Diff(want, listNames(t, shardmap.VersionListedGateways, true)); diff != "" {
		t.Errorf("during the upgrade:\n%s", diff)
	}
	for i := range want {
		want[i], _, _ = strings.Cut(want[i], " | ")
	}
	if diff := cmp.Diff(want, listNames(t, shardmap.SupportedClusterVersion, false)); diff != "" {
		t.Errorf("after the upgrade:\n%s", diff)
	}
}
