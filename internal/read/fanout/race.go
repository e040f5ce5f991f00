package fanout

const (
	// A gateway that runs more than maxRacing quick searches at once has no time to spare for their races.
	maxRacing = 12
	// A machine with more than maxRacedShards to search has a queue from one search alone, which races would lengthen.
	maxRacedShards = 2
)

// UseSpareTime lets the search race its last shards, as package scatter describes. It is for a search whose first replies are small.
func (f *Fanout) UseSpareTime() {
	v := f.cluster.topology.Load()
	f.quick = true
	if f.cluster.quick.Add(1) <= maxRacing && len(f.shards) <= maxRacedShards*v.machineCount && !v.OneMachine {
		f.scatter.UseSpareTime()
	}
	if f.cluster.tree.AlwaysRaces {
		f.scatter.RaceHalf()
	}
}

func (f *Fanout) endQuick() {
	if f.quick {
		f.cluster.quick.Add(-1)
	}
	f.quick = false
}
