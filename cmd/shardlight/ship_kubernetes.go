package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/kube"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship"
	"github.com/shardlight/shardlight/internal/write/ship/pods"
)

// podsHeadStart is how long the first list of pods may take before ship starts without it.
// With none, a first run would race the list through each machine's backlog, and mark much of it.
const podsHeadStart = time.Second

// addPods has config's lines name their machine, and their pod's workload and labels.
func addPods(config *ship.Config, machine string) (stop func(), err error) {
	api, err := kube.InPod()
	if err != nil {
		return nil, fmt.Errorf("--kubernetes: %w", err)
	}
	if machine == "" {
		return nil, errors.New("--kubernetes needs --kubernetes-node, which is the pod's spec.nodeName")
	}
	if config.Shared {
		return nil, errors.New("--kubernetes needs --state, in a directory that outlasts the pod, or each new pod would send every log again")
	}
	if !config.HostNamed { // The last field is then the name of the shipper's own pod.
		config.Fields[len(config.Fields)-1].Value = machine
	}
	if !slices.ContainsFunc(config.Fields, func(f line.Field) bool { return f.Name == "node" }) {
		config.Fields = append(config.Fields, line.Field{Name: "node", Value: machine})
	}
	directory := pods.Open(filepath.Join(config.StateDir, "pods.json"), config.Notice)
	config.Pods = directory.Fields
	tried, stop := directory.Watch(api, machine)
	select {
	case <-tried:
	case <-time.After(podsHeadStart):
	}
	return stop, nil
}
