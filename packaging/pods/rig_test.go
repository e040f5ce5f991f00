//go:build pods

package pods

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
)

const (
	chartDir = "../helm/shardlight"
	patience = 5 * time.Minute
	// cannotRunPods is the exit status by which the script says so.
	cannotRunPods = 77
)

// inCluster reports whether the test runs beside the cluster. If not, it runs the test there, in a new process.
func inCluster(t *testing.T) bool {
	if os.Getenv("SHARDLIGHT_TEST_IN_CLUSTER") != "" {
		return true
	}
	if out, err := exec.Command("./cluster", "--check").CombinedOutput(); err != nil {
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == cannotRunPods {
			t.Skipf("%s", out)
		}
		t.Fatalf("%v: %s", err, out)
	}
	dir := t.TempDir()
	binary, image := filepath.Join(dir, "shardlight"), filepath.Join(dir, "image.tar")
	run(t, "", "env", "CGO_ENABLED=0", "go", "build", "-ldflags", "-s -w", "-o", binary, "../../cmd/shardlight")
	run(t, "", "go", "run", "../image", image, "test", runtime.GOARCH+"="+binary)

	runtime.LockOSThread() // Pdeathsig goes by the thread.
	defer runtime.UnlockOSThread()
	cmd := exec.Command("./cluster", filepath.Join(dir, "state"), image, os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), "SHARDLIGHT_TEST_IN_CLUSTER=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	if err := cmd.Run(); err != nil {
		t.Fatal(err)
	}
	return false
}

func try(input string, args ...string) (string, error) {
	cmd := exec.Command(args[0], args[1:]...)
	var errs bytes.Buffer
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &errs
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", strings.Join(args, " "), err, out, &errs)
	}
	return strings.TrimSpace(string(out)), err
}

func run(t *testing.T, input string, args ...string) string {
	t.Helper()
	out, err := try(input, args...)
	if err != nil {
		t.Fatal(err)
	}
	return out
}

// rig is the release "logs", in the namespace "logging".
type rig struct {
	*testing.T
	client *client.Client
	began  time.Time
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, began: time.Now()}
	t.Cleanup(func() {
		if t.Failed() {
			out, _ := try("", "sh", "-c", `kubectl get pods,pvc -A -o wide; kubectl get events -A --field-selector type=Warning | tail -30
				kubectl -n logging logs -l app.kubernetes.io/instance=logs --prefix --tail 12 --ignore-errors`)
			t.Log(out)
		}
	})
	return r
}

func (r *rig) step(what string) {
	r.Helper()
	r.Logf("%3.0fs: %s", time.Since(r.began).Seconds(), what)
}

func (r *rig) kubectl(command string) string {
	r.Helper()
	return run(r.T, "", append([]string{"kubectl", "-n", "logging"}, strings.Fields(command)...)...)
}

// tryHelm installs or upgrades. The test's DNS caches nothing, so a rollout need not wait for it.
// Each machine claims the host's cores, which may be only two.
func tryHelm(flags string) error {
	_, err := try("", strings.Fields("helm upgrade --install logs "+chartDir+" -n logging --create-namespace --set image.tag=test,dnsCacheSeconds=0"+
		",nodes.resources.requests.cpu=500m,gateways.resources.requests.cpu=250m "+flags)...)
	return err
}

// helm returns once every pod is new and ready, and every shard is healthy.
func (r *rig) helm(flags string) {
	r.Helper()
	if err := tryHelm(flags); err != nil {
		r.Fatal(err)
	}
	r.awaitWhole()
}

func (r *rig) awaitWhole() {
	r.Helper()
	for _, workload := range []string{"statefulset/logs-control", "statefulset/logs-node", "statefulset/logs-gateway", "daemonset/logs-ship"} {
		r.kubectl("rollout status --timeout 5m " + workload)
	}
	r.awaitStatus("a whole cluster", diagnose.Settled)
}

func (r *rig) secret(name, key string) []byte {
	data, err := base64.StdEncoding.DecodeString(r.kubectl(fmt.Sprintf("get secret %s -o jsonpath={.data.%s}", name, strings.ReplaceAll(key, ".", `\.`))))
	if err != nil {
		r.Fatal(err)
	}
	return data
}

// connect returns a client of the gateways' Service.
func (r *rig) connect(token string) *client.Client {
	authority := filepath.Join(r.TempDir(), "ca.pem")
	if err := os.WriteFile(authority, r.secret("logs-admin", "ca.pem"), 0o600); err != nil {
		r.Fatal(err)
	}
	c, err := client.New(client.Config{URLs: []string{"https://logs-gateway.logging.svc.cluster.local:7480"}, Token: token, CAFile: authority})
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(c.Close)
	return c
}

// admin keeps its first credentials, so the test fails if the chart ever replaces them.
func (r *rig) admin() *client.Client {
	if r.client == nil {
		r.client = r.connect(strings.TrimSpace(string(r.secret("logs-admin", "token"))))
	}
	return r.client
}

func (r *rig) eventually(what string, check func() error) {
	r.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			r.Fatalf("gave up waiting for %s: %v", what, err)
		}
	}
}

func (r *rig) awaitStatus(what string, holds func(*api.Cluster) bool) (status *api.Cluster) {
	r.Helper()
	r.eventually(what, func() (err error) {
		status, err = r.admin().Cluster(r.Context())
		if err == nil && !holds(status) {
			err = fmt.Errorf("the problems are %+v, and the nodes %+v", status.Problems, status.Nodes)
		}
		return err
	})
	return status
}

func (r *rig) machineOf(pod string) string {
	return r.kubectl("get pod " + pod + " -o jsonpath={.spec.nodeName}")
}

// kill sends SIGKILL to the containers of one kind on a machine, through its own containerd.
func (r *rig) kill(component, machine string) {
	r.Helper()
	id := r.kubectl(fmt.Sprintf("get pods -l app.kubernetes.io/component=%s --field-selector spec.nodeName=%s -o jsonpath={.items[0].status.containerStatuses[0].containerID}", component, machine))
	run(r.T, "", "ctr", "-a", filepath.Join(os.Getenv("STATE"), machine, "run/containerd/containerd.sock"), "-n", "k8s.io",
		"tasks", "kill", "-s", "KILL", strings.TrimPrefix(id, "containerd://"))
}
