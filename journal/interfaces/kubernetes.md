# Kubernetes

**Decision.** A Helm chart with two jobs, and no operator. Each member is in a StatefulSet. A node's pod is ready only once the cluster has been whole since it started.
`ship --kubernetes` takes labels from memory, which a watch fills. All of it calls the API server through 150 lines of plain HTTP.

## The problem

A user who tried 0.3.3 found no image and no chart. With a chart of their own, replacing one pod beside a stopped peer made every shard unavailable, and `ship` gave no labels.
All figures below are from `packaging/pods/cluster`: Kubernetes 1.34.3, six kubelets on 8 shared cores, at a load average near 50. They count outcomes, and none is a speed.

## Readiness was the wrong signal

The first chart used `/ready` as it was, with a disruption budget of one, and `minReadySeconds: 30` for DNS caches. It passed the whole test, and a rollout with names cached for 30 s.
Then three machines were drained one after another, each uncordoned at once:

| chart | the three drains took | counts |
| --- | --- | --- |
| `/ready`, and `minReadySeconds` | 15 s | partial for 35 s |
| `--ready-once-whole`, and `initialDelaySeconds` | 76 s | all complete, of 748 with a rollout before |

The code shows two causes, which were mended together and not measured apart.

- Control drops a node from its shards after 3 s. When it returns it is a member of nothing, so it has nothing to prove, and is ready while its shards have two replicas.
- A disruption budget ignores `minReadySeconds`. So the wait for DNS belongs in the probe.

| option | why not |
| --- | --- |
| Every node is unready while any shard lacks a replica | One failure would flip 600 pods, twice |
| A node is unready while one of its own shards does | A node whose replicas went elsewhere has none |
| Change `/ready` for everybody | A node that serves beside a dead peer can do its job, which is what `/ready` promises |
| **Unready until the cluster has been whole once** | Chosen. From a pod's deletion until its shards are mended, exactly that pod is unready |

Kubernetes replaces a StatefulSet's highest pod without asking whether a lower one is down, and `OrderedReady` cannot start nodes that are ready only together.
At first the manual only said to upgrade a whole cluster, for fear that a job which waited would block the upgrade that mends a broken one. The first job now waits, with three ways past it.
An upgrade that changes no pod goes on, which a fingerprint of the values shows. So does one whose highest pod is itself down, as after a bad flag. The rest takes `rollBesideDownPods=true`.
`kubectl rollout restart` runs no job, and is not covered. A `preStop` wait would cover it, but has a deadline, and would delay every deletion.

## A new pod beside a dead peer

Counts were asked for 25 s after the second pod's deletion, while the first stayed away. Each row is one run, but the last, which is a step of the test.

| receipts kept in | nodes | the peer went | answers |
| --- | --- | --- | --- |
| the pod | 3 | at the same moment | all 15 partial, and so until the peer returned |
| the pod | 3 | 10 s before | 1 of 57 partial, while the pod was away |
| the pod | 6 | 10 s before | all 57 complete |
| the machine's `/dev/shm` | 3 | at the same moment | complete again, with new lines, once the pod is back |

So most of the user's fault had gone since 0.3.3. What is left is the fault model's [reboot beside a dead peer](../bugs/undecidable/bug-reboot-beside-dead-peer.md), since a pod's memory ends with it.
No rule can tell that from an old disk, so the chart mounts the machine's tmpfs, and the protocol is unchanged. A `subPath` gets its volume's mode, 1777, so no container needs root to make the directory.

A wrong guess: I expected a stale receipt to vouch for an old disk when a pod moves away and back, and began to design a record of each pod's last machine.
`replica/receipt.go` already covers it. The run on the other machine had no receipt, and so told every peer of itself.

## Jobs, and no operator

- **Credentials.** Helm's `lookup` and `genCA` cannot sign our tokens, and give new keys under `helm template`. So a job writes one Secret with the whole directory, and copies the others from it.
- **Fewer nodes.** A `preStop` drain cannot tell a restart from a removal, and has a deadline. A job before the upgrade has neither trouble: if it fails, Helm has changed nothing.
  An operator would also cover `kubectl scale`, at the price of a process that always holds the admin token.
- **The volume of a removed node is deleted,** or else a later node of that name would exit. One function, `checkDrained`, guards both that and the stop.
- **Each job ends the last one.** Helm leaves a job running when it times out, and that job would go on steering towards its own count.
- **Gateways have volumes,** since their marks are the witness against two old disks.
- **A reinstall must use the old count.** The first version allowed more. In the test's first run, a new node then took the machine that had an old node's local volume, and anti-affinity left the old one pending for good.

## Labels

Labels are added as lines enter the outbox, whose bytes never change. So retries needed no new code. The pod's UID in the path is the key, since a StatefulSet reuses names.

On a first run, `ship` would race the list of pods through the backlog. It therefore waits up to 1 s for that list, once, as it starts.
With that, a backlog of 40,000 lines in five generations all had labels. So did 10,000 lines of 20 pods that were deleted as soon as they ended. With the API server paused for 10 s, 49 lines of a pod that wrote 5 a second came through.

A marked line counts as one with fields out of sight, which rules already handle. That masks more than it must, since any conditional mask applies unless a negation rules it out. A route has no safe side, so the manual says to route by namespace.

The gateways' logs have the audit, and at first went to `default`, where every reader saw everybody's queries. `ship` now skips their container by its name in the path.
A label would fail open while the API server is away, and a rule would be removed by the operator's first `admin apply`. The price is that the gateways' other messages are left out too.

The program grew by 94 kB of 53 MB: 37 kB for labels and the client, and 57 kB for the jobs. client-go was not measured. The image is 20 MB for each processor.

## The test cluster

Each kubelet has a mount namespace and a containerd of its own, and all share one private network with kube-proxy and CoreDNS. It starts in 7 to 14 s.
The test takes about 3 minutes, mostly in waits for pods. It runs after CI's other stages, since it demands that every count be complete.
It entered CI after ten passes in a row at 90cbb79e, two at a time, of 142 to 191 s each.

## The head start, and what the test does

No line waits for the API server, though `ship` gives it one second's head start when it starts.

The test installs the chart on a throwaway cluster, rolls, kills, grows, shrinks and reinstalls it, and compares every line that two pods wrote. The pods are real, but the six machines share one kernel.
