package sim

// These take away the rules on identity, and on slow, full and unreliable nodes.
func init() {
	mutants = append(mutants,
		plant("a connection's node is not checked", "rpc/wire/identity.go",
			"found != t.Identity", "found.Cluster != t.Cluster"),
		plant("a connection's cluster is not checked", "rpc/wire/identity.go",
			"found != t.Identity", "found.Node != t.Node"),
		plant("one machine may confirm twice", "replication/replica/quorum.go",
			"!o.Machine.Is(v.Machine) && ", ""),
		plant("a folder's cluster is not read", "cluster/identity/replica.go",
			"\treturn r, nil\n", "\tr.Cluster = \"ours\"\n\treturn r, nil\n"),
		plant("a folder's shard is not read", "cluster/identity/replica.go",
			"\treturn r, nil\n", "\tfmt.Sscan(filepath.Base(dir), &r.Shard)\n\treturn r, nil\n"),
		plant("a slow node is not avoided", "cluster/placement/trust.go",
			"\tif r.Nodes[n].Slow {\n\t\treturn true\n\t}\n", ""),
		plant("replicas stay on a slow disk", "cluster/placement/trust.go",
			"r.Nodes[n].Slow && r.now-r.conduct[n].quickAt", "false && r.now-r.conduct[n].quickAt"),
		plant("a slow node that has no substitute is dropped", "cluster/placement/trust.go",
			"return slowPatience", "return r.policy.ShrinkAfter"),
		plant("a crash loop is waited for", "cluster/placement/trust.go",
			"len(failures) == unreliableAfter && ", "len(failures) > unreliableAfter && "),
		plant("an empty node displaces a learner", "cluster/placement/trust.go",
			"reported && !report.Lost && ", "reported && report.Epoch >= 0 && "),
		plant("full disks are not relieved", "cluster/placement/copies.go",
			"\tc.relieve()\n", ""),
		plant("the ballast is never given up", "storage/vfs/ballast.go",
			"|| !f.ballast.release()", "|| true"),
	)
}
