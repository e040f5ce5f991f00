package intake

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/shardlight/shardlight/internal/base/connlimit"
	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

const (
	// idleBufferBytes is all that a quiet connection holds.
	idleBufferBytes = 4 << 10
	// busyBufferBytes is the most that one round reads, unless a frame is larger.
	busyBufferBytes = 1 << 20
	// frameTimeout is how long a frame beyond idleBufferBytes may take to arrive.
	frameTimeout = time.Minute
	// A round reads for readStep at a time. Its pauses add up to under twice longestPause.
	readStep     = 2 * time.Millisecond
	longestPause = 200 * time.Millisecond
	// replyWithin is the longest that a rate holds a sender that awaits replies. rsyslog sends its messages again after 90 s of silence.
	replyWithin = 45 * time.Second
)

// linger is how a round waits for more messages.
type linger struct {
	first       time.Duration
	enoughBytes int
	// awaitsReplies says that a silent sender may be waiting for the round to end.
	awaitsReplies bool
}

// session is one syslog or RELP connection. It works in rounds: read what has
// arrived, and save it. Nothing is read meanwhile, which slows the sender.
type session struct {
	service  *Service
	port     Port
	protocol string
	linger   linger
	conn     net.Conn
	peer     Peer
	host     string
	sender   string // the name under which it shares memory and turns
	// dataset is where the next round will probably go, or "" if its quota is not to hold the round back.
	dataset string
	habits  *habits
	// stream and round keep the connection's lines in order. They also key
	// each round, so that saving it again cannot repeat a line.
	stream string
	round  uint64
	// streams says that the sender last went on without waiting for a reply.
	streams bool
	// forced says that the round did not wait for its turn. It is not charged, or the debt could grow without end, and nobody would get one.
	forced bool
	// spool comes before the rest of conn, and was last filled at spooled.
	spool   spool
	spooled time.Time
	// hungUp says that the sender has closed the connection, and failed that the connection broke first.
	hungUp, failed bool
	// stopping ends when the gateway stops, and saving drainTimeout later, or when the sender is revoked.
	stopping, saving context.Context
}

// frameHandler deals with the whole frames in data, and returns their length.
// With last set, no more will come.
type frameHandler func(c *session, data string, last bool) (int, error)

var errClosed = errors.New("the sender closed the session")

func (s *Service) serveSessions(ctx context.Context, port Port, protocol string, linger linger, newHandler func() frameHandler) error {
	saving, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(drainTimeout, cancel) })()
	return port.serveConnections(ctx, s.config.Log, func(conn net.Conn, peer Peer) {
		c := &session{service: s, port: port, protocol: protocol, linger: linger, conn: conn, peer: peer, stream: rand.Text(), habits: new(habits), stopping: ctx, saving: saving}
		c.host, _, _ = net.SplitHostPort(peer.Addr.String())
		if err := c.run(newHandler()); err != nil && !errors.Is(err, errClosed) {
			s.config.Log.Warn("closed a sender's connection", "protocol", protocol, "sender", peer.Addr.String(), "error", err)
		}
	})
}

// run reads rounds until the connection ends.
func (c *session) run(handle frameHandler) error {
	sender, err := c.authorize()
	if err != nil {
		return err
	}
	c.spool = spool{dir: c.service.config.Dir, space: vfs.OS.Space, all: &c.service.spooled, token: c.service.config.Token(sender)}
	c.spooled = time.Now()
	defer c.spool.close()
	defer connlimit.MarkAdmitted(c.conn)()
	saving, stop := c.port.watch(c.saving, c.peer)
	defer stop()
	c.saving = saving
	defer context.AfterFunc(c.saving, func() { c.conn.Close() })()
	defer context.AfterFunc(c.stopping, func() { _ = c.conn.SetReadDeadline(time.Now()) })()
	held := make([]byte, 0, idleBufferBytes)
	size := c.linger.enoughBytes
	for last := false; !last; {
		_ = c.conn.SetReadDeadline(time.Time{}) // a broken connection shows in Read
		last = c.stopping.Err() != nil
		if !last {
			held, err = c.read(held)
			last = err != nil
		}
		if len(held) == 0 {
			continue
		}
		held, size, last, err = c.runRound(held, size, handle)
		if err != nil {
			return err
		}
	}
	return nil
}

