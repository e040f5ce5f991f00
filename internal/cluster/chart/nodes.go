package chart

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/kube"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// census is the cluster's state, with the release's nodes sorted by whether the count includes them.
type census struct {
	*api.Cluster
	staying, leaving []api.NodeStatus
}

func (r *Release) takeCensus(ctx context.Context, gateway *client.Client) (census, error) {
	cluster, err := gateway.Cluster(ctx)
	if err != nil {
		// No gateway is ready until all the nodes of a first install run, so the error alone would hide the cause.
		if pending, _ := r.podsWith(ctx, condition{"PodScheduled", "False"}); len(pending) > 0 {
			err = fmt.Errorf("there is no machine or volume for %s: %w", strings.Join(pending, ", "), err)
		}
		return census{}, err
	}
	if cluster.Controller == "" || len(cluster.Shards) == 0 {
		return census{}, errors.New("control has no cluster yet, or is out of reach")
	}
	c := census{Cluster: cluster}
	for _, node := range cluster.Nodes {
		if ordinal := r.ordinal(node.Name); ordinal >= r.Nodes {
			c.leaving = append(c.leaving, node)
		} else if ordinal >= 0 {
			c.staying = append(c.staying, node)
		}
	}
	return c, nil
}

func isDraining(n api.NodeStatus) bool { return n.State == shardmap.Draining.String() }
func isActive(n api.NodeStatus) bool   { return !isDraining(n) }
func isUp(n api.NodeStatus) bool       { return n.Up }

func names(nodes []api.NodeStatus, test func(api.NodeStatus) bool) (matching []string) {
	for _, node := range nodes {
		if test(node) {
			matching = append(matching, node.Name)
		}
	}
	return matching
}

// checkDrained returns nil only if no line depends on the leaving nodes. It guards both their stop and the deletion of their disks.
func (c census) checkDrained() error {
	holding := names(c.leaving, func(n api.NodeStatus) bool { return isActive(n) || n.Replicas > 0 })
	switch {
	case len(c.leaving) == 0:
		return nil
	case len(holding) > 0:
		return fmt.Errorf("not yet drained: %s", strings.Join(holding, ", "))
	case !c.Healthy:
		return errors.New("some shards lack three good replicas; `shardlight status` says why")
	case slices.ContainsFunc(c.Shards, func(s api.ShardStatus) bool { return !s.DoubtUntil.IsZero() }):
		return errors.New("a loss has not been acknowledged, and the leaving nodes may have its lines")
	}
	return nil
}

func (r *Release) admin(ctx context.Context, gateway *client.Client, operation string, request api.AdminRequest) error {
	if len(request.Names) == 0 && request.Shards == 0 {
		return nil
	}
	var reply api.AdminReply
	err := gateway.Call(ctx, http.MethodPost, "/api/v1/admin/"+operation, request, &reply)
	if err == nil {
		r.Say(reply.Message)
	}
	return err
}

// steer drains the leaving nodes. It first takes back the drains of an upgrade that was given up.
func (r *Release) steer(ctx context.Context, gateway *client.Client, c census) error {
	if err := r.admin(ctx, gateway, "nodes/undrain", api.AdminRequest{Names: names(c.staying, isDraining)}); err != nil {
		return err
	}
	return r.admin(ctx, gateway, "nodes/drain", api.AdminRequest{Names: names(c.leaving, isActive)})
}

func (r *Release) drain(ctx context.Context, gateway *client.Client) error {
	c, err := r.takeCensus(ctx, gateway)
	if err != nil {
		return err
	}
	if err := r.steer(ctx, gateway, c); err != nil {
		return err
	}
	return c.checkDrained()
}

// settle removes the nodes that have left, and gives the cluster a shard for each node.
func (r *Release) settle(ctx context.Context, gateway *client.Client) error {
	c, err := r.takeCensus(ctx, gateway)
	if err != nil {
		return err
	}
	if err := r.steer(ctx, gateway, c); err != nil {
		return err
	}
	if err := r.removeLeaving(ctx, gateway, c); err != nil {
		return err
	}
	if len(c.staying) < r.Nodes {
		return fmt.Errorf("%d of %d nodes have joined, and each needs a machine of its own", len(c.staying), r.Nodes)
	}
	if len(c.Shards) >= r.Nodes {
		return nil
	}
	return r.admin(ctx, gateway, "shards", api.AdminRequest{Shards: r.Nodes, Confirm: true})
}

// removeLeaving deletes the disks first, since a later node of the same name could not start on a removed one's.
func (r *Release) removeLeaving(ctx context.Context, gateway *client.Client, c census) error {
	if err := c.checkDrained(); err != nil {
		return err
	}
	if running := names(c.leaving, isUp); len(running) > 0 {
		return fmt.Errorf("not yet stopped: %s", strings.Join(running, ", "))
	}
	gone := names(c.leaving, isDraining)
	for _, name := range gone {
		err := r.API.Call(ctx, http.MethodDelete, r.path("persistentvolumeclaims/"+claimPrefix+name), nil, nil)
		if err != nil && !errors.Is(err, kube.ErrNotFound) {
			return err
		}
	}
	return r.admin(ctx, gateway, "nodes/remove", api.AdminRequest{Names: gone})
}
