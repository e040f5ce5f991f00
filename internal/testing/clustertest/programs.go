package clustertest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// StartProgram runs another maker's program until the test ends, with its files in a folder that DIR in its arguments stands for.
func StartProgram(t testing.TB, program string, files map[string]string, args ...string) {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		t.Fatal(err, "(.ci/run installs it)")
	}
	m := NewMember(t, filepath.Base(program))
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		t.Fatal(err)
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(m.Dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	m.Argv = []string{path}
	for _, arg := range args {
		m.Argv = append(m.Argv, strings.ReplaceAll(arg, "DIR", m.Dir))
	}
	m.Start()
}

// StartAlertmanager runs an Alertmanager that keeps its alerts, and tells nobody.
func StartAlertmanager(t testing.TB, address string) {
	StartProgram(t, "prometheus-alertmanager", map[string]string{"config.yml": "route: {receiver: nobody}\nreceivers: [{name: nobody}]"},
		"--config.file=DIR/config.yml", "--storage.path=DIR/data", "--cluster.listen-address=", "--web.listen-address="+address)
}

// Nginx is where Debian installs that program.
const Nginx = "/usr/sbin/nginx"

// StartNginx runs nginx with one server block, whose directives may name the files. It returns once the address is listened on.
func StartNginx(t testing.TB, address, server string, files map[string]string) {
	config := "daemon off; master_process off; pid pid; events {} http { access_log off;"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += kind + "_temp_path temp;"
	}
	files["nginx.conf"] = config + "server {" + server + "}}"
	StartProgram(t, Nginx, files, "-p", "DIR", "-c", "nginx.conf", "-e", "stderr")
	Eventually(t, "nginx to listen", func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// The keys of the store that StartSeaweedFS runs.
const (
	StoreKeyID  = "tester"
	StoreSecret = "a key for tests"
)

// StartSeaweedFS runs an S3 store with an empty bucket named logs, and returns a client of it.
func StartSeaweedFS(t testing.TB) *minio.Client {
	flags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	port, dir := Ports(t, len(flags)), dataDir(t, true) // `admin apply` gives a store only 5 s, which a busy disk can take.
	weed := exec.CommandContext(t.Context(), "weed", "-logtostderr", "server", "-dir", dir, "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-s3", "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100")
	for i, flag := range flags {
		weed.Args = append(weed.Args, fmt.Sprintf("-%s=%d", flag, port+i))
	}
	weed.Dir, weed.Env = dir, append(os.Environ(), "AWS_ACCESS_KEY_ID="+StoreKeyID, "AWS_SECRET_ACCESS_KEY="+StoreSecret)
	if err := weed.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = weed.Wait() }) // The test's context has killed it.
	admin, err := minio.New(Address(port), &minio.Options{Creds: credentials.NewStaticV4(StoreKeyID, StoreSecret, ""), MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	Eventually(t, "a bucket", func() error { return admin.MakeBucket(t.Context(), "logs", minio.MakeBucketOptions{}) })
	Eventually(t, "room for an object", func() error {
		_, err := admin.PutObject(t.Context(), "logs", "probe", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		return err
	})
	return admin
}
