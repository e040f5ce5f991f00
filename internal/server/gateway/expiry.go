package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"maps"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/base/throttle"
)

const (
	// expiryNotice is how long before its end a sender's certificate is reported.
	expiryNotice = 30 * 24 * time.Hour
	// expiryMemory is how long a certificate is reported after its last use, and how often it is logged.
	expiryMemory = 24 * time.Hour
)

// expiryWatch reports the senders whose certificates are about to run out, or have.
type expiryWatch struct {
	log      *slog.Logger
	refusals *throttle.Limiter

	mu sync.Mutex
	// expiring is keyed by the certificate's ID, so it is no larger than the certificates issued.
	expiring map[string]certificateUse
}

type certificateUse struct{ last, logged time.Time }

func newExpiryWatch(log *slog.Logger, metrics prometheus.Registerer) *expiryWatch {
	w := &expiryWatch{log: log, refusals: throttle.New(0.1, 5), expiring: map[string]certificateUse{}}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlight_expiring_sender_certificates",
		Help: "Senders' certificates that were used in the last day, and run out within 30 days or have run out. The log names them.",
	}, w.count)
	return w
}

func (w *expiryWatch) count() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.expiring, func(_ string, use certificateUse) bool { return time.Since(use.last) > expiryMemory })
	return float64(len(w.expiring))
}

// used notes that a sender showed a certificate of this cluster's.
func (w *expiryWatch) used(cert *x509.Certificate, addr net.Addr) {
	now := time.Now()
	if cert.NotAfter.Sub(now) > expiryNotice {
		return
	}
	grant := creds.SenderGrant(cert)
	w.mu.Lock()
	use := w.expiring[grant.ID]
	due := now.Sub(use.logged) >= expiryMemory
	if due {
		use.logged = now
	}
	use.last = now
	w.expiring[grant.ID] = use
	w.mu.Unlock()
	if due {
		w.log.Warn("a sender's certificate is running out", "name", grant.Name, "id", grant.ID, "address", addr.String(), "expires", cert.NotAfter)
	}
}

// refused notes a failed handshake. An expired certificate counts only if this cluster signed it.
func (w *expiryWatch) refused(err error, addr net.Addr, authority *x509.CertPool) {
	failure, ok := errors.AsType[*tls.CertificateVerificationError](err)
	if !ok || !w.refusals.Allow() {
		return
	}
	w.log.Warn("a sender's certificate was refused", "address", addr.String(), "error", failure.Err.Error())
	cert := failure.UnverifiedCertificates[0]
	whileValid := x509.VerifyOptions{Roots: authority, CurrentTime: cert.NotAfter, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := cert.Verify(whileValid); err == nil {
		w.used(cert, addr)
	}
}
