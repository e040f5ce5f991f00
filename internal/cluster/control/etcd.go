package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	keyPrefix   = "/shardlight/"
	mapKey      = keyPrefix + "map"
	settingsKey = keyPrefix + "settings"
	etcdTimeout = 3 * time.Second
	// revisionsKept bounds etcd's memory and disk: each revision is a whole map.
	revisionsKept = 64
	// snapshotEntries is fewer than a founding makes, so that every leader has a snapshot.
	// One that has none panics at a follower whose log is longer than its own: see divergence.
	snapshotEntries = 4
)

var (
	errEtcdUnusable = errors.New("this member's etcd data is of no use")
	errSuperseded   = errors.New("another controller has changed the map")
)

func init() {
	wal.SegmentSizeBytes = 4 << 20 // etcd preallocates two of these, by default of 64 MB
}

// etcd is a running etcd server. It has no client port: only the controller in
// the same process uses it.
type etcd struct {
	*embed.Etcd
	client   *clientv3.Client
	logLevel zap.AtomicLevel
	// closePort closes the port that is served for etcd, if one is.
	closePort func()
	// stalled is set for good once etcd has met a full disk.
	stalled atomic.Bool
	// testimony is nil until the member is a witness.
	testimony atomic.Pointer[msg.Testimony]
	heirloom  atomic.Pointer[msg.Heirloom]
}

func (m *Member) startEtcd(d decision) (_ *etcd, err error) {
	listen, err := url.Parse(m.listenURL)
	if err != nil {
		return nil, fatalError{err}
	}
	advertise, err := url.Parse(m.peerURL)
	if err != nil {
		return nil, fatalError{err}
	}
	c := embed.NewConfig()
	c.Name, c.Dir = m.env.Name, m.etcdDir()
	c.ListenPeerUrls, c.AdvertisePeerUrls = []url.URL{*listen}, []url.URL{*advertise}
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil
	c.TickMs, c.ElectionMs = 100, 1000
	c.SnapshotCount, c.SnapshotCatchUpEntries = snapshotEntries, revisionsKept
	c.MaxRequestBytes = 16 << 20
	c.MaxLearners = 8
	// The strict checks make a member that has just restarted wait 5 seconds.
	// Removing a member that is down, and adding a learner, never cost a quorum.
	c.StrictReconfigCheck = false
	logLevel := zap.NewAtomicLevel()
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(m.etcdLogger(logLevel))
	if credentials := m.env.Credentials; credentials != nil {
		certificate := filepath.Join(credentials.Dir, creds.MemberCertFile) // read at each handshake
		c.PeerTLSInfo = transport.TLSInfo{
			CertFile: certificate, KeyFile: certificate, TrustedCAFile: filepath.Join(credentials.Dir, creds.MemberCAFile),
			ClientCertAuth: true, ServerName: creds.MemberName, SkipClientSANVerify: true, CRLFile: credentials.RevokedFile(),
			AllowedHostnames: []string{credentials.PeerName()},
		}
		c.TlsMinVersion = "TLS1.3"
	}
	var port net.Listener
	if m.env.Credentials == nil {
		c.ListenPeerUrls = nil
		port, err = transport.NewListenerWithOpts(listen.Host, listen.Scheme, transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
		if err != nil {
			return nil, err
		}
	}

	c.InitialCluster = m.env.Name + "=" + m.peerURL // unused when there is data
	if d.entry != resume {
		var members []string
		for _, founder := range d.founding.Members {
			members = append(members, founder.Name+"="+founder.PeerURL)
			c.InitialClusterToken += founder.Nonce
		}
		c.InitialCluster = strings.Join(members, ",")
	}
	if d.entry != found {
		c.ClusterState = embed.ClusterStateFlagExisting
	}

	defer func() {
		if problem := recover(); problem != nil { // how etcd reports some kinds of damage
			err = fmt.Errorf("%w: %v", errEtcdUnusable, problem)
		}
		if err != nil && port != nil {
			port.Close()
		}
	}()
	server, err := embed.StartEtcd(c)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEtcdUnusable, err)
	}
	e := &etcd{Etcd: server, client: v3client.New(server.Server), logLevel: logLevel, closePort: func() {}}
	if port != nil {
		e.closePort = m.serveGuarded(port, advertise.Host, etcdhttp.NewPeerHandler(server.GetLogger(), server.Server))
	}
	return e, nil
}

// serveGuarded serves etcd's peers on a port with no TLS, where etcd itself would also answer any web page. It returns a function that stops it.
func (m *Member) serveGuarded(port net.Listener, advertised string, peers http.Handler) (stop func()) {
	guarded := m.env.Guard.Wrap(creds.Admin, peers)
	server := &http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: slog.NewLogLogger(m.env.Log.Handler(), slog.LevelDebug)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host == advertised { // The operator chose that name.
			r.Host = "localhost"
		}
		guarded.ServeHTTP(w, r)
	})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(port) }) // It ends when it is closed.
	return func() {
		server.Close()
		serving.Wait()
	}
}

