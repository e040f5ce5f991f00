// Package chart has the steps that the Helm chart runs before and after each install, upgrade and rollback.
//
// Before keeps the credentials, drains the nodes that a lower count is about to stop, and waits until a rollout is safe.
// Helm changes nothing until it has succeeded. After brings the cluster's nodes and shards into line with the count.
// Each step looks at what there is and does what is left, so either may be stopped anywhere and run again.
package chart

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/base/kube"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const pollEvery = 500 * time.Millisecond

// Release is one installation of the chart.
type Release struct {
	API             *kube.Client
	Namespace, Name string
	// Nodes is the count that the release is to have.
	Nodes int
	// URL reaches the gateways, and Hosts are the names in their certificate.
	URL   string
	Hosts []string
	// Templates has a fingerprint of the pods that each role is to have. The rollout of any other role is not waited for.
	Templates map[string]string
	// Dir is an empty private directory, for the credentials.
	Dir string
	// Say gets what the operator should know.
	Say func(string)
}

// Before runs before Helm changes anything. It calls no gateway unless nodes are to go, so an upgrade can mend a broken cluster.
func (r *Release) Before(ctx context.Context) error {
	if err := r.endEarlierAfter(ctx); err != nil {
		return err
	}
	disks, err := r.nodeDisks(ctx)
	if err != nil {
		return err
	}
	if err := r.keepCredentials(ctx, len(disks) > 0); err != nil {
		return err
	}
	if len(disks) == 0 {
		return nil
	}
	if err := r.fitDisks(ctx, disks); err != nil {
		return err
	}
	return r.awaitRollouts(ctx)
}

// fitDisks returns once the count leaves out no disk that has lines.
func (r *Release) fitDisks(ctx context.Context, disks []int) error {
	present := max(slices.Max(disks)+1, shardmap.Copies)
	if present == r.Nodes {
		return nil
	}
	_, err := r.statefulSet(ctx, "node")
	if errors.Is(err, kube.ErrNotFound) {
		// Fewer nodes would leave lines out. With more, a new node could take the machine that has an old one's local disk.
		return fmt.Errorf("an earlier install has left the volumes of %d nodes; run helm upgrade --install with nodes.count=%[1]d, and then change it", present)
	} else if err != nil || present < r.Nodes {
		return err
	}
	return r.repeat(ctx, r.drain)
}

// endEarlierAfter waits until the last After has gone. If Helm gave up on it, it would still steer towards its own count.
func (r *Release) endEarlierAfter(ctx context.Context) error {
	for {
		err := r.API.Call(ctx, http.MethodDelete, "/apis/batch/v1/namespaces/"+r.Namespace+"/jobs/"+r.Name+"-after?propagationPolicy=Foreground", nil, nil)
		if errors.Is(err, kube.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		if !sleep.For(ctx, pollEvery) {
			return ctx.Err()
		}
	}
}

// After runs once Helm has made its changes.
func (r *Release) After(ctx context.Context) error {
	if _, err := r.fetchCredentials(ctx); err != nil {
		return err
	}
	return r.repeat(ctx, r.settle)
}

// repeat runs a step until it returns nil. Its errors say what it waits for.
func (r *Release) repeat(ctx context.Context, step func(context.Context, *client.Client) error) error {
	token, err := os.ReadFile(filepath.Join(r.Dir, creds.AdminTokenFile))
	if err != nil {
		return err
	}
	gateway, err := client.New(client.Config{URLs: []string{r.URL}, Token: strings.TrimSpace(string(token)), CAFile: filepath.Join(r.Dir, creds.PublicCAFile)})
	if err != nil {
		return err
	}
	defer gateway.Close()
	for said := ""; ; {
		limited, cancel := context.WithTimeout(ctx, 30*time.Second)
		err := step(limited, gateway)
		cancel()
		if err == nil {
			return nil
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.StatusCode == http.StatusUnauthorized {
			return fmt.Errorf("the cluster refuses the %s in the Secret %s-authority: %w", creds.AdminTokenFile, r.Name, err)
		}
		if err.Error() != said {
			said = err.Error()
			r.Say("waiting: " + said)
		}
		if !sleep.For(ctx, pollEvery) {
			return err
		}
	}
}

// path returns that of a kind of core object in the release's namespace.
func (r *Release) path(kind string) string { return "/api/v1/namespaces/" + r.Namespace + "/" + kind }

// claimPrefix makes a pod's name into that of its volume claim.
const claimPrefix = "data-"

func (r *Release) nodeName(ordinal int) string { return r.Name + "-node-" + strconv.Itoa(ordinal) }

// ordinal returns the number in a node's name, or -1 if the node is not the release's.
func (r *Release) ordinal(name string) int {
	number, err := strconv.Atoi(strings.TrimPrefix(name, r.Name+"-node-"))
	if err != nil || number < 0 || r.nodeName(number) != name {
		return -1
	}
	return number
}

// nodeDisks returns the ordinals of the nodes that have a volume.
func (r *Release) nodeDisks(ctx context.Context) (ordinals []int, err error) {
	var claims struct {
		Items []struct {
			kube.Meta `json:"metadata"`
			Spec      struct{ VolumeName string }
		}
	}
	if err := r.API.Call(ctx, http.MethodGet, r.path("persistentvolumeclaims"), nil, &claims); err != nil {
		return nil, err
	}
	for _, claim := range claims.Items {
		pod, ours := strings.CutPrefix(claim.Name, claimPrefix)
		if ordinal := r.ordinal(pod); ours && ordinal >= 0 && claim.Spec.VolumeName != "" && claim.Deleted.IsZero() {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals, nil
}

// Zone returns the value of a machine's label, which is empty if the machine lacks it.
func Zone(ctx context.Context, api *kube.Client, machine, label string) (string, error) {
	var node kube.Object
	err := api.Call(ctx, http.MethodGet, "/api/v1/nodes/"+machine, nil, &node)
	return node.Labels[label], err
}
