// Package ship sends log files to a cluster, each line exactly once.
//
// Two steps make that so. Lines move from their files to an outbox on disk in
// one atomic step with the cursors that have passed them (batch.commit). Each
// request in the outbox is then sent, always as the same bytes under the same
// key, until it is acknowledged, and the cluster stores a keyed request once.
//
// What remains is to keep each cursor with its content while rotation renames,
// copies, truncates and compresses files, which is the tracker's job.
package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// DefaultOutboxBytes holds about three hours of a host that logs 300 lines a second.
const DefaultOutboxBytes = 256 << 20

// FileField names the file that a line came from.
const FileField = api.FileField

const (
	pollEvery = 250 * time.Millisecond
	// commitEvery bounds the rate of small requests. After a silence, the first goes at once.
	commitEvery = time.Second
	// stopGrace is how long a shipper that was told to stop goes on sending.
	stopGrace = 3 * time.Second
)

// Config says what to ship, and where.
type Config struct {
	// Client must name no dataset.
	Client *client.Client
	// Dataset is where this run's lines go. If it is empty, the token chooses.
	Dataset string
	// Token is the client's, and TokenFile is where it was read from, if from a file.
	Token, TokenFile string
	// Redirect names a destination whose waiting lines go to this run's instead.
	Redirect string
	// Reconnect, if set, is called when the token is refused. It returns a
	// client with the token that its file holds by then.
	Reconnect func() (*client.Client, error)
	// Inputs are files, globs and pipes. "-" is Stdin, which must be a file or never block.
	Inputs []string
	Stdin  io.Reader
	Follow bool
	// StateDir holds the progress. If Shared is set, other runs and other
	// clusters may use it too, and each cluster gets a directory below it.
	StateDir string
	Shared   bool
	// Fields are added to each line, unless their value is empty.
	Fields []line.Field
	// HostNamed says that the user chose the host among them. Otherwise it serves only lines that name none.
	HostNamed bool
	// Pods, if set, adds to the fields of each line from a pod's log.
	Pods PodFields
	// Skipped are the containers whose logs are not read.
	Skipped Containers
	// Zone is the zone of times that name none. Nil means UTC.
	Zone *time.Location
	// ZoneNamed says that the user chose it.
	ZoneNamed bool
	Join      bool
	// TimeField and TimeLayout, if set, say where times are and how they are spelled.
	TimeField  string
	TimeLayout *stamp.Layout
	// Records names the members, besides "Records", whose lists are split into lines.
	Records []string
	// Encoding is that of inputs with no byte-order mark. Nil means UTF-8, with a notice about any that is not.
	Encoding encoding.Encoding
	// OutboxBytes is the size at which reading waits for sending.
	OutboxBytes int64
	// Notice, which may be called from any goroutine, gets what the user should know.
	Notice func(string)
	// Progress, if set, is called often.
	Progress func(Progress)

	spelling Spelling // as given to Spell
	// grace is stopGrace, unless a test lengthens it.
	grace time.Duration
	// short makes a test's disk count as too small for a spool that is kept whole.
	short bool
	// packedBytes is maxPackedBytes, unless a test lowers it.
	packedBytes int64
}

// Progress is how far a run has come.
type Progress struct {
	Saved int64 // lines acknowledged in this run
	// Read and Total are the files' bytes, including those of earlier runs.
	Read, Total int64
	Unsent      int64 // bytes in the outbox
	StateDir    string
}

type shipper struct {
	Config
	link      *link
	batch     *batch
	tracker   *tracker
	pipes     []*pipe
	leftovers []leftover
	report    *reporter
	wake      chan struct{}
}

func newShipper(config Config) *shipper {
	config.OutboxBytes = cmp.Or(config.OutboxBytes, DefaultOutboxBytes)
	report := &reporter{tell: config.Notice, problems: map[string]string{}, told: map[string]bool{}}
	link := &link{reconnect: config.Reconnect, follow: config.Follow, notice: report.notice, to: config.destination(), redirect: config.Redirect}
	link.client.Store(config.Client)
	return &shipper{Config: config, report: report, link: link, wake: make(chan struct{}, 1)}
}

