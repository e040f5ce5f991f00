package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// startVictoriaLogs runs the peer at its best. That is a single process,
// unless requests to nodes have to stall; then it is its cluster mode.
func startVictoriaLogs(ctx context.Context, in *instance) (err error) {
	in.cluster = new(procs.Cluster)
	// It acknowledges from memory: lines become visible after 1 s on each hop, and reach disk after 5.
	in.copies, in.timeout, in.lag, in.flushTime = 1, 30*time.Second, 5*time.Second, 6*time.Second
	start := startPeerAlone
	if in.stall {
		start = startPeerCluster
	}
	front, err := start(ctx, in)
	if err != nil {
		return err
	}
	store, err := drive.VictoriaLogs(drive.Access{URLs: []string{front.URL}})
	if err == nil {
		in.store, in.stops = store, append(in.stops, store.Close)
	}
	return err
}

func startPeerAlone(ctx context.Context, in *instance) (procs.Member, error) {
	syslog := fmt.Sprintf("127.0.0.1:%d", in.basePort+1)
	var env []string
	if in.fleetNodes {
		env = fleetNodeEnv
	}
	// Sorting an export needs more than the default share of memory.
	node, err := startPeerProcess(ctx, in, 0, env, "-memory.allowedPercent=90",
		"-syslog.listenAddr.tcp="+syslog, `-syslog.streamFields.tcp=["f.service","level"]`)
	node.Syslog = syslog
	in.cluster.Nodes = []procs.Member{node}
	return node, err
}

func startPeerCluster(ctx context.Context, in *instance) (procs.Member, error) {
	var proxies []string
	for n := 1; n <= in.nodes; n++ {
		node, err := startPeerProcess(ctx, in, n, []string{"GOMAXPROCS=2"})
		if err != nil {
			return node, err
		}
		in.cluster.Nodes = append(in.cluster.Nodes, node)
		address, err := startStallingProxy(in, in.basePort+in.nodes+n, node.URL)
		if err != nil {
			return node, err
		}
		proxies = append(proxies, address)
	}
	// Stalled searches must not use up the default of 16 at once.
	front, err := startPeerProcess(ctx, in, 0, nil, "-storageNode="+strings.Join(proxies, ","), "-search.maxConcurrentRequests=256")
	in.cluster.Gateways = []procs.Member{front}
	return front, err
}

func startPeerProcess(ctx context.Context, in *instance, n int, env []string, args ...string) (m procs.Member, err error) {
	address := fmt.Sprintf("127.0.0.1:%d", in.basePort+n)
	m = procs.Member{Name: fmt.Sprintf("peer%d", n), URL: "http://" + address}
	m.Dir = filepath.Join(in.dir, m.Name)
	args = append(args, "-httpListenAddr="+address, "-storageDataPath="+m.Dir, "-retentionPeriod=100y", "-futureRetention=2y", "-search.maxQueryDuration=1h")
	m.PID, err = in.spawnServer(ctx, m.Name, address, env, args...)
	return m, err
}

// startStallingProxy does to the peer's search requests what --stall does to Shardlight's.
func startStallingProxy(in *instance, port int, node string) (address string, err error) {
	target, err := url.Parse(node)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return "", err
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	proxy.ErrorLog = log.New(io.Discard, "", 0) // the peer cancels requests as a matter of course
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The node may answer while the proxy still holds the request's body.
		_ = http.NewResponseController(w).EnableFullDuplex()
		if strings.HasPrefix(r.URL.Path, "/internal/select/") && rand.Float64() < stallShare {
			time.Sleep(stallFor)
		}
		proxy.ServeHTTP(w, r)
	})}
	go func() { _ = server.Serve(listener) }() // ends when it is closed
	in.stops = append(in.stops, func() { server.Close() })
	return listener.Addr().String(), nil
}
