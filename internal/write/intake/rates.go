package intake

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

const (
	// rateCredit is how much unused time a token may catch up on.
	rateCredit = time.Second
	// rateRecheck is how soon a sender that is too far behind to queue notices room, or a new rate.
	rateRecheck = 250 * time.Millisecond
	// rateQueue is how far ahead turns are given out. A token that owes more waits without one.
	rateQueue = 2 * time.Second
)

// tokenRates slows the senders whose tokens have a rate. A request's true size is known only once it
// has been read, so a token pays for it afterwards, and its next request waits. It is safe for concurrent use.
type tokenRates struct {
	mu       sync.Mutex
	accounts map[string]rateAccount
}

type rateAccount struct {
	bytesPerSecond uint64
	// paidAt is when the rate will have covered all that the token has sent.
	paidAt time.Time
}

// charge adds bytes to a token's account, and returns how long the rate takes to cover what
// it owed before. If that is over patience, nothing is added. A new rate starts a new account.
func (r *tokenRates) charge(token string, bytesPerSecond uint64, bytes int, now time.Time, patience time.Duration) (wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	account := r.accounts[token]
	if idle := now.Add(-rateCredit); account.bytesPerSecond != bytesPerSecond || account.paidAt.Before(idle) {
		account = rateAccount{bytesPerSecond, idle}
	}
	wait = account.paidAt.Sub(now)
	if wait <= patience {
		account.paidAt = account.paidAt.Add(time.Duration(float64(bytes) / float64(bytesPerSecond) * float64(time.Second)))
	}
	if r.accounts == nil {
		r.accounts = map[string]rateAccount{}
	}
	r.accounts[token] = account
	return wait
}

// awaitRate holds a sender back until its token may send again, and charges it that many bytes.
// The sender holds no memory meanwhile, so nobody else waits for it.
func (s *Service) awaitRate(ctx context.Context, sender string, bytes int) (charged int, err error) {
	token := s.config.Token(sender)
	for rate := s.config.Rate(token); rate != 0; rate = s.config.Rate(token) {
		wait := s.rates.charge(token, rate, bytes, time.Now(), rateQueue)
		hasTurn := wait <= rateQueue
		if !hasTurn {
			wait = rateRecheck
		}
		if wait > 0 {
			s.metrics.tokenSlowed.WithLabelValues(token).Add(wait.Seconds())
			sleep.For(ctx, wait)
		}
		if ctx.Err() != nil {
			if hasTurn {
				s.chargeRate(sender, -bytes)
			}
			return 0, fmt.Errorf("the token %s is over its rate of %d bytes a second", token, rate)
		}
		if hasTurn {
			return bytes, nil
		}
	}
	return 0, nil
}

// isOverRate reports whether a sender would have to wait in awaitRate.
func (s *Service) isOverRate(sender string) bool {
	token := s.config.Token(sender)
	rate := s.config.Rate(token)
	return rate != 0 && s.rates.charge(token, rate, 0, time.Now(), 0) > 0
}

// chargeRate corrects what a sender's token has been charged.
func (s *Service) chargeRate(sender string, bytes int) {
	const anyDebt = 1<<63 - 1
	token := s.config.Token(sender)
	if rate := s.config.Rate(token); rate != 0 {
		s.rates.charge(token, rate, bytes, time.Now(), anyDebt)
	}
}
