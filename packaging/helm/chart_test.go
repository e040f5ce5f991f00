//go:build external

package helm

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"
)

func helm(flags string) (string, error) {
	out, err := exec.Command("helm", strings.Fields(flags)...).CombinedOutput()
	return string(out), err
}

// objects are a release's, by kind and name.
type objects map[string]any

func render(t *testing.T, flags string) objects {
	t.Helper()
	out, err := exec.Command("helm", strings.Fields("template logs shardlight -n logging --kube-version 1.30.0 "+flags)...).Output()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	all := objects{}
	for decoder := yaml.NewDecoder(strings.NewReader(string(out))); ; {
		var object any
		if err := decoder.Decode(&object); errors.Is(err, io.EOF) {
			return all
		} else if err != nil {
			t.Fatal(err)
		}
		all[text(object, "kind")+"/"+text(object, "metadata name")] = object
	}
}

// text prints what lies at a path of keys. A list stands for its first element, unless it comes last.
func text(value any, path string) string {
	for key := range strings.FieldsSeq(path) {
		if list, ok := value.([]any); ok {
			value = list[0]
		}
		members, _ := value.(map[string]any)
		value = members[key]
	}
	return fmt.Sprint(value)
}

func (o objects) expect(t *testing.T, wants map[string]string) {
	t.Helper()
	for path, want := range wants {
		if got := text(map[string]any(o), strings.Replace(path, "POD", "spec template spec", 1)); !strings.Contains(got, want) {
			t.Errorf("%s is %s, want %s", path, got, want)
		}
	}
}

