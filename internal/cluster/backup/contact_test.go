package backup

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const wholeShard = time.Duration(math.MaxInt64)

// touch drives node 1's Contacts on a fake clock, which starts with the cluster.
type touch struct {
	*Contacts
	t   *testing.T
	dir string
	now time.Duration
}

const touchCreated = 1000 * time.Hour

func newTouch(t *testing.T) *touch {
	dir := t.TempDir()
	c := &touch{Contacts: LoadContacts(dir), t: t, dir: dir}
	c.run(time.Hour, 0, 1, 2, 3)
	return c
}

func (c *touch) clock() int64 { return int64(touchCreated + c.now) }

func (c *touch) run(span time.Duration, unanswered uint8, members ...shardmap.NodeID) {
	m := &shardmap.Map{Created: int64(touchCreated)}
	for end := c.now + span; c.now < end; {
		c.now += time.Second
		c.Observe(m, shardmap.Shard{Members: members}, 1, shardmap.Report{Proven: true, Synced: true, Unanswered: unanswered}, c.clock())
	}
}

func (c *touch) restart(off time.Duration) {
	if err := c.Save(func(line.ShardID) bool { return true }); err != nil {
		c.t.Fatal(err)
	}
	c.Contacts, c.now = LoadContacts(c.dir), c.now+off
}

func (c *touch) expect(since, want time.Duration) {
	c.t.Helper()
	if got := c.further(0, c.now-since, c.clock()); got != want {
		c.t.Errorf("a backup since %v reads %v further, want %v", since, got, want)
	}
}

func TestABackupReachesBackToTheStartOfASilence(t *testing.T) {
	for name, apart := range map[string]func(*touch){
		"a fellow is cut off": func(c *touch) { c.run(time.Hour, 1<<2, 1, 2, 3) },
		"a fellow is dropped": func(c *touch) { c.run(time.Hour, 0, 1, 2) },
		"the node is dropped": func(c *touch) { c.run(time.Hour, 0, 2, 3) },
		"the node is off":     func(c *touch) { c.restart(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTouch(t)
			apart(c)
			c.run(time.Hour, 0, 1, 2, 3)
			c.restart(time.Second)
			c.run(time.Hour, 0, 1, 2, 3)
			c.expect(30*time.Minute, 0)
			c.expect(90*time.Minute, 30*time.Minute+writeLag)
			c.expect(150*time.Minute, 0)
			c.expect(3*time.Hour, 0)
		})
	}
}

func TestABackupReachesBackOverASilenceThatGoesOn(t *testing.T) {
	c := newTouch(t)
	c.run(time.Hour, 1<<1, 1, 2, 3)
	c.expect(90*time.Minute, 30*time.Minute+writeLag)
}

func TestAShardIsReadWholeIfItsPastIsUnknown(t *testing.T) {
	c := newTouch(t)
	c.run(time.Hour, 0, 1, 2, 4)
	c.expect(30*time.Minute, wholeShard)
	c.expect(90*time.Minute, 0)

	if err := os.WriteFile(c.path, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	c.Contacts = LoadContacts(c.dir)
	c.expect(90*time.Minute, wholeShard)
	c.run(time.Hour, 0, 1, 2, 4)
	c.expect(90*time.Minute, wholeShard)
}

func TestABackupReachesBackToABatchThatCameLate(t *testing.T) {
	c := newTouch(t)
	if c.Receive(0, c.clock()-int64(lateAfter), c.clock()) {
		t.Error("a batch that is on time needs a sync")
	}
	arrival := c.clock() - int64(10*time.Minute)
	if !c.Receive(0, arrival, c.clock()) || c.Receive(0, arrival-1, c.clock()+1) {
		t.Error("two late batches need one sync")
	}
	c.restart(0)
	c.run(time.Hour, 0, 1, 2, 3)
	c.expect(57*time.Minute, 7*time.Minute+lateAfter)
	c.expect(61*time.Minute, 0)
}
