//go:build pods

package pods

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// TestChart takes one release through its life, while two pods log and a client counts their lines.
func TestChart(t *testing.T) {
	if !inCluster(t) {
		return
	}
	r := newRig(t)
	run(t, writers, "kubectl", "create", "-f", "-")

	r.step("install")
	r.helm("")
	r.checkSize(3, 3)
	r.checkSecured()

	stopAsking := r.keepAsking()
	r.step("roll every pod")
	const rolled = "--set nodes.podAnnotations.roll=once,gateways.podAnnotations.roll=once,control.podAnnotations.roll=once,ship.podAnnotations.roll=once"
	r.helm(rolled)
	r.awaitCompression()
	r.kubectl("-n default label pods --all --overwrite track=second")

	r.step("kill a node, and the writers' shippers")
	r.kill("node", r.machineOf("logs-node-1"))
	for _, machine := range slices.Compact(strings.Fields(r.kubectl("-n default get pods -o jsonpath={.items[*].spec.nodeName}"))) {
		r.kill("ship", machine)
	}
	r.kubectl("wait --timeout 5m pod/logs-node-1 --for jsonpath={.status.containerStatuses[0].restartCount}=1")
	r.awaitWhole()
	stopAsking()

	r.step("replace a node's pod beside a peer that has just gone")
	r.replaceBesideDeadPeer()

	stopAsking = r.keepAsking()
	r.step("drain a machine, and then a second node")
	r.drainInTurn()

	r.step("grow")
	r.helm(rolled + ",nodes.count=5")
	r.checkSize(5, 5)

	r.step("shrink")
	r.helm(rolled + ",nodes.count=4")
	r.checkSize(4, 5)
	r.kubectl("wait --timeout 5m --for delete pvc/data-logs-node-4")
	stopAsking()

	r.step("uninstall, and install again")
	run(t, "", "helm", "uninstall", "logs", "-n", "logging")
	r.kubectl("wait --timeout 5m --for delete pods --all")
	if err := tryHelm("--set nodes.count=3"); err == nil || !strings.Contains(r.kubectl("logs job/logs-before"), "install with nodes.count=4") {
		t.Fatalf("an install that leaves out a node's disk gave %v", err)
	}
	r.helm("--set nodes.count=4")

	r.step("grow again, which brings back a removed node's name")
	r.helm("--set nodes.count=5")
	r.checkSize(5, 5)

	r.step("compare")
	for pod, count := range r.stopWriters() {
		r.compare(pod, count)
	}
	if found, err := r.count(`namespace:=logging "container:=writer"`); found != 0 || err != nil {
		t.Errorf("%d stored lines have the text of a query: %v", found, err)
	}
}

func (r *rig) checkSize(nodes, shards int) {
	r.Helper()
	status := r.awaitStatus(fmt.Sprintf("%d nodes with replicas, and %d shards", nodes, shards), func(c *api.Cluster) bool {
		idle := slices.ContainsFunc(c.Nodes, func(n api.NodeStatus) bool { return !n.Up || n.Replicas == 0 })
		return c.Healthy && len(c.Nodes) == nodes && len(c.Shards) == shards && !idle
	})
	zones := map[string]bool{}
	for _, node := range status.Nodes {
		zones[node.Zone] = true
		if machine := r.machineOf(node.Name); node.Machine != machine {
			r.Errorf("%s runs on %s, and says %s", node.Name, machine, node.Machine)
		}
	}
	if len(zones) != 3 || zones[""] {
		r.Errorf("the nodes are not in three zones: %+v", status.Nodes)
	}
}

func (r *rig) checkSecured() {
	for token, want := range map[string]int{"": http.StatusUnauthorized, strings.TrimSpace(string(r.secret("logs-ship", "token"))): http.StatusForbidden} {
		_, err := r.connect(token).Count(r.Context(), client.CountRequest{Query: "*"})
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.StatusCode != want {
			r.Errorf("a count without a search token gave %v, want %d", err, want)
		}
	}
}

// replaceBesideDeadPeer stops two of the three nodes at once, and lets only one come back. Control has
// had no time to drop the other, so only the receipts in the machine's memory let the new pod serve.
func (r *rig) replaceBesideDeadPeer() {
	before, err := r.count(written)
	if err != nil {
		r.Fatal(err)
	}
	machine := r.machineOf("logs-node-0")
	r.kubectl("cordon " + machine)
	r.kubectl("delete pods logs-node-0 logs-node-1")
	r.eventually("complete answers, with new lines", func() error {
		now, err := r.count(written)
		if err == nil && now < before {
			r.Fatalf("a complete count fell from %d to %d", before, now)
		} else if err == nil && now < before+2000 {
			return errors.New("few lines have come")
		}
		return err
	})
	if phase := r.kubectl("get pod logs-node-0 -o jsonpath={.status.phase}"); phase != "Pending" {
		r.Fatalf("the peer is %s, and should have stayed away", phase)
	}
	r.kubectl("uncordon " + machine)
	r.awaitWhole()
}

// drainInTurn drains a node's machine, and evicts a second node at the first moment that the disruption budget allows.
// Neither that eviction nor a rollout may start while the first node is away.
func (r *rig) drainInTurn() {
	evictSecond := func() error {
		const eviction = `{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "logs-node-1"}}`
		_, err := try(eviction, "kubectl", "create", "--raw", "/api/v1/namespaces/logging/pods/logs-node-1/eviction", "-f", "-")
		return err
	}
	machine := r.machineOf("logs-node-0")
	r.kubectl("drain --ignore-daemonsets --delete-emptydir-data --timeout 5m --pod-selector app.kubernetes.io/name=shardlight " + machine)
	r.awaitStatus("the node to be dropped", func(c *api.Cluster) bool {
		return !slices.ContainsFunc(c.Shards, func(s api.ShardStatus) bool { return slices.Contains(s.Replicas, "logs-node-0") })
	})
	if err := evictSecond(); err == nil || !strings.Contains(err.Error(), "disruption budget") {
		r.Fatalf("evicting a second node gave %v", err)
	}
	if err := tryHelm("--timeout 5s --set nodes.podAnnotations.roll=twice"); err == nil {
		r.Fatal("a rollout began while a node was down")
	}
	r.eventually("the upgrade's reason", func() error {
		out, err := try("", "kubectl", "-n", "logging", "logs", "job/logs-before")
		if err == nil && !strings.Contains(out, "the rollout would stop") {
			return errors.New(out)
		}
		return err
	})
	r.kubectl("uncordon " + machine)
	second := r.kubectl("get pod logs-node-1 -o jsonpath={.metadata.uid}")
	r.eventually("the second eviction", evictSecond)
	r.eventually("the second node's new pod", func() error {
		uid, err := try("", "kubectl", "-n", "logging", "get", "pod", "logs-node-1", "-o", "jsonpath={.metadata.uid}")
		if uid == second {
			return errors.New("the old one is still there")
		}
		return err
	})
	r.awaitWhole()
}
