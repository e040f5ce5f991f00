package pods

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/kube"
)

// logUID returns the UID in the path of a pod's logs. The API server has only a mirror of a static pod, with a UID of its own.
func logUID(meta kube.Meta) string {
	return cmp.Or(meta.Annotations["kubernetes.io/config.mirror"], meta.UID)
}

// workloadOf names what a pod is a copy of, or else the pod. It goes by the names that Kubernetes
// gives to a Deployment's ReplicaSets and to a CronJob's Jobs, and so needs to read neither.
func workloadOf(meta kube.Meta) string {
	for _, owner := range meta.Owners {
		if !owner.Controller || owner.Kind == "Node" {
			continue
		}
		at := strings.LastIndexByte(owner.Name, '-')
		suffix := owner.Name[at+1:]
		ofDeployment := owner.Kind == "ReplicaSet" && suffix == cmp.Or(meta.Labels["pod-template-hash"], meta.Labels["rollouts-pod-template-hash"])
		if at > 0 && (ofDeployment || owner.Kind == "Job" && isScheduledTime(suffix, meta.Created)) {
			return owner.Name[:at]
		}
		return owner.Name
	}
	return meta.Name
}

// isScheduledTime reports whether a Job's suffix counts the minutes from 1970 to some time near its pod's creation.
func isScheduledTime(suffix string, created time.Time) bool {
	minutes, err := strconv.ParseInt(suffix, 10, 32)
	return err == nil && created.Sub(time.Unix(minutes*60, 0)).Abs() < 366*24*time.Hour
}
