package replica

import "time"

const (
	// maxWriteBytes bounds the payloads that await a confirmation: over a minute
	// of a shard's usual traffic, or a second of all that a core can index.
	// Past it a write is refused as busy.
	maxWriteBytes = 32 << 20
	// writeOverhead is charged for each write, so that tiny ones are bounded too.
	writeOverhead = 512
	// maxReads bounds the searches that await a barrier, and maxServing the
	// peers' requests that await the disk. Past either, the answer is busy.
	maxReads   = 8192
	maxServing = 64

	// recentBatches is how many references are kept in memory: four seconds' worth
	// from a thousand small senders, so that a barrier seldom touches the store.
	recentBatches = 4096
	// maxListed references make a Listing of about 300 KB.
	maxListed = 8192
	// A Fetch names at most maxFetched batches, and its reply stops once it has
	// passed fetchBytes.
	maxFetched = 1024
	fetchBytes = 1 << 20
	// A segment is copied in parts of partBytes, if its first sampled batches
	// are all missing. Up to partsAhead of them wait to be written.
	partBytes  = 2 << 20
	partsAhead = 4
	sampled    = 64
	// farBehind is the most batches that a barrier will fetch, and maxLag the most that
	// a replica may lack and still confirm. Small batches raise both: see allowance.
	farBehind = 256
	maxLag    = 16
	// maxChain is how many incarnations a log remembers. A cursor into an older
	// one starts again from the beginning.
	maxChain = 64
)

const (
	// Pulls start at pullInterval. They slow to calmPullInterval while gateways
	// deliver every batch, and to idlePullInterval while there are none. A barrier
	// counts as a pull.
	pullInterval     = 500 * time.Millisecond
	calmPullInterval = 2 * time.Second
	idlePullInterval = 4 * time.Second
	// inFlightGrace is how long a pull lets a gateway's own copy of a batch
	// arrive, before it fetches the batch from the peer.
	inFlightGrace = 200 * time.Millisecond
	// A failed pull is retried after minRetry, doubling up to maxRetry.
	minRetry = 10 * time.Millisecond
	maxRetry = 500 * time.Millisecond
	// A request that gets no reply is given up after requestTimeout. That
	// doubles up to maxRequestTimeout, so that a slow link still makes progress.
	requestTimeout    = time.Second
	maxRequestTimeout = 16 * time.Second

	// A barrier asks a second peer after minHedge plus three usual round trips,
	// and after maxHedge at the latest.
	minHedge = 2 * time.Millisecond
	maxHedge = 12 * time.Millisecond
	// epochRetry is how soon a barrier asks again a peer that is an epoch behind.
	epochRetry = 3 * time.Millisecond

	// caughtUpWithin is how short a learner's last pull must be, for it to be
	// added: its proof will take about as long.
	caughtUpWithin = 2 * time.Second
	// cursorSaveInterval bounds what a restarted replica lists again.
	cursorSaveInterval = 10 * time.Second
	// stalledAfter is how long an fsync may take before the disk is reported as
	// failing. A disk that hangs stores no incarnation and no epoch, so as a
	// member it would keep any peer that restarts from being proven.
	stalledAfter = 5 * time.Second
	// diskRetry is how often a failing disk is tried again.
	diskRetry = 500 * time.Millisecond
)
