package gateway

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/base/connlimit"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// openSenderPorts listens for the protocols that have ports of their own, and
// returns a function to serve each. gRPC carries a token. Syslog and RELP
// cannot, so their senders show a certificate.
func openSenderPorts(env *member.Env, config Config, senders *intake.Service) (servers []func(context.Context) error, err error) {
	byToken := func(p intake.Peer) (guard.Principal, error) {
		return env.Guard.Authorize(p.Authorization, creds.Ingest)
	}
	expiry := newExpiryWatch(env.Log, env.Metrics)
	byCertificate := func(p intake.Peer) (guard.Principal, error) {
		who, err := env.Guard.AuthorizeSender(*p.TLS)
		if err == nil {
			expiry.used(p.TLS.PeerCertificates[0], p.Addr)
		}
		return who, err
	}

	var opened []net.Listener
	for _, protocol := range []struct {
		addr      string
		serve     func(context.Context, intake.Port) error
		tls       func(*creds.Member) *tls.Config
		authorize func(intake.Peer) (guard.Principal, error)
	}{
		{config.OTLPListen, senders.ServeGRPC, (*creds.Member).PublicTLS, byToken},
		{config.SyslogListen, senders.ServeSyslog, (*creds.Member).SenderTLS, byCertificate},
		{config.RELPListen, senders.ServeRELP, (*creds.Member).SenderTLS, byCertificate},
	} {
		if protocol.addr == "" {
			continue
		}
		var port intake.Port
		port.Listener, err = env.Listen(protocol.addr)
		if err != nil {
			for _, listener := range opened {
				listener.Close()
			}
			return nil, err
		}
		port.Listener = connlimit.Bound(env.PaceAccepts(port.Listener), maxConnections)
		opened = append(opened, port.Listener)
		port.Watch = func(ctx context.Context, p intake.Peer) (context.Context, func()) {
			who, _ := byToken(p) // Without credentials anybody may write, and a refusal leaves no access.
			return env.Guard.Watch(ctx, who)
		}
		if env.Credentials != nil {
			port.TLS = env.PaceHandshakes(protocol.tls(env.Credentials))
			port.HandshakeFailed = func(addr net.Addr, err error) { expiry.refused(err, addr, port.TLS.ClientCAs) }
			port.Authorize = func(p intake.Peer) (string, error) {
				who, err := protocol.authorize(p)
				return guard.CallerName(who.Grant(), p.Addr.String()), err
			}
			port.Watch = func(ctx context.Context, p intake.Peer) (context.Context, func()) {
				who, _ := protocol.authorize(p) // Watch ends at once for a grant that has just been revoked
				return env.Guard.Watch(ctx, who)
			}
		}
		servers = append(servers, func(ctx context.Context) error { return protocol.serve(ctx, port) })
	}
	return servers, nil
}