func TestLint(t *testing.T) {
	t.Parallel()
	if out, err := helm("lint --strict shardlight"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestGatewaysGetTheFilesOfRemotes(t *testing.T) {
	t.Parallel()
	render(t, "--set gateways.remotesSecret=others").expect(t, map[string]string{
		"StatefulSet/logs-gateway POD containers args":         "--remotes-dir=/remotes",
		"StatefulSet/logs-gateway POD containers volumeMounts": "mountPath:/remotes name:remotes",
		"StatefulSet/logs-gateway POD volumes":                 "secretName:others",
	})
}

func TestTheChartHasTheProgramsVersion(t *testing.T) {
	t.Parallel()
	changes, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	heading := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(changes)
	if release := string(heading[1]); release != "Unreleased" {
		render(t, "").expect(t, map[string]string{"StatefulSet/logs-node POD containers image": "localhost/shardlight:" + release})
	}
}

func TestMembersAreConfinedAndKeptApart(t *testing.T) {
	t.Parallel()
	all := render(t, "")
	for _, role := range []string{"control", "node", "gateway"} {
		set := "StatefulSet/logs-" + role
		all.expect(t, map[string]string{
			set + " POD securityContext runAsNonRoot":                      "true",
			set + " POD automountServiceAccountToken":                      "false",
			set + " POD containers securityContext readOnlyRootFilesystem": "true",
			set + " POD containers resources limits memory":                "Gi",
			set + " POD containers readinessProbe httpGet path":            "/ready",
			set + " POD affinity podAntiAffinity":                          "requiredDuringScheduling",
			set + " POD topologySpreadConstraints topologyKey":             "topology.kubernetes.io/zone",
			set + " spec persistentVolumeClaimRetentionPolicy":             "map[whenDeleted:Retain whenScaled:Retain]",
			"PodDisruptionBudget/logs-" + role + " spec maxUnavailable":    "1",
		})
	}
	for name, object := range all {
		if !strings.HasPrefix(name, "Job/") && strings.Contains(text(object, "spec"), "logs-authority") || strings.HasPrefix(name, "Secret/") {
			t.Errorf("%s has the signing keys, or is a Secret that Helm would replace", name)
		}
	}
}

func TestChangingTheCountRestartsNothing(t *testing.T) {
	t.Parallel()
	few, many := render(t, ""), render(t, "--set nodes.count=600,gateways.count=9")
	for _, name := range []string{"StatefulSet/logs-control", "StatefulSet/logs-node", "StatefulSet/logs-gateway", "DaemonSet/logs-ship"} {
		if was := text(few[name], "spec template"); was == "<nil>" || was != text(many[name], "spec template") {
			t.Errorf("the pods of %s change", name)
		}
	}
	many.expect(t, map[string]string{"StatefulSet/logs-node spec replicas": "600", "Job/logs-before POD containers args": "--nodes=600"})
}

func TestOnlyAChangeOfThePodsCountsAsARollout(t *testing.T) {
	t.Parallel()
	before := render(t, "")
	for _, flags := range []string{"nodes.count=9,gateways.count=9,ship.audit=true,gateways.hosts={a}", "image.tag=v2", "nodes.args={--a}", "control.podAnnotations.a=b", "gateways.resources.limits.memory=9Gi"} {
		after := render(t, "--set "+flags)
		for _, role := range []string{"control", "node", "gateway"} {
			set := "StatefulSet/logs-" + role
			const path = "metadata annotations shardlight/template"
			if rolls := text(before[set], "spec template") != text(after[set], "spec template"); rolls != (text(before[set], path) != text(after[set], path)) {
				t.Errorf("with %s, the fingerprint of %s does not follow its pods", flags, set)
			}
			after.expect(t, map[string]string{"Job/logs-before POD containers args": "--template=" + role + "=" + text(after[set], path)})
		}
	}
}

func TestValuesReachTheirObjects(t *testing.T) {
	t.Parallel()
	render(t, "--set image.tag=1.0+2,oneMachine=true,zones.required=true,nodes.storage.class=ssd,control.args={--log-level=warn},gateways.hosts={*.example.com}"+
		" --set gateways.env[0].name=A,gateways.env[0].value=b,control.nodeSelector.pool=logs,image.pullSecrets={registry}"+
		" --set gateways.volumes[0].name=remotes,ship.volumeMounts[0].name=more").expect(t, map[string]string{
		"StatefulSet/logs-gateway POD volumes":                                  "map[name:remotes]",
		"DaemonSet/logs-ship POD containers volumeMounts":                       "map[name:more]",
		"StatefulSet/logs-node POD containers image":                            ":1.0_2",
		"StatefulSet/logs-node POD containers args":                             "--machine=$(POD)",
		"StatefulSet/logs-control POD containers args":                          "[control --log-level=warn]",
		"StatefulSet/logs-node POD containers resources":                        "map[limits:map[memory:4Gi] requests:map[cpu:100m memory:256Mi]]",
		"StatefulSet/logs-node POD initContainers resources":                    "cpu:100m",
		"StatefulSet/logs-node POD affinity":                                    "<nil>",
		"StatefulSet/logs-node POD topologySpreadConstraints":                   "DoNotSchedule",
		"StatefulSet/logs-node spec volumeClaimTemplates spec storageClassName": "ssd",
		"StatefulSet/logs-gateway POD containers env":                           "map[name:A value:b]",
		"StatefulSet/logs-control POD nodeSelector pool":                        "logs",
		"Job/logs-before POD containers args":                                   ",*.example.com",
		"Job/logs-after POD imagePullSecrets name":                              "registry",
	})
	if all := fmt.Sprint(render(t, "--set ship.enabled=false,nodes.hostTmpfs=")); strings.Contains(all, "hostPath") || strings.Contains(all, "runAsUser:0") {
		t.Error("a release for a restricted namespace uses the host")
	}
}

func TestBadValuesAreRefused(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]string{
		"logs --set nodes.count=2":           "count",
		"logs --set gateways.count=1":        "count",
		"logs --set nodes.replicas=5":        "replicas",
		"logs --set nodes.storage.size=lots": "size",
		"logs --set ship.stateDir=state":     "stateDir",
		"logs.eu":                            "the release's name",
		strings.Repeat("x", 41):              "the release's name",
	} {
		if out, err := helm("template --kube-version 1.30.0 " + strings.Replace(flags+" ", " ", " shardlight ", 1)); err == nil || !strings.Contains(out, want) {
			t.Errorf("%s gave %v: %.300s", flags, err, out)
		}
	}
}