// Run ships until every input has been saved or, with Follow, until ctx ends.
// A later run with the same state goes on where this one stopped.
func Run(ctx context.Context, config Config) (Progress, error) {
	if len(config.Fields) >= parse.MaxFields {
		return Progress{}, fmt.Errorf("at most %d fields can be added, counting the host", parse.MaxFields-1)
	}
	s := newShipper(config)
	files, pipes, err := s.sortInputs()
	if err != nil {
		return Progress{}, err
	}
	root := s.StateDir
	if s.Shared {
		cluster, err := s.link.clusterID(ctx)
		if err != nil {
			return Progress{}, err
		}
		root = filepath.Join(root, "cluster-"+url.PathEscape(cluster))
	}
	ids := s.addPipes(pipes)
	defer s.closePipes()
	locked, err := s.begin(ctx, root, files, ids)
	for isDiskFull(err) {
		saved := s.link.saved.Load()
		if failure := s.sendFreeOutboxes(ctx, root); failure != nil || s.link.saved.Load() == saved {
			return Progress{Saved: s.link.saved.Load()}, errors.Join(err, failure)
		}
		locked, err = s.begin(ctx, root, files, ids)
	}
	if err != nil {
		return Progress{}, err
	}
	defer locked.Close()
	defer s.tracker.close()
	if err := s.openPipes(ids); err != nil {
		return Progress{}, err
	}
	if s.Shared {
		s.leftovers, err = s.openLeftovers(ctx, root, ids)
		for _, l := range s.leftovers {
			defer l.lock.Close()
		}
		if err != nil {
			return Progress{}, err
		}
	}
	s.leftovers = append(s.leftovers, leftover{outboxes: s.batch.others, stream: s.batch.state.Stream})
	err = s.run(ctx)
	for _, doubts := range s.batch.doubts() {
		doubts.tellTotals(s.report)
	}
	return s.progress(), err
}

// begin locks a state directory, and opens it. Each step needs room on the disk.
func (s *shipper) begin(ctx context.Context, root string, files patterns, ids map[identity]bool) (*os.File, error) {
	locked, dir, err := lock(ctx, root, s.Shared && len(files) == 0, ids, s.report)
	if err != nil {
		return nil, err
	}
	s.settlePipes(dir, ids)
	err = s.recoverSpools(ctx, dir, ids)
	if err == nil {
		err = s.open(dir, files)
	}
	if err != nil {
		locked.Close()
		return nil, err
	}
	return locked, nil
}

// sortInputs tells files from pipes, and catches mistakes before anything is sent.
func (s *shipper) sortInputs() (files patterns, pipes []string, _ error) {
	for _, input := range s.Inputs {
		info, err := os.Stat(input)
		switch {
		case input == "-", err == nil && !info.IsDir() && !info.Mode().IsRegular(), input == "/dev/stdin":
			if !slices.Contains(pipes, input) {
				pipes = append(pipes, input)
			}
			continue
		case err == nil && info.IsDir():
			return nil, nil, fmt.Errorf("%s is a directory: name its files, as in '%s'", input, filepath.Join(input, "*.log"))
		case err != nil && namedClass.MatchString(input):
			return nil, nil, fmt.Errorf("%s has a named class: list its characters, as in [0-9]", input)
		}
		path, failure := filepath.Abs(input)
		if failure != nil {
			return nil, nil, failure
		}
		if filepath.Base(path) == anyDepth {
			path = filepath.Join(path, "*")
		}
		unreadable := false // The first scan reports it.
		switch {
		case len(newListing(func(string, error) { unreadable = true }).expand(path)) > 0, unreadable:
		case s.Follow:
			s.report.notice("waiting for %s to appear", input)
		default:
			return nil, nil, cmp.Or(err, os.ErrNotExist)
		}
		files = append(files, path)
	}
	return files, pipes, nil
}

