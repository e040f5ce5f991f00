package sim

func init() {
	rarePaths = append(rarePaths, retentionPaths...)
	mutants = append(mutants, retentionMutants...)
}

// retentionMutants each take away one rule of retention, backup or restore.
var retentionMutants = []mutant{
	plant("retention: lines arrive by the gateway's clock", "read/fanout/clock.go",
		"return c.clock.read(cmp.Or(c.clock.offset.Load(), c.clock.guess.Load())).arrival(), nil", "return time.Now().UnixNano(), nil"),
	plant("retention: an earlier copy stands for a resend", "storage/store/replace.go",
		"return held.Arrival >= since && (", "return ("),
	plant("retention: a write does not say how late its copy must be", "write/ingest/router.go",
		"f.write.Since = r.layout.StandsSince(&f.write.Batch)", "f.write.Since = r.layout.Horizon"),
	plant("retention: the horizon does not allow for the grace", "model/shardmap/retention.go",
		"int64(retention) - grace(retention)", "int64(retention)"),
	plant("retention: a replaced copy is not masked", "storage/store/store.go",
		"s.maskBatches(replaced)", ""),
	plant("retention: a restart forgets the mask", "storage/store/open.go",
		"s.mask = s.mask.With(saved.Masked...)", ""),
	plant("retention: a new log lacks the mask", "storage/store/commit.go",
		"ch.Masked = slices.Collect(s.mask.Between(0, s.active.last()))", ""),
	plant("retention: a salvage masks nothing", "storage/store/replace.go",
		"s.maskBatches(earlier)", "_ = earlier"),
	plant("retention: a copied segment masks nothing", "storage/store/copy.go",
		"s.maskBatches(replaced)", "_ = replaced"),
	plant("retention: counts ignore the mask", "storage/store/search.go",
		"Count(n.visible(p).Masking(n.mask)", "Count(n.visible(p)"),
	plant("retention: a backup has masked copies", "cluster/backup/node.go",
		" && !e.Masked", ""),
	plant("retention: a trim drops live batches", "storage/store/rewrite.go",
		"!s.replace([]*file{r.old}, files...)", "!s.replace([]*file{r.old})"),
	plant("retention: a lookup counts an earlier copy", "replication/replica/lookup.go",
		" || found.Arrival < since[ref]", ""),
	plant("retention: a recent copy stands for a later one", "replication/replica/transfer.go",
		"r.recent.has(ref.ID, m.Arrivals[i])", "r.recent.has(ref.ID, 0)"),
	plant("retention: a fetched copy replaces nothing", "replication/replica/transfer.go",
		"r.appendAll(batches, ownArrival,", "r.appendAll(batches, 0,"),
	plant("retention: a restore keeps an earlier copy", "cluster/backup/place.go",
		"Since: max(arrival, horizon)", "Since: horizon"),
	plant("retention: the newer map's setting wins", "model/shardmap/recovery.go",
		"m.Settings = settings.Merge(", "_ = settings.Merge("),
	plant("retention: a heartbeat hides a later setting", "model/shardmap/recovery.go",
		"pb.Uint(c, 2, &sum)", "_ = sum"),
	plant("retention: lines are deleted before every node has reported", "model/shardmap/settings.go",
		" && len(m.Unheard()) == 0", ""),
	plant("retention: a restore keeps an expired arrival", "cluster/backup/place.go",
		"m.Unexpired(b, now)", "b.Arrival"),
	plant("retention: a backup skips a segment that has later batches", "storage/store/index.go",
		"x.part(i).Info().MaxArrival < since; i++", "x.part(i).Info().MaxArrival-1e9 < since && since > 0; i++"),
}
