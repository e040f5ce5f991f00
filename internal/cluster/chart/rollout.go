package chart

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/kube"
	"github.com/shardlight/shardlight/internal/base/sleep"
)

// templateAnnotation holds the fingerprint of a StatefulSet's pods.
const templateAnnotation = "shardlight/template"

type statefulSet struct {
	kube.Meta `json:"metadata"`
	Spec      struct{ Replicas int }
}

func (r *Release) statefulSet(ctx context.Context, role string) (set statefulSet, err error) {
	err = r.API.Call(ctx, http.MethodGet, "/apis/apps/v1/namespaces/"+r.Namespace+"/statefulsets/"+r.Name+"-"+role, nil, &set)
	return set, err
}

var errSecondPod = errors.New("if the upgrade is to mend them, add --set rollBesideDownPods=true")

// awaitRollouts ends at any error of the API server, since a job that Helm has given up on loses its account.
func (r *Release) awaitRollouts(ctx context.Context) error {
	for said := ""; ; {
		err := r.checkRollouts(ctx)
		if !errors.Is(err, errSecondPod) {
			return err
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

// checkRollouts returns nil only if no rollout would begin by stopping a working pod beside one that is down.
//
// Kubernetes replaces the highest pod without looking at the others. If that pod is itself down, as after
// an upgrade with a bad flag, replacing it costs nothing, and so the upgrade that mends it does not wait.
func (r *Release) checkRollouts(ctx context.Context) error {
	for _, role := range slices.Sorted(maps.Keys(r.Templates)) {
		set, err := r.statefulSet(ctx, role)
		if errors.Is(err, kube.ErrNotFound) || err == nil && set.Annotations[templateAnnotation] == r.Templates[role] {
			continue
		} else if err != nil {
			return err
		}
		ready, err := r.podsWith(ctx, condition{"Ready", "True"})
		if err != nil {
			return err
		}
		if role == "node" {
			set.Spec.Replicas = min(set.Spec.Replicas, r.Nodes) // The others have been drained.
		}
		var highest string
		var down []string
		for ordinal := range set.Spec.Replicas {
			highest = fmt.Sprintf("%s-%s-%d", r.Name, role, ordinal)
			if !slices.Contains(ready, highest) {
				down = append(down, highest)
			}
		}
		if len(down) > 0 && slices.Contains(ready, highest) {
			return fmt.Errorf("the rollout would stop %s while these are not ready: %s; %w", highest, strings.Join(down, ", "), errSecondPod)
		}
	}
	return nil
}

type condition struct{ Type, Status string }

// podsWith returns the names of the release's pods that have a condition, and are not about to stop.
func (r *Release) podsWith(ctx context.Context, wanted condition) (names []string, err error) {
	var pods struct {
		Items []struct {
			kube.Meta `json:"metadata"`
			Status    struct{ Conditions []condition }
		}
	}
	query := url.Values{"labelSelector": {"app.kubernetes.io/instance=" + r.Name + ",app.kubernetes.io/component!=ship"}}
	err = r.API.Call(ctx, http.MethodGet, r.path("pods?"+query.Encode()), nil, &pods)
	for _, pod := range pods.Items {
		if pod.Deleted.IsZero() && slices.Contains(pod.Status.Conditions, wanted) {
			names = append(names, pod.Name)
		}
	}
	return names, err
}
