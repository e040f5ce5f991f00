package sim

// These spoil counts by a field, statistics, sorted lines and patterns. Only a history with sums can find them.
func init() {
	const diverted, pager, leaders = "read/diverted/settle.go", "read/sum/cells_pager.go", "read/sum/stats_leaders.go"
	mutants = append(mutants,
		plant("sums: statistics count a diverted batch twice", pager,
			"p.merge(shardCells{shard: holder, cells: d.States})", "p.merge(shardCells{shard: holder, cells: d.States}, shardCells{shard: holder, cells: d.States})"),
		plant("sums: statistics leave out diverted batches", pager, "p.merge(shardCells{shard: holder, cells: d.States})", "p.merge(shardCells{shard: holder, cells: d.States[:0]})"),
		plant("sums: statistics ignore the home shard's verdict", diverted,
			"if b.counted {", "if b.counted && len(d.States) == 0 {"),
		plant("sums: sorted lines leave out diverted batches", "read/sum/count_parts.go",
			"visit(countPart{shard: shard, table: d.Table, states: d.States})", "visit(countPart{shard: shard, table: d.Table, states: map[bool][]byte{true: d.States}[n.request.Aggregate != msg.CountStates]})"),
		plant("sums: patterns count a diverted batch twice", "read/sum/counter.go",
			"\tswitch m.Outcome {", "if n.request.Aggregate == msg.CountTemplates { m.Held, m.HeldAway = nil, nil }\n\tswitch m.Outcome {"),
		plant("sums: a shard that stops between pages counts as answered", pager, "s.short = s.short || s.next.Before(p.table.To)", "_ = s"),
		plant("sums: a stand-in answers for a home that stops short", diverted, "s.late = s.late || left[d.Ref.ID]", "_ = d"),
		plant("sums: a leader that has lost its lines keeps its place", leaders, "if t.atBar < len(keys)", "if false && t.atBar < len(keys)"),
		plant("sums: a partial subquery passes for complete", "read/search/subquery.go", "if summary.Status != api.Complete {", "if false {"),
		plant("sums: sorted lines stop after one round", "read/sum/sorted.go", "s.left-len(lines), more", "0, more"),
	)
}
