package serve

import (
	"math"
	"time"
)

// unsettle fits the world to the fleet of release 0.6.0, until some time. That has trains, cheaper searches and less stolen time,
// but each machine's speed keeps changing. journal/searching/passing-queues.md says which of these figures were measured, and which are guesses.
func (w *hostedWorld) unsettle(until time.Duration) {
	const (
		meanRobbed, redrawAfter = 0.025, 2 * time.Second
		pausedShare, meanPause  = 0.01, 80 * time.Millisecond
	)
	w.trains, w.packet = true, modelPacket/2
	w.warmCost, w.popularCost, w.newCost = 700*time.Microsecond, 2500*time.Microsecond, time.Millisecond
	for _, node := range w.nodes {
		h, usual := w.machines[node], min(meanRobbed*w.aboutOne(1.3), 1)
		h.robbed, h.ingest, node.slowness = usual, 0.14, w.aboutOne(0.1)*(1+2*usual)
		for at := time.Duration(0); at < until; at += w.exponential(redrawAfter) {
			robbed := min(usual*w.aboutOne(0.7), 1)
			w.after(at, func() { h.robbed = robbed })
		}
		running := time.Duration(float64(meanPause) / min(pausedShare*usual/meanRobbed, 0.4))
		for at := w.exponential(running); at < until; at += w.exponential(running) {
			pause := w.exponential(meanPause)
			w.after(at, func() { h.pausedUntil = w.now + pause })
			at += pause
		}
		w.recur(h, 4*time.Second, 200*time.Millisecond, 0.4, until)    // collections
		w.recur(h, 10*time.Second, 1500*time.Millisecond, 0.25, until) // seals and merges
	}
}

// recur has some work take a share of a machine, again and again.
func (w *hostedWorld) recur(h *hostedMachine, every, lasts time.Duration, share float64, until time.Duration) {
	for at := time.Duration(w.rng.Float64() * float64(every)); at < until; at += time.Duration((0.5 + w.rng.Float64()) * float64(every)) {
		w.after(at, func() { h.ingest += share })
		w.after(at+lasts, func() { h.ingest -= share })
	}
}

func (w *hostedWorld) aboutOne(spread float64) float64 {
	return math.Exp(spread*w.rng.NormFloat64() - spread*spread/2)
}

func (w *hostedWorld) exponential(mean time.Duration) time.Duration {
	return time.Duration(w.rng.ExpFloat64() * float64(mean))
}
