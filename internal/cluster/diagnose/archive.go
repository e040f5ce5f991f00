package diagnose

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// maxArchiveLag is how soon a saved line should be in the archive.
const maxArchiveLag = 15 * time.Minute

func (d *description) describeArchive() {
	archive, _ := d.Map.Settings.Archive()
	if archive.URL == "" {
		return
	}
	// Any replica's word that its batches are in the store will do.
	best := map[line.ShardID]msg.Archived{}
	counted, uncounted := map[line.ShardID]bool{}, map[line.ShardID]bool{}
	var failing []*msg.Heartbeat
	for _, id := range slices.Sorted(maps.Keys(d.heard)) {
		beat := d.heard[id]
		if beat.Archiving.Error != "" {
			failing = append(failing, beat)
		}
		for _, s := range beat.Archiving.Shards {
			counted[s.Shard], uncounted[s.Shard] = counted[s.Shard] || s.Cold && !s.Uncounted, uncounted[s.Shard] || s.Uncounted
			if other, ok := best[s.Shard]; !ok || s.LagSeconds < other.LagSeconds || s.LagSeconds == other.LagSeconds && s.Lines > other.Lines {
				best[s.Shard] = s
			}
		}
	}
	status, disputed := &api.ArchiveStatus{URL: archive.URL}, 0
	for _, s := range best {
		status.Lines, status.Bytes, status.LagSeconds = status.Lines+s.Lines, status.Bytes+s.Bytes, max(status.LagSeconds, s.LagSeconds)
		disputed += s.Disputed
		status.Cold = status.Cold || counted[s.Shard] || uncounted[s.Shard]
		status.ColdLinesUnknown = status.ColdLinesUnknown || uncounted[s.Shard] && !counted[s.Shard]
	}
	status.ColdLinesUnknown = status.ColdLinesUnknown || status.Cold && len(best) < len(d.Map.Shards)
	d.out.Archive = status
	warn := func(action, format string, args ...any) {
		d.out.Problems = append(d.out.Problems, api.Problem{Severity: Warning, Message: fmt.Sprintf(format, args...), Action: action})
	}
	if len(failing) > 0 {
		warn("Check the store, and the nodes' keys for it.", "The archive fails on %d of the nodes. %s says: %s.", len(failing), failing[0].Name, failing[0].Archiving.Error)
	}
	if d.Map.Settings.ShortestHot() > 0 && archive.MayHoldAlone() != nil {
		warn("If it is replicated, apply `durable: true` beside its url.", "No line leaves the nodes, in spite of `hot`, since the archive's directory is not known to be durable.")
	}
	if shards, lines := LostColdLines(d.Heard); lines > 0 {
		d.out.Problems = append(d.out.Problems, api.Problem{
			Severity: Critical,
			Message:  fmt.Sprintf("The archive has lost or damaged segments with %d cold lines, in %d of the shards. Searches of their times are partial.", lines, len(shards)),
			Action:   "Put good copies back, or give the lines up: shardlight admin accept-loss",
		})
	}
	if shards := LostHistories(d.Heard); len(shards) > 0 {
		d.out.Problems = append(d.out.Problems, api.Problem{
			Severity: Critical,
			Message:  fmt.Sprintf("The archive is empty, has gone back or is another one, so %d of the shards cannot find their cold lines. Searches of their times are partial.", len(shards)),
			Action:   "Mount it or put it back, or give the lines up: shardlight admin accept-loss",
		})
	}
	var recovering []string
	for _, id := range slices.Sorted(maps.Keys(d.heard)) {
		if slices.ContainsFunc(d.heard[id].Reports, func(r shardmap.Report) bool { return r.Proven && r.Recovering }) {
			recovering = append(recovering, d.heard[id].Name)
		}
	}
	if recovering != nil {
		warn("", "%s: recovering from the archive, and answering no search of those shards meanwhile.", Subject("node", recovering))
	}
	if gap := RecoveryGap(d.Map, d.Heard); gap != "" {
		d.out.Problems = append(d.out.Problems, api.Problem{Severity: Notice, Message: gap, Action: "Have the senders that can retry send that stretch again."})
	}
	if lag := lagOf(status); lag > maxArchiveLag {
		warn("", "The archive is %v behind.", lag)
	}
	if disputed > 0 {
		warn("If that lasts, test those shards' machines for bad memory.", "%d of the archive's segments differ from a replica's lines.", disputed)
	}
}

