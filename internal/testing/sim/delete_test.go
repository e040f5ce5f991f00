package sim

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/race"
	"github.com/shardlight/shardlight/internal/testing/residue"
)

var alwaysDelete = flag.Bool("delete", false, "delete lines in every history, and not in one of seven")

// firstDeletingSeed leaves the seeds that tests name as they are.
const firstDeletingSeed = 10_000

// deletePaths and deleteMutants need histories with deletes.
var deletePaths = []string{"lines are deleted", "a delete is refused", "a node lacks the record of a delete", "an answer leaves out a deleted line", "a disk is erased",
	"an answer leaves out a line that only a rule took"}

var deleteMutants = []mutant{
	plant("delete: a line's neighbour goes too", "model/deletion/set.go",
		"\tslices.Sort(indexes)\n", "\tif len(indexes) == 1 {\n\t\tindexes = append(indexes, indexes[0]+1)\n\t}\n\tslices.Sort(indexes)\n"),
	plant("delete: an erasure blanks the wrong line", "model/deletion/blank.go",
		"*record = line.Record{Time: record.Time,", "records[0].Message = \"\"\n*record = line.Record{Time: record.Time,"),
	plant("delete: a rule takes later lines", "model/deletion/rule.go", "b.Arrival < s.Before && ", ""),
	plant("delete: a rule hides no stored line", "storage/segment/rules.go", "rule != nil && h.mayRule", "rule != nil && false && h.mayRule"),
	plant("delete: a tombstone shows", "storage/segment/rules.go", "tombstones.mayMatch(c)", "false"),
	plant("delete: a replica answers without the record", "read/serve/barrier.go",
		"return max(verdict.Deletions, r.message.Asking().Deletions)", "return 0"),
	plant("delete: work that began before the barrier needs no record", "read/serve/early.go",
		" || e.deletions < r.deletionsToHide(verdict)", ""),
	plant("delete: no epoch demands it", "replication/replica/verdict.go",
		"Deletions: r.config.Deletions, ", ""),
	plant("delete: a retry is stored with its text", "storage/store/store.go",
		"segment.Blanked(b, snap.Deleted())", "segment.Blanked(b, nil)"),
	plant("delete: a file that would not go is forgotten", "storage/store/commit.go",
		"s.noteUnremoved(name)", ""),
	plant("delete: the log keeps sealed batches", "storage/store/erase.go",
		"\ts.dropLog()\n", ""),
	plant("delete: a backup has the text", "cluster/backup/deletions.go",
		"segment.Erase(b, set)\n\t\tif err != nil {\n\t\t\treturn err", "segment.Erase(b, nil)\n\t\tif err != nil {\n\t\t\treturn err"),
	plant("delete: a partial answer is enough", "read/search/selection.go",
		"if summary.Status == api.Complete {", "if true {"),
}

func TestSeedsWithDeletes(t *testing.T) {
	simulate(t, func() {
		for i := range uint64(race.Trials(10)) {
			checkSeed(t, 7*(firstDeletingSeed+i)+3)
		}
	})
}

// deleting is the operator's deletes.
type deleting struct {
	deletes []*deleted
	// arrivals has the earliest and the latest arrival with which each line's text has been sent to a replica.
	arrivals map[*sent][2]int64
}

type deleted struct {
	record *deletion.Record
	number int // counting from 1
	// listed are the lines that its search found. matches is its query and range, and before is its rule's bound, or 0 if it has none.
	listed  map[*sent]bool
	matches func(*sent) bool
	before  int64
	// inForce is when the command returned, or never.
	inForce time.Duration
}

// keepDeleting has the operator delete lines, take backups and restore them, beside the faults.
func (w *world) keepDeleting() {
	if w.healing {
		return
	}
	w.after(w.between(100*time.Millisecond, w.plan.length/3), w.keepDeleting)
	w.takeBackup()
	if w.oneIn(2) {
		w.restoreBackup()
	}
	g := pick(w, w.gateways)
	if !g.running() || g.run.searching > 0 || len(w.requests) == 0 {
		return
	}
	word, target := pick(w, words), pick(w, w.requests)
	q := w.everything("delete")
	q.owed = w.owedBy(g, w.acks)
	request := api.DeleteRequest{Query: word, From: q.form.Get("from"), To: q.form.Get("to"), Timeout: "2s"}
	q.matches = func(s *sent) bool { return strings.HasPrefix(s.Message, word) }
	if w.oneIn(2) {
		request.Query, q.matches = "request:="+target.name, func(s *sent) bool { return s.request == target }
	}
	now, known := g.run.arrivalTime()
	if !known || g.run.layout == nil {
		return
	}
	before := max(now, g.run.layout.Present, g.run.layout.AfterDeletes()) + 1
	w.selectLines(g.run, request, func(s *search.Selection, keys []line.Key) {
		w.commitDelete(g.run, q, deletion.Rule{Scope: deletion.Scope{Before: before, From: s.From, To: s.To}, Filter: s.Filter}, keys)
	})
}