func (s *shipper) open(dir string, files patterns) error {
	b, err := newBatch(dir, &s.Config, s.link.to, s.report)
	if err != nil {
		return err
	}
	s.batch, s.tracker = b, &tracker{patterns: files, skipped: s.Skipped, follow: s.Follow, fields: s.Fields, encoding: s.Encoding, patience: copyPatience, batch: b, report: s.report}
	s.tracker.stateDir, _ = filepath.Abs(s.StateDir) // It has just been read.
	s.tracker.restore(b.state)
	b.describe = s.tracker.describe
	// Also when nothing is new: what was just read may never have been synced.
	return b.state.save(dir)
}

// addPipes returns the identities of those that a killed run may have left in the middle of a line.
func (s *shipper) addPipes(names []string) map[identity]bool {
	ids := map[identity]bool{}
	for _, name := range names {
		p := newPipe(name, &s.Config, "", s.wake)
		if id, ok := p.identity(); ok {
			ids[id] = true
		}
		s.pipes = append(s.pipes, p)
	}
	return ids
}

// closePipes is for a run that fails before it reads them.
func (s *shipper) closePipes() {
	for _, p := range s.pipes {
		if p.opened != nil {
			p.opened.Close()
		}
	}
}

// openPipes puts what a killed run had taken from each pipe ahead of anything new.
func (s *shipper) openPipes(ids map[identity]bool) error {
	resumed, _, err := s.batch.sortSpools(ids)
	for _, p := range s.pipes {
		id, _ := p.identity()
		p.dir, p.resumed = s.batch.dir, resumed[id]
		delete(resumed, id)
		if p.resumed != nil {
			err = errors.Join(err, p.resumed.redirect(s.link.to))
		}
	}
	return err
}

func (s *shipper) run(ctx context.Context) error {
	// Sending outlives ctx by a little, so that a stop leaves no lines behind.
	sending, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	group, sending := errgroup.WithContext(sending)
	group.Go(func() error { return s.link.sendAll(sending, s.batch.outbox, s.batch.state.Stream) })
	for _, l := range s.leftovers {
		group.Go(func() error { return l.send(sending, s.link) })
	}
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	defer context.AfterFunc(sending, stopReading)()
	for _, p := range s.pipes {
		p.start(p.pumpAll)
	}

	err := s.read(reading)
	stopped := reading.Err() != nil
	if err == nil {
		err = s.finish()
	}
	for _, p := range s.pipes {
		p.abandon()
	}
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cmp.Or(s.grace, stopGrace), stopSending) })()
	if isDiskFull(err) { // sending makes room for the next run
		defer time.AfterFunc(cmp.Or(s.grace, stopGrace), stopSending).Stop()
	}
	for (err == nil || isDiskFull(err)) && s.unsent() > 0 && sending.Err() == nil {
		s.wait(sending, pollEvery, s.batch.outbox.changed)
	}
	stopSending()
	if failure := group.Wait(); !errors.Is(failure, context.Canceled) {
		err = errors.Join(err, failure)
	}
	if err != nil {
		return err
	}
	return s.owed(stopped)
}

// unsent returns the bytes of the requests that this run has yet to send.
func (s *shipper) unsent() int64 {
	bytes := s.batch.outbox.bytes.Load()
	for _, l := range s.leftovers {
		for _, o := range l.outboxes {
			bytes += o.bytes.Load()
		}
	}
	return bytes
}

func (s *shipper) pipeFailed() bool {
	return slices.ContainsFunc(s.pipes, func(p *pipe) bool { return p.ended && p.err != nil })
}

