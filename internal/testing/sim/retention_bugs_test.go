package sim

func init() {
	rarePaths = append(rarePaths, retentionPaths...)
	mutants = append(mutants, retentionMutants...)
}

// retentionMutants each take away one rule of retention, backup or restore.
var retentionMutants = []mutant{
	plant("retention: lines arrive by the gateway's clock", "read/fanout/clock.go",
		"return c.clock.read(cmp.Or(c.clock.offset.Load(), c.clock.guess.Load())).arrival(), nil", "return time.Now().UnixNano(), nil"),
	plant("retention: an expired copy stands for a retry", "storage/store/trim.go",
		"if horizon == 0 || b.Arrival < horizon {", "if true {"),
	plant("retention: an outlived copy stands for a retry", "write/ingest/outlived.go",
		"m.Earlier != 0 && ", "false && "),
	plant("retention: a trim drops live batches", "storage/store/rewrite.go",
		"!s.replace([]*file{r.old}, files...)", "!s.replace([]*file{r.old})"),
	plant("retention: a lookup counts an expired copy", "replication/replica/lookup.go",
		"e.Arrival >= horizon", "true"),
	plant("retention: a recent batch never expires", "replication/replica/recent.go",
		"ok && arrival >= horizon", "ok || arrival != 0"),
	plant("retention: a listing carries no horizon", "replication/replica/transfer.go",
		"r.Expire(m.Horizon) //", "//"),
	plant("retention: a write carries no horizon", "write/ingest/router.go",
		"f.write.Horizon = r.layout.Horizon", ""),
	plant("retention: the newer map's setting wins", "model/shardmap/settings.go",
		"if other.RetentionSet > m.RetentionSet {", "if false {"),
	plant("retention: a heartbeat hides a later setting", "model/shardmap/settings.go",
		"e.RetentionSet > other.RetentionSet || ", ""),
	plant("retention: lines are deleted before every node has reported", "model/shardmap/settings.go",
		" && len(m.Unheard()) == 0", ""),
	plant("retention: a restore keeps an expired arrival", "cluster/backup/place.go",
		"m.Unexpired(b.Arrival, now)", "b.Arrival"),
	plant("retention: a backup skips a segment that has later batches", "storage/store/arrival.go",
		"n.part(i).Info().MaxArrival < since; i++", "n.part(i).Info().MaxArrival-1e9 < since && since > 0; i++"),
}
