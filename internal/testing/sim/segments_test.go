package sim

const tableSealed, segmentsMerged = "a table is sealed", "segments are merged"

func init() { rarePaths = append(rarePaths, tableSealed, segmentsMerged) }

// step does one piece of the store's background work, and notes which kind it was.
func (d *driver) step() (worked bool, err error) {
	before := d.Store.Stats()
	worked, err = d.Store.Step()
	after := d.Store.Stats()
	if worked && err == nil && after.Lines == before.Lines {
		d.run.w.tookIf(after.Segments > before.Segments, tableSealed)
		d.run.w.tookIf(after.Segments < before.Segments, segmentsMerged)
	}
	return worked, err
}
