package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	neighbourNodes   = 3
	neighbourMembers = controls + gateways + neighbourNodes
)

// StartNeighbour starts a second cluster on an isolated one's network. It has the
// same credentials, names and shard numbers, so only its identity tells it apart.
func (c *Cluster) StartNeighbour() (*Cluster, error) {
	n := &Cluster{Config: c.Config, network: c.network, owner: c}
	c.neighbour = n
	n.Dir, n.Nodes, n.Machines = filepath.Join(c.Dir, "disks", "neighbour"), neighbourNodes, 0
	return n, n.populate()
}

// Succeed puts another machine in the place of an isolated node, with the same name and labels. Its disk is empty, or the first's
// last Snapshot. It is yet to be started. The first is no longer among the Members, and goes on until it is removed.
func (c *Cluster) Succeed(first *Member, withSnapshot bool) (*Member, error) {
	m := &Member{
		Name: first.Name, Role: first.Role, Zone: first.Zone, Machine: first.Machine, Address: c.address(c.made),
		cluster: c, host: c.hostOf(c.made), dir: first.dir + "-" + strconv.Itoa(c.made), args: slices.Clone(first.args),
	}
	m.args[slices.Index(m.args, "--listen")+1], m.args[slices.Index(m.args, "--dir")+1] = m.Address, m.dir
	if err := m.prepare(); err != nil {
		return nil, err
	}
	c.made++
	c.Members = slices.Clone(c.Members)
	c.Members[slices.Index(c.Members, first)] = m
	first.ExpectExit()
	if !withSnapshot {
		return m, nil
	}
	return m, os.CopyFS(m.dir, os.DirFS(first.dir+".old"))
}

// SwapAddresses gives each of two isolated nodes the other's address. Neither is running.
func SwapAddresses(a, b *Member) {
	a.cluster.network.mu.Lock()
	defer a.cluster.network.mu.Unlock()
	a.host, b.host = b.host, a.host
	a.spawn, b.spawn = b.spawn, a.spawn
	a.Address, b.Address = b.Address, a.Address
	for _, m := range []*Member{a, b} {
		m.args[slices.Index(m.args, "--listen")+1] = m.Address
	}
}

// SwapFolders exchanges two of the replicas' folders of a node that is not running, if it has two.
func (m *Member) SwapFolders() error {
	folders, err := filepath.Glob(filepath.Join(m.dir, "shards", "[0-9]*"))
	folders = slices.DeleteFunc(folders, func(path string) bool { return filepath.Ext(path) != "" })
	if len(folders) < 2 {
		return err
	}
	aside := filepath.Join(m.dir, "aside")
	return errors.Join(os.Rename(folders[0], aside), os.Rename(folders[1], folders[0]), os.Rename(aside, folders[1]), m.syncDisk())
}

// TakeFolders replaces the replicas' folders of a node that is not running with
// those of another node's last Snapshot.
func (m *Member) TakeFolders(from *Member) error {
	own := filepath.Join(m.dir, "shards")
	return errors.Join(os.RemoveAll(own), os.CopyFS(own, os.DirFS(filepath.Join(from.dir+".old", "shards"))), m.syncDisk())
}

// RemoveMisplaced removes the folders that a node has set aside, as its operator would.
func (m *Member) RemoveMisplaced() error {
	folders, err := filepath.Glob(filepath.Join(m.dir, "shards", "*.misplaced-*"))
	for _, folder := range folders {
		err = errors.Join(err, os.RemoveAll(folder))
	}
	return err
}

// Command runs one of the program's client commands, as the administrator.
func (c *Cluster) Command(ctx context.Context, input []byte, args ...string) (output string, err error) {
	access := []string{"--url", strings.Join(c.urls(), ","), "--ca", c.credentials("ca.pem"), "--token-file", c.credentials("admin.token")}
	cmd := exec.CommandContext(ctx, c.Program, slices.Concat(args, access)...)
	cmd.Stdin = bytes.NewReader(input)
	out, err := cmd.CombinedOutput()
	output = strings.TrimSpace(string(out))
	if err != nil {
		return output, fmt.Errorf("%s: %w: %s", args[0], err, output)
	}
	return output, nil
}