// selectLines runs the gateway's own code for finding a delete's lines, and passes them on if it succeeds.
func (w *world) selectLines(r *gatewayRun, request api.DeleteRequest, then func(*search.Selection, []line.Key)) {
	carrier, err := http.NewRequestWithContext(r.ctx, http.MethodPost, "/", http.NoBody)
	if err != nil {
		panic(err)
	}
	r.searching++
	go func() {
		var keys []line.Key
		selection := r.service.Select(carrier, request)
		_, err := selection.Count()
		if err == nil {
			err = selection.Each(func(key line.Key) error {
				keys = append(keys, key)
				return nil
			})
		}
		w.post(r.gateway.index, func() {
			r.searching--
			w.tracef("%s: delete %q has %d lines: %v", r.site.name, request.Query, len(keys), err)
			w.tookIf(err != nil, "a delete is refused")
			if err == nil && !r.dead {
				then(selection, keys)
			}
		})
	}()
	synctest.Wait()
}

// commitDelete requires the keys to be exactly the lines that match, and has control list them.
func (w *world) commitDelete(r *gatewayRun, q *question, rule deletion.Rule, keys []line.Key) {
	var lines []*sent
	for _, key := range keys {
		s := w.lines[key.ID.String()]
		if s == nil || !q.matches(s) || s.Time != key.Time {
			w.failf("delete: it takes the line %v, which does not match", key)
			return
		}
		lines = append(lines, s)
	}
	for _, owed := range q.owed {
		for _, s := range owed.lines {
			if q.matches(s) && !slices.Contains(lines, s) && !w.mayBeDeleted(s) && !w.expired(owed) && !w.lostUnseen(r, owed) {
				w.failf("delete: it leaves out %.40q, saved on shard %d", s.Message, owed.shard)
			}
		}
	}
	c := w.control
	if !c.running() || w.healing || c.layout.DeletionMustWait(int64(w.now), c.view().Reports) {
		return
	}
	d := &deleted{number: len(w.deletes) + 1, inForce: never, listed: map[*sent]bool{}, before: rule.Before}
	d.matches = func(s *sent) bool { return q.matches(s) && rule.From <= s.Time && s.Time < rule.To }
	forgets := w.oneIn(4)
	if !forgets && w.oneIn(2) { // A search seldom misses lines, so the rule would have little to do.
		keys = slices.DeleteFunc(keys, func(line.Key) bool { return w.oneIn(2) })
	}
	for _, key := range keys {
		d.listed[w.lines[key.ID.String()]] = true
	}
	record, err := deletion.New(rule, keys, nil)
	if err == nil && forgets {
		record, err = record.WithoutQuery()
		d.before = 0
	}
	if err != nil {
		panic(err)
	}
	d.record = record
	w.deletes = append(w.deletes, d)
	if w.plan.weather != fair && w.oneIn(3) {
		pick(w, w.gateways).deafUntil = w.now + w.upTo(4*time.Second)
	}
	c.edit(func(m *shardmap.Map) {
		m.AddDeletion(record, int64(w.now))
		m.FenceDeletions()
	})
	for range min(3, len(lines)) {
		again := pick(w, lines).request
		w.after(w.upTo(4*time.Second), func() { w.resend(again) })
	}
}

// advanceDeletions follows the controller's tick, and lets the commands return.
func (c *control) advanceDeletions() {
	if !c.layout.DeletionsFenced() {
		c.edit((*shardmap.Map).FenceDeletions)
	}
	for _, d := range c.w.deletes {
		if d.inForce == never && c.layout.DeletionsInForce(d.number, c.view().Reports) {
			c.w.tracef("control: delete %d is in force", d.number)
			c.w.took("lines are deleted")
			d.inForce = c.w.now
		}
	}
}

// heldDeletions stands in for a node's keeper. In bad weather, some records take a while to fetch.
func (r *nodeRun) heldDeletions() deletion.Set {
	w := r.w
	for len(r.recordsAt) < len(r.layout.Deletions) {
		var wait time.Duration
		if w.plan.weather != fair && !w.healing && w.oneIn(3) {
			w.took("a node lacks the record of a delete")
			wait = w.upTo(2 * time.Second)
			r.after(wait, func() { r.follow(r.layout) })
		}
		r.recordsAt = append(r.recordsAt, w.now+wait)
	}
	return r.layout.ApplicableDeletions(func(d shardmap.Deletion) *deletion.Record {
		if i := slices.Index(r.layout.Deletions, d); r.recordsAt[i] <= w.now {
			return w.deletes[i].record
		}
		return nil
	})
}