// etcdLogger passes on errors alone. etcd warns at length of every peer that is
// down, which status already says.
func (m *Member) etcdLogger(level zap.AtomicLevel) *zap.Logger {
	encoding := zap.NewProductionEncoderConfig()
	encoding.TimeKey, encoding.EncodeTime, encoding.EncodeLevel = "time", zapcore.RFC3339NanoTimeEncoder, zapcore.CapitalLevelEncoder
	level.SetLevel(zapcore.ErrorLevel)
	if m.env.Log.Enabled(context.Background(), slog.LevelDebug) {
		level.SetLevel(zapcore.InfoLevel)
	}
	core := zapcore.NewCore(zapcore.NewJSONEncoder(encoding), zapcore.Lock(os.Stderr), level)
	return zap.New(routineFilter{core}, zap.WithFatalHook(startOver{m}), zap.WithPanicHook(startOver{m})).With(zap.String("member", m.env.Name), zap.String("part", "etcd"))
}

// routineFilter drops the errors that etcd logs whenever a member rejoins.
type routineFilter struct{ zapcore.Core }

func (f routineFilter) With(fields []zapcore.Field) zapcore.Core {
	return routineFilter{f.Core.With(fields)}
}

func (f routineFilter) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	for _, routine := range []string{"rejecting promote learner", "failed to update storage version", "cluster ID mismatch"} {
		if strings.Contains(entry.Message, routine) {
			return checked
		}
	}
	return f.Core.Check(entry, checked)
}

// handOver passes the leadership on, if this member has it and that is quick.
func (e *etcd) handOver() {
	others := e.Server.Cluster().Members()
	for _, i := range rand.Perm(len(others)) {
		if e.leading() && !others[i].IsLearner && others[i].ID != e.Server.MemberID() {
			ctx, cancel := context.WithTimeout(context.Background(), 250*time.Millisecond)
			_ = e.Server.MoveLeader(ctx, e.Server.Lead(), uint64(others[i].ID)) // it may be down
			cancel()
		}
	}
}

func (e *etcd) stop() {
	e.handOver()                            // etcd's own way waits many seconds when the others are stopping too
	e.logLevel.SetLevel(zapcore.PanicLevel) // etcd logs the closing of its own port as an error
	e.client.Close()
	e.Server.HardStop()
	e.closePort()
	e.Close()
}

func (e *etcd) leading() bool { return !e.stalled.Load() && e.Server.Leader() == e.Server.MemberID() }

func (e *etcd) voting() bool {
	self := e.Server.Cluster().Member(e.Server.MemberID())
	return !e.stalled.Load() && self != nil && !self.IsLearner
}

// voters returns the peer URL of each, by ID.
func (e *etcd) voters() map[uint64]string {
	voters := map[uint64]string{}
	for _, each := range e.Server.Cluster().Members() {
		if !each.IsLearner {
			voters[uint64(each.ID)] = each.PeerURLs[0]
		}
	}
	return voters
}

func (e *etcd) remove(ctx context.Context, member *membership.Member) error {
	if member.ID == e.Server.MemberID() {
		return fmt.Errorf("%s is the name of the leading control member", member.Name)
	}
	_, err := e.Server.RemoveMember(ctx, uint64(member.ID))
	return err
}

// confirmQuorum makes a read that a majority must vouch for.
func (e *etcd) confirmQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout*2/3)
	defer cancel()
	_, err := e.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(mapKey), CountOnly: true})
	return err
}

// load returns the committed map, which is nil before there is one, and the
// revision to pass to store. A damaged map is as good as none: the nodes have it.
func (e *etcd) load(ctx context.Context, options ...clientv3.OpOption) (*shardmap.Map, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	reply, err := e.client.Get(ctx, keyPrefix, append(options, clientv3.WithPrefix())...) // one read, so that the two keys agree
	if err != nil {
		return nil, 0, err
	}
	var layout, settings []byte
	var revision int64
	for _, entry := range reply.Kvs {
		switch string(entry.Key) {
		case mapKey:
			layout, revision = entry.Value, entry.ModRevision
		case settingsKey:
			settings = entry.Value
		}
	}
	m, err := shardmap.DecodeWithSettings(layout, settings)
	if errors.Is(err, shardmap.ErrDamagedMap) {
		err = nil
	}
	return m, revision, err
}

// peek returns this member's own copy of the map, which may be behind.
func (e *etcd) peek(ctx context.Context) (*shardmap.Map, error) {
	m, _, err := e.load(ctx, clientv3.WithSerializable())
	return m, err
}

// store commits m if the stored map is still that of the given revision.
func (e *etcd) store(ctx context.Context, m *shardmap.Map, withSettings bool, revision int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	puts := []clientv3.Op{clientv3.OpPut(mapKey, string(m.EncodeWithoutSettings()))}
	if withSettings {
		puts = append(puts, clientv3.OpPut(settingsKey, string(pb.Append(nil, &m.Settings))))
	}
	reply, err := e.client.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(mapKey), "=", revision)).
		Then(puts...).
		Commit()
	if err != nil {
		return 0, err
	}
	if !reply.Succeeded {
		return 0, errSuperseded
	}
	if reply.Header.Revision%revisionsKept == 0 {
		_, _ = e.client.Compact(ctx, reply.Header.Revision) // the next one makes up for a failure
	}
	return reply.Header.Revision, nil
}