// runRound returns what is left unhandled, and the size to start the next round with.
func (c *session) runRound(held []byte, size int, handle frameHandler) (_ []byte, next int, last bool, err error) {
	sender, err := c.authorize()
	if err != nil {
		return nil, 0, true, err
	}
	c.sender = sender
	if layout := c.service.config.Map(); layout != nil {
		to, _ := chooseDataset(layout.Settings, c.service.config.Access(c.saving), naming{}) // Saving reports any refusal.
		c.dataset = to.dataset
		if c.service.isOverQuota(c.dataset) && c.service.hasRoomElsewhere(c.habits, "") {
			c.dataset = ""
		}
	}
	if err := c.makeRoom(); err != nil {
		return nil, 0, true, err
	}
	overRate := !c.keepToRate()
	c.forced = overRate
	if rate := c.rate(); rate != 0 {
		// The wait after a round is then short. A RELP sender that hears nothing for long sends its messages again.
		size = min(size, bufferBytes(int(min(max(rate, 2*idleBufferBytes), busyBufferBytes))))
	}
	memory, err := c.service.admit(c.saving, flowOf(sender, size), size+normal.WorkingBytes(size))
	for err != nil && c.pause() {
		memory, err = c.service.admit(c.saving, flowOf(sender, size), size+normal.WorkingBytes(size))
	}
	if err != nil {
		return nil, 0, true, err
	}
	defer memory.close()
	data, _ := memory.buffer(c.saving, size) // admitted, so it cannot fail
	data = append(data, held...)
	defer func() { memory.free(data) }()

	progress := time.Now()
	for {
		// A sender that is over its rate must wait between rounds, where it holds no memory. So its
		// frame is finished in steps, the last of which leaves no more than held has room for.
		room := cap(data)
		if overRate && c.stopping.Err() == nil {
			room = min(room, len(data)+cap(held)-1)
		}
		gathered, ended := c.gather(data[:len(data):room])
		data = data[:len(gathered)]
		stuck := time.Since(progress) > frameTimeout
		last = ended || stuck || c.stopping.Err() != nil && len(data) < room
		next = min(max(bufferBytes(2*len(data)), c.linger.enoughBytes), busyBufferBytes)
		var used int
		used, err = handle(c, scan.String(data), last)
		if err != nil || last {
			return nil, 0, true, err
		}
		data = data[:copy(data, data[used:])]
		if len(data) < cap(held) {
			return append(held[:0], data...), next, false, nil
		}
		if used > 0 {
			overRate = c.isOverRate()
			c.forced = c.forced && overRate
			progress = time.Now()
		}
		if len(data) == cap(data) {
			asked := time.Now()
			larger, err := memory.buffer(c.saving, 2*cap(data))
			for err != nil && c.pause() {
				larger, err = memory.buffer(c.saving, 2*cap(data))
			}
			if err != nil {
				return nil, 0, true, err
			}
			progress = progress.Add(time.Since(asked)) // The wait is not the sender's doing.
			larger = append(larger, data...)
			memory.free(data)
			data = larger
		}
	}
}

// rate returns the lower of the token's rate and the dataset's quota, in bytes a second, or 0 if there is neither.
func (c *session) rate() uint64 {
	own, quota := c.service.config.Rate(c.service.config.Token(c.sender)), uint64(math.Ceil(c.service.quotaOf(c.dataset).BytesPerSecond()))
	return min(cmp.Or(own, quota), cmp.Or(quota, own))
}

func (c *session) isOverRate() bool {
	return c.service.isOverRate(c.sender) || c.service.isOverQuota(c.dataset)
}

