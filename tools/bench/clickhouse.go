package main

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

//go:embed clickhouse.js
var clickHouseServer []byte

// clickHouseStarter runs the engine of the npm package chdb, which is installed in a directory, under Node.js.
func clickHouseStarter(packages string) func(context.Context, *instance) error {
	return func(ctx context.Context, in *instance) (err error) {
		// It keeps one copy, unsynced, and deletes the parts that it has merged after some seconds.
		in.copies, in.timeout, in.flushTime = 1, 30*time.Second, 15*time.Second
		script := filepath.Join(in.dir, "clickhouse.js")
		if err := os.WriteFile(script, clickHouseServer, 0o644); err != nil {
			return err
		}
		address := fmt.Sprintf("127.0.0.1:%d", in.basePort)
		node := procs.Member{Name: clickHouse, URL: "http://" + address, Dir: filepath.Join(in.dir, clickHouse)}
		node.PID, err = in.spawnServer(ctx, node.Name, address, nil, script, packages, node.Dir, strconv.Itoa(in.basePort))
		if err != nil {
			return err
		}
		in.cluster = &procs.Cluster{Nodes: []procs.Member{node}}
		store, err := drive.ClickHouse(drive.Access{URLs: []string{node.URL}})
		if err != nil {
			return err
		}
		in.store, in.stops = store, append(in.stops, store.Close)
		return nil
	}
}