// read fills the outbox until the inputs or ctx end.
func (s *shipper) read(ctx context.Context) error {
	var refused bool // a source has had no room in this round
	room := func(fields []line.Field) bool {
		has := s.batch.outbox.hasRoomFor(sourceOf(fields), s.OutboxBytes) && ctx.Err() == nil
		refused = refused || !has
		return has
	}
	var nextScan time.Time
	for ctx.Err() == nil {
		if now := time.Now(); !now.Before(nextScan) {
			if err := s.tracker.scan(); err != nil {
				return err
			}
			for _, name := range s.tracker.pipes {
				if !slices.ContainsFunc(s.pipes, func(p *pipe) bool { return p.name == name }) {
					p := newPipe(name, &s.Config, s.batch.dir, s.wake)
					p.start(p.pumpAll)
					s.pipes = append(s.pipes, p)
				}
			}
			// With thousands of files, scan less often rather than burn a core.
			took := time.Since(now)
			nextScan = now.Add(max(min(50*took, 2*time.Second), 5*took, pollEvery))
			if !s.Follow {
				nextScan = now.Add(24 * time.Hour)
			}
		}
		refused = false
		more, err := s.tracker.readRound(room)
		open := false
		for _, p := range s.pipes {
			for turn, arrived := 0, true; err == nil && arrived && room(p.config.Fields) && turn < turnBytes/pipeChunkBytes; turn++ {
				arrived, err = p.readOnce(s.batch, s.report)
			}
			open, more = open || !p.ended, more || len(p.chunks) > 0 && room(p.config.Fields)
		}
		if err == nil && time.Since(s.batch.committed) >= commitEvery {
			err = s.batch.commit()
		}
		if err != nil {
			return err
		}
		switch {
		case s.Follow && s.pipeFailed(): // its writer would wait for ever, unless a supervisor starts ship again
			return nil
		case more:
			s.show()
		case refused:
			s.wait(ctx, pollEvery, s.batch.outbox.changed)
		case open, s.Follow && len(s.tracker.patterns) > 0:
			for _, doubts := range s.batch.doubts() {
				doubts.tellNew(s.report)
			}
			// Reading any sooner than the next commit would send nothing sooner.
			s.wait(ctx, max(pollEvery, commitEvery-time.Since(s.batch.committed)), s.wake)
		case len(s.tracker.abandoned) > 0, len(s.tracker.moving) > 0: // rotated while it was being read
			nextScan = time.Time{}
		case s.tracker.undecided:
			s.wait(ctx, pollEvery, nil)
			nextScan = time.Time{}
		default:
			return nil
		}
	}
	return nil
}

// finish commits what has been read. Files keep their unfinished lines for the next run.
func (s *shipper) finish() error {
	// The signal that stops a pipeline reaches the writer too, which may have last words.
	deadline := time.Now().Add(quietAfter)
	for _, p := range s.pipes {
		p.whole = p.ended
		if p.isFile() {
			p.stop()
		}
	}
	for open := true; open; {
		arrived, late := false, time.Now().After(deadline)
		open = false
		for _, p := range s.pipes {
			if late {
				p.stop()
			}
			more, err := p.readOnce(s.batch, s.report)
			if err != nil {
				return err
			}
			open, arrived = open || !p.ended, arrived || more
		}
		if open && !arrived {
			s.wait(context.Background(), pollMillis*time.Millisecond, s.wake)
		}
	}
	s.tracker.judgeCutShort()
	for path := range s.tracker.cutShort {
		s.report.notice("%s is still being written, and its end waits for the next run", path)
	}
	for _, f := range s.tracker.files {
		if f.caughtUp {
			if err := f.deliver(s.batch, f.window, parse.Quiet); err != nil {
				return err
			}
			if f.held > 0 && !f.broken {
				s.report.notice("the last line of %s is still being written, and waits for the next run", f.path)
			}
		}
		s.tracker.reportLeftWriter(f)
		was := f.Pending
		_ = f.stat() // failing that, the last scan's look stands
		f.notePending()
		s.batch.dirty = s.batch.dirty || f.Pending != was || !f.Lost.IsZero()
	}
	return s.batch.commit()
}

func (s *shipper) wait(ctx context.Context, d time.Duration, event <-chan struct{}) {
	s.show()
	select {
	case <-ctx.Done():
	case <-event:
	case <-time.After(d):
	}
}

func (s *shipper) show() {
	if s.Progress != nil {
		s.Progress(s.progress())
	}
}

func (s *shipper) progress() Progress {
	read, total := s.tracker.progress()
	return Progress{Saved: s.link.saved.Load(), Read: read, Total: total, Unsent: s.unsent(), StateDir: s.batch.dir}
}