// coldLines returns about how many each dataset has. For each shard it takes the mean of the counts that its replicas have made.
func coldLines(heard []*msg.Heartbeat) map[line.Dataset]float64 {
	byShard, lines := map[line.ShardID][]msg.Archived{}, map[line.Dataset]float64{}
	for _, beat := range heard {
		for _, s := range beat.Archiving.Shards {
			if !s.Uncounted {
				byShard[s.Shard] = append(byShard[s.Shard], s)
			}
		}
	}
	for _, replicas := range byShard {
		for _, replica := range replicas {
			for _, h := range replica.ColdLines {
				lines[h.Dataset] += float64(h.Lines) / float64(len(replicas))
			}
		}
	}
	return lines
}

// LostColdLines returns the shards whose replicas have found cold segments missing or damaged, and about how many lines those had.
func LostColdLines(heard []*msg.Heartbeat) (shards []line.ShardID, lines uint64) {
	byShard := map[line.ShardID]uint64{}
	for _, beat := range heard {
		for _, s := range beat.Archiving.Shards {
			if s.LostLines > byShard[s.Shard] {
				lines += s.LostLines - byShard[s.Shard]
				byShard[s.Shard] = s.LostLines
			}
		}
	}
	return slices.Sorted(maps.Keys(byShard)), lines
}

// LostHistories returns the era of each shard with cold lines of which no replica finds the catalog that those went to.
func LostHistories(heard []*msg.Heartbeat) map[line.ShardID]uint64 {
	eras, found := map[line.ShardID]uint64{}, map[line.ShardID]bool{}
	for _, beat := range heard {
		for _, s := range beat.Archiving.Shards {
			if s.Cold {
				eras[s.Shard] = max(eras[s.Shard], s.Era)
			}
			found[s.Shard] = found[s.Shard] || !s.LostHistory && !s.Empty
		}
	}
	maps.DeleteFunc(eras, func(shard line.ShardID, _ uint64) bool { return found[shard] })
	return eras
}

// ArchiveIsEmpty reports whether some replicas find it so, and whether all do.
func ArchiveIsEmpty(heard []*msg.Heartbeat) (some, all bool) {
	all = true
	for _, beat := range heard {
		for _, s := range beat.Archiving.Shards {
			some, all = some || s.Empty, all && s.Empty
		}
	}
	return some, some && all
}

// RecoveryGap says when the lines were saved that the shards which are in doubt lost at their latest recoveries. It returns "" if none can tell.
func RecoveryGap(m *shardmap.Map, heard []*msg.Heartbeat) string {
	began := map[line.ShardID]int64{}
	for _, beat := range heard {
		for _, s := range beat.Archiving.Shards {
			if int(s.Shard) < len(m.Shards) && s.GapUntil == m.Shards[s.Shard].RecoverBefore {
				began[s.Shard] = s.GapFrom
			}
		}
	}
	var shards []string
	from, until := int64(math.MaxInt64), int64(0)
	for _, s := range m.Shards {
		if s.InDoubt() && s.LastDoubt().Kind == shardmap.DoubtRecovery && began[s.ID] != 0 {
			from, until, shards = min(from, began[s.ID]), max(until, s.RecoverBefore), append(shards, fmt.Sprint(s.ID))
		}
	}
	if shards == nil {
		return ""
	}
	return fmt.Sprintf("The latest recovery of %s can lack only lines that were saved from %s to %s.",
		Subject("shard", shards), timeOf(from).UTC().Format(time.RFC3339), timeOf(until).UTC().Format(time.RFC3339))
}

func lagOf(a *api.ArchiveStatus) time.Duration { return time.Duration(a.LagSeconds) * time.Second }

func printArchive(w io.Writer, c *api.Cluster) {
	if a := c.Archive; a != nil && a.ColdLinesUnknown {
		fmt.Fprintf(w, "Archive: %s is %v behind.\n", a.URL, lagOf(a))
		fmt.Fprintln(w, "Some lines are only there. Their number is not known until every shard can read the archive, so the counts here leave some out.")
	} else if a != nil {
		fmt.Fprintf(w, "Archive: %s has %d lines in %s, and is %v behind.\n", a.URL, a.Lines, humanize.Bytes(a.Bytes), lagOf(a))
		if a.Cold {
			var lines uint64
			for _, d := range c.Datasets {
				lines += d.ColdLines
			}
			fmt.Fprintf(w, "About %d lines are only there.\n", lines)
		}
	}
}
