package diagnose

// recoveryProblems names the nodes for which a recovered control is waiting.
func (d *description) recoveryProblems() {
	const effect = " not reported since control lost its state. Meanwhile retention deletes nothing, and new nodes may wait to join."
	d.report(Warning, "node", d.Map.Unheard(), "has"+effect, "have"+effect,
		"Start every node. If some are gone for good, run: shardlight admin end-recovery")
}