// noteArrival hears of each copy of a batch that is sent to a replica.
func (w *world) noteArrival(b *line.Batch) {
	if !w.plan.deletes {
		return
	}
	if w.arrivals == nil {
		w.arrivals = map[*sent][2]int64{}
	}
	records, _ := segment.DecodeBatch(b.Payload) // It has just been encoded.
	for i, s := range w.requestOf(b).lines {
		known, ok := w.arrivals[s]
		if !ok {
			known = [2]int64{b.Arrival, b.Arrival}
		}
		if !deletion.IsBlank(&records[i]) {
			w.arrivals[s] = [2]int64{min(known[0], b.Arrival), max(known[1], b.Arrival)}
		}
	}
}

// deleteOf is the plain filter. It returns the first delete that takes a line's copy of that arrival, or nil.
func (w *world) deleteOf(s *sent, arrival int64) *deleted {
	for _, d := range w.deletes {
		if d.listed[s] || arrival < d.before && d.matches(s) {
			return d
		}
	}
	return nil
}

func (w *world) mayBeDeleted(s *sent) bool { return w.deleteOf(s, w.arrivals[s][0]) != nil }

// erased returns a batch as a gateway restores it, with the deletes of its map applied.
func (r *gatewayRun) erased(b *line.Batch) *line.Batch {
	var set deletion.Set
	for _, d := range r.w.deletes[:len(r.layout.Deletions)] {
		set = append(set, d.record)
	}
	erased, err := segment.Erase(b, set)
	if err != nil {
		panic(err)
	}
	return erased.Batch
}

// mustBeDeleted reports whether an answer may not have a line. A gateway that has not heard of the delete
// is excused for a last resort, and for nodes that are out of everybody's reach or have been rolled back together.
func (w *world) mustBeDeleted(s *sent, a *answer, summary *api.Summary) bool {
	d := w.deleteOf(s, w.arrivals[s][1])
	if d == nil || a.began <= d.inForce {
		return false
	}
	w.took("an answer leaves out a deleted line")
	w.tookIf(!d.listed[s], "an answer leaves out a line that only a rule took")
	return a.knownDeletes >= d.number || summary.Status == api.Complete && w.plan.weather != split && w.plan.weather != rollback
}

// textLeft returns a line that one of the first so many deletes has taken, and whose text is in the batches.
func (w *world) textLeft(batches []*line.Batch, deletes int) *sent {
	for _, b := range batches {
		records, _ := segment.DecodeBatch(b.Payload) // Nobody can read what is damaged.
		for i := range records {
			s := w.lines[line.ID{Batch: b.ID, Index: uint32(i)}.String()]
			if d := w.deleteOf(s, b.Arrival); d != nil && d.number <= deletes && !deletion.IsBlank(&records[i]) {
				return s
			}
		}
	}
	return nil
}

// checkErased requires every node of a healed cluster to finish erasing, and then to have no deleted text in its replicas' files.
func (w *world) checkErased() {
	if len(w.deletes) == 0 {
		return
	}
	for _, n := range w.nodes {
		erased := func() bool {
			return !slices.ContainsFunc(n.run.replicas.All(), func(s *driver) bool { return s.Store.Erased() < len(w.deletes) })
		}
		if !n.running() || w.stopped {
			continue
		}
		if !w.runUntil(healthyWithin, erased) {
			w.failf("delete: %s has not erased its disk", n.name)
		}
		for _, s := range n.run.replicas.All() {
			if s.Store.RemoveLeftovers(true) {
				w.checkFiles(n, fmt.Sprint(shardDir(s.Shard), "/"))
			}
		}
	}
}

func (w *world) checkFiles(n *node, dir string) {
	files := n.files.Clone()
	for _, path := range files.Paths() {
		if !strings.HasPrefix(strings.TrimPrefix(path, "/"), dir) {
			continue
		}
		data, _ := vfs.ReadFile(files, path)
		batches, _ := residue.Batches(path, data) // The scrub has yet to find some damage.
		w.took("a disk is erased")
		if s := w.textLeft(batches, len(w.deletes)); s != nil {
			w.failf("delete: %s says that it has erased its disk, and %s has %.40q", n.name, path, s.Message)
		}
	}
}

func init() {
	rarePaths = append(rarePaths, deletePaths...)
	mutants = append(mutants, deleteMutants...)
}
