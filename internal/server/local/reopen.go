package local

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/cluster/control"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// shapeFile remembers how the cluster in a directory was last started.
const shapeFile = "up.json"

// shapeVersion 2 differs from 1 only in that programs from before the cluster version refuse the directory.
const shapeVersion = 2

// DefaultBasePort is where clients look by default.
const DefaultBasePort = 7480

type shape struct {
	Version int `json:"version"`
	Nodes   int `json:"nodes"`
	Shards  int `json:"shards"`
	Zones   int `json:"zones"`
	// FirstControl stands for all the members' addresses, which follow from it.
	FirstControl string `json:"first_control"`
}

// resolve fills in what was left out, from the last run or the defaults, and
// returns the last run's shape.
func (c *Config) resolve() (last shape, err error) {
	path := filepath.Join(c.Dir, shapeFile)
	if err := readJSON(path, &last); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return last, fmt.Errorf("%s: %w", path, err)
	}
	c.Nodes = cmp.Or(c.Nodes, last.Nodes, shardmap.Copies)
	c.Shards = cmp.Or(c.Shards, last.Shards, c.Nodes)
	c.Zones = cmp.Or(c.Zones, last.Zones, 1)
	c.Gateways = cmp.Or(c.Gateways, 1)
	c.BasePort = cmp.Or(c.BasePort, DefaultBasePort)
	switch {
	case last.Version > shapeVersion:
		err = fmt.Errorf("%s was written by a later release", path)
	case c.Nodes < shardmap.Copies || c.Nodes > MaxNodes:
		err = fmt.Errorf("--nodes must be from %d to %d", shardmap.Copies, MaxNodes)
	case c.Shards < 1 || c.Shards > control.MaxShards:
		err = fmt.Errorf("--shards must be from 1 to %d", control.MaxShards)
	case c.Zones < 1 || c.Zones > c.Nodes:
		err = errors.New("--zones must be from 1 to the number of nodes")
	case c.Gateways < 1 || c.Gateways > maxGateways:
		err = fmt.Errorf("--gateways must be from 1 to %d", maxGateways)
	case c.BasePort < 1 || c.BasePort > 1<<16-Ports(c.Nodes, c.Gateways):
		err = fmt.Errorf("--base-port must leave room for %d ports below 65536", Ports(c.Nodes, c.Gateways))
	case last.Shards != 0 && c.Shards != last.Shards:
		err = fmt.Errorf("the cluster in %s was created with %d shards; leave out --shards, and add more with `shardlight admin shards`", c.Dir, last.Shards)
	case c.Nodes < last.Nodes:
		err = fmt.Errorf("the cluster in %s has %d nodes, and needs their data; leave out --nodes, or use another --dir", c.Dir, last.Nodes)
	}
	return last, err
}

// prepare makes the directory ready for the planned members.
func (c *Config) prepare(last shape, members *Manifest) error {
	if err := os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o700); err != nil {
		return err
	}
	if last.FirstControl != "" && last.FirstControl != c.controlAddress(0) {
		if err := c.readdress(members); err != nil {
			return err
		}
	}
	return vfs.ReplaceJSON(filepath.Join(c.Dir, shapeFile), shape{Version: shapeVersion, Nodes: c.Nodes, Shards: c.Shards, Zones: c.Zones, FirstControl: c.controlAddress(0)})
}

// readdress moves a stopped cluster to other ports. No member may dial the old
// ones, where another cluster could now be. etcd cannot move all its members at
// once, so it starts empty, and recovers the map from the nodes.
func (c *Config) readdress(members *Manifest) error {
	for _, member := range members.Members() {
		if err := os.RemoveAll(filepath.Join(member.Dir, control.EtcdDir)); err != nil {
			return err
		}
	}
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "*", agent.MapFile))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		m, err := shardmap.Decode(data)
		if err != nil {
			continue // its member will fetch another
		}
		for i := range c.Nodes {
			if n := m.NodeNamed(nodeName(i)); n != nil {
				n.Address = c.nodeAddress(i)
			}
		}
		if err := vfs.ReplaceFile(vfs.OS, path, m.Encode()); err != nil {
			return err
		}
	}
	return nil
}