// keepToRate waits while the sender is over its rate or quota. It reports false if a round must
// come all the same: the sender is owed a reply, or the gateway is stopping and saves what it has read.
func (c *session) keepToRate() bool {
	ctx := c.stopping
	if c.linger.awaitsReplies && c.rate() != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, replyWithin)
		defer cancel()
	}
	_, err := c.service.awaitRate(ctx, c.sender, 0)
	if err == nil {
		_, err = c.service.awaitQuota(ctx, c.dataset, 0)
	}
	return err == nil
}

// gather reads on for as long as more keeps coming, with pauses that double. A
// trickle would otherwise cost a wake-up, and perhaps a batch, for each line.
func (c *session) gather(data []byte) (_ []byte, ended bool) {
	for pause := c.linger.first; ; pause *= 2 {
		_ = c.conn.SetReadDeadline(time.Now().Add(readStep))
		before := len(data)
		var err error
		for err == nil && len(data) < cap(data) {
			data, err = c.read(data)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return data, err != nil
		}
		silent := len(data) == before && (pause > c.linger.first || c.linger.awaitsReplies && !c.streams)
		if pause == 2*c.linger.first {
			c.streams = !silent
		}
		if silent || len(data) >= c.linger.enoughBytes || pause > longestPause || c.stopping.Err() != nil {
			return data, false
		}
		time.Sleep(pause)
	}
}

// read appends to data, within its capacity. A reset is reported to one read only, and
// looks like a clean end to the next, so read remembers which came first.
func (c *session) read(data []byte) ([]byte, error) {
	from := io.Reader(c.conn)
	if !c.spool.isEmpty() {
		// The sender will send these again. To save them now would leave it a window of replies, of which rsyslog reads few once the connection has closed.
		if c.stopping.Err() != nil {
			return data, c.stopping.Err()
		}
		from = &c.spool
	}
	n, err := from.Read(data[len(data):cap(data)])
	if errors.Is(err, io.EOF) {
		c.hungUp = !c.failed
	} else if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.failed = true
	}
	return data[:len(data)+n], err
}

// authorize waits out a guard that is not ready yet.
func (c *session) authorize() (string, error) {
	for {
		sender, refused := c.port.authorize(c.peer)
		if refused == nil {
			return sender, nil
		}
		if refused.status != http.StatusServiceUnavailable || !c.pause() {
			c.service.metrics.refused(c.protocol, c.host, refused)
			return "", refused
		}
	}
}

// pause waits before another try, and reports whether there is time for one.
func (c *session) pause() bool {
	select {
	case <-c.saving.Done():
		return false
	case <-time.After(200 * time.Millisecond):
		return true
	}
}

// save tries until the records are saved or ctx ends. The sender cannot be told
// to try again, or would repeat lines if it were.
func (c *session) save(ctx context.Context, data string, decode func(*normal.Builder, string) error) error {
	c.round++
	now, err := c.service.config.Now(ctx)
	if err != nil {
		return retry(ingest.ErrUnavailable)
	}
	clock := stamp.Context{Zone: c.service.config.SyslogZone, Near: now}
	j := &job{protocol: c.protocol, sender: c.sender, params: params{key: c.stream, clock: clock, stream: c.stream, sequence: c.round}, local: true, hold: longHold, decode: decode}
	j.habits, j.queued = c.habits, c.dataset != ""
	if c.forced {
		j.charged, j.quotaCharged = len(data), len(data)
	}
	for {
		err := c.service.direct(ctx, j)
		if err == nil {
			_, err = c.service.save(ctx, j, time.Now(), data)
		}
		if err == nil {
			return nil
		}
		refused := refusalOf(err)
		c.service.metrics.refused(c.protocol, c.sender, refused)
		if refused.status != http.StatusServiceUnavailable || !c.pause() || ctx.Err() != nil {
			return err
		}
	}
}
