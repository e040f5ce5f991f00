package main

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestControlMembersUseNoProxy(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the proxy was asked for %s", r.URL)
		w.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(proxy.Close)
	// Go sends nothing for a loopback address or "localhost" to a proxy, but it does for "Localhost".
	base := clustertest.Ports(t, 9)
	address := func(i int) string { return fmt.Sprint("Localhost:", base+3*i) }
	var members []*clustertest.Member
	for i := range 3 {
		m := clustertest.NewMember(t, fmt.Sprint("c", i), "control", "--name", fmt.Sprint("c", i), "--listen", clustertest.Address(base+3*i),
			"--advertise", address(i), "--control", address(0)+","+address(1)+","+address(2))
		m.Env = []string{"SHARDLIGHT_DIR=" + m.Dir, "HTTP_PROXY=" + proxy.URL, "HTTPS_PROXY=" + proxy.URL, "NO_PROXY=", "no_proxy="}
		m.Start()
		members = append(members, m)
	}
	clustertest.Eventually(t, "a quorum", func() error {
		reply, err := http.Get("http://" + clustertest.Address(base+1) + "/ready")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK && !t.Failed() {
			return fmt.Errorf("%s: %s", reply.Status, members[0].Output())
		}
		return nil
	})
}

func TestAControlPortInUseIsNamed(t *testing.T) {
	t.Parallel()
	base := clustertest.Ports(t, 3)
	taken, err := net.Listen("tcp", clustertest.Address(base+2))
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	got := clustertest.Run(t, nil, "control", "--dir", t.TempDir(), "--listen", clustertest.Address(base), "--control", clustertest.Address(base))
	if got.Code != 1 || !strings.Contains(got.Stderr, taken.Addr().String()+": bind: address already in use") || strings.Contains(got.Stderr, "of no use") {
		t.Errorf("got %+v", got)
	}
}
