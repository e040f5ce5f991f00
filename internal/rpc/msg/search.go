package msg

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// The search lane works in rounds. A gateway sends one replica a Request that
// stands alone, and gets exactly one final Reply, unless the connection closes.
// The frame's ID names the search, and the Attempt names the request within it.

func init() {
	register(
		func() Message { return new(Scan) },
		func() Message { return new(Lines) },
		func() Message { return new(ReadRefused) },
		func() Message { return new(Working) },
		func() Message { return new(Cancel) },
		func() Message { return new(Clock) },
	)
}

// Attempt names one request of a search.
type Attempt struct {
	Shard line.ShardID
	// Serial numbers the attempts of one search, from 1.
	Serial uint32
}

func (a *Attempt) walk(c *pb.Codec) {
	pb.Uint(c, 1, &a.Shard)
	pb.Uint(c, 2, &a.Serial)
}

// Ask is field 1 of every Request.
type Ask struct {
	Attempt
	// Budget is how long the reply is of use, from the request's arrival.
	Budget time.Duration
	// LastResort lets a replica answer even if it cannot reach a peer.
	LastResort bool
	// Deletions is how many deletes the gateway knows of. A replica that is cut off, or was rolled back, may not.
	Deletions int
	// Datasets are the only ones whose lines may be read. A node refuses an empty list.
	Datasets line.DatasetList
	// Broad work yields to narrow work.
	Broad bool
	// Expected is how long the whole search is likely to hold a worker, for the node's Backlog. It is 0 for what may be a stream.
	Expected time.Duration
	// Refusable says that the search has only begun, and can still be refused as busy if the node has no time for it.
	Refusable bool
	// Standby marks a request of release 0.5.0 that wants no reply of any kind. A node ignores it.
	Standby bool
	// Caller is a hash of whoever is charged for the work, so that the node can share its time. With 0, nobody is.
	Caller uint32
	// Light says that the search was admitted by Load.Light, so that is also what the node may refuse it by. Any other goes after light ones.
	Light bool
	// Leeway is how long in all the node may hold the request and a reply back, so that they share a barrier and packets with others.
	Leeway time.Duration
	// Marks are as in ShowMarks.
	Marks shardmap.Marks
	// Seen are the marks in the gateway's map, unless Marks imply them, and then any as in ShowMarks's WithEnded.
	Seen shardmap.Marks
	// Term, unless 0, lets a member of a pair answer on its arbiter's word. It stands in the map of a gateway that has its standing.
	Term shardmap.Epoch
}

// MaxLeeway is the most Leeway that counts.
const MaxLeeway = 32 * time.Millisecond

// Asking returns a itself.
func (a *Ask) Asking() *Ask { return a }

// WalkAsk is for the Walk of a message that embeds a.
func (a *Ask) WalkAsk(c *pb.Codec) {
	pb.Nested(c, 1, func() {
		a.walk(c)
		pb.Uint(c, 3, &a.Budget)
		pb.Bool(c, 4, &a.LastResort)
		pb.Bool(c, 5, &a.Broad)
		a.Marks.Field(c, 6)
		a.Seen.Field(c, 7)
		pb.Uint(c, 8, &a.Deletions)
		pb.String(c, 9, &a.Datasets)
		pb.Uint(c, 10, &a.Expected)
		pb.Bool(c, 11, &a.Refusable)
		pb.Uint(c, 12, &a.Term)
		pb.Bool(c, 14, &a.Standby)
		pb.Uint(c, 20, &a.Caller)
		pb.Bool(c, 21, &a.Light)
		pb.Uint(c, 24, &a.Leeway)
	})
}

// Request is a question for one replica of one shard.
type Request interface {
	Message
	Asking() *Ask
}

// Answer begins every Reply, and takes the field numbers below 8.
type Answer struct {
	Attempt
	// Unproven means that no peer vouched for the replica, which may
	// therefore lack saved lines.
	Unproven bool
	// LeftOut, if it is set, says why the answer lacks lines that are in the archive.
	LeftOut string
	// Loss is the replica's account of the shard's losses.
	Loss Loss
	// Shards is as in shardmap.Fence.
	Shards int
	// Load is set in every reply, and not in its parts.
	Load Load
	// Times is set in the reply that answers a request, and not in its parts.
	Times NodeTimes
}

// Answering returns a itself.
func (a *Answer) Answering() *Answer { return a }

// WalkAnswer lists the fields, for the Walk of a message that embeds a.
func (a *Answer) WalkAnswer(c *pb.Codec) {
	a.walk(c)
	pb.Bool(c, 3, &a.Unproven)
	if c.Decoding() || a.Loss != (Loss{}) || a.LeftOut != "" {
		pb.Nested(c, 4, func() {
			a.Loss.walk(c)
			pb.String(c, 4, &a.LeftOut)
		})
	}
	if c.Decoding() || a.Load != (Load{}) {
		pb.Struct(c, 5, &a.Load)
	}
	if c.Decoding() || a.Times != (NodeTimes{}) {
		pb.Struct(c, 6, &a.Times)
	}
	pb.Uint(c, 7, &a.Shards)
}

// Reply is a node's response to a Request.
type Reply interface {
	Message
	Answering() *Answer
}

// Scan asks for the matches strictly between two keys, as far as the credit goes.
type Scan struct {
	Ask
	Plan query.Encoded
	// Start is the end to scan from: the higher key, if Descending.
	Start, End line.Key
	Descending bool
	// Lines and Bytes are the credit.
	Lines, Bytes int
	// Overdraw lets the first line pass however large it is.
	Overdraw bool
	// KeysOnly leaves out the lines' bodies.
	KeysOnly bool
	// Keep says that another round is likely, so the scan is worth keeping open.
	Keep bool
	// Limit, if set, is how many lines are wanted of so many Shards in all. A Scan that
	// follows a histogram in a Several may then give more or fewer than Lines, for its likely share.
	Limit, Shards int
	// Compress allows the reply to be Compressed.
	Compress bool
	// ExpandedBytes, if set, lets lines that compress well pass Bytes, up to this size. Bytes then bounds them roughly as they are sent.
	ExpandedBytes int
	// LeastBytes, if set, ends the reply at the first line after Horizon that would take it past this size.
	LeastBytes int
	Horizon    line.Key
}

func (*Scan) Kind() Kind { return 40 }
func (m *Scan) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.String(c, 8, &m.Plan)
	pb.Key(c, 9, &m.Start)
	pb.Key(c, 10, &m.End)
	pb.Bool(c, 11, &m.Descending)
	pb.Uint(c, 12, &m.Lines)
	pb.Uint(c, 13, &m.Bytes)
	pb.Bool(c, 14, &m.Overdraw)
	pb.Bool(c, 15, &m.KeysOnly)
	pb.Bool(c, 16, &m.Keep)
	pb.Uint(c, 17, &m.Limit)
	pb.Uint(c, 18, &m.Shards)
	pb.Bool(c, 19, &m.Compress)
	pb.Uint(c, 30, &m.LeastBytes)
	if m.LeastBytes > 0 {
		pb.Key(c, 31, &m.Horizon)
	}
	pb.Uint(c, 32, &m.ExpandedBytes)
}

// Lines answers a Scan.
type Lines struct {
	Answer
	// Data is lines in the scan's order, packed as package merge describes.
	Data []byte
	// Compressed says that Data is an S2 block of those. Credit counts the lines' own bytes.
	Compressed bool
	// Done means that no other match lies before the Scan's End.
	Done bool
	// Watermark, unless Done, is a key up to which, itself included, Data has
	// every match.
	Watermark line.Key
	// NextBytes is the size of a line that did not fit the credit, or 0.
	NextBytes int
	// HeldBack says that the scan left credit unused, since its next line is past the Horizon, or unlikely to be within the Limit.
	HeldBack bool
	// ExpandedFrom is not sent. It is the size that Data had before Expand, or 0.
	ExpandedFrom int
	// Buffer is not sent. In a message that was received, it is the memory that
	// Data lies in, which the one user of Data may give to scratch.Free.
	Buffer []byte
}

func (*Lines) Kind() Kind { return 41 }
func (m *Lines) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Bytes(c, 8, &m.Data)
	pb.Bool(c, 9, &m.Done)
	if !m.Done {
		pb.Key(c, 10, &m.Watermark)
	}
	pb.Uint(c, 11, &m.NextBytes)
	pb.Bool(c, 12, &m.HeldBack)
	pb.Bool(c, 13, &m.Compressed)
}

// ReadRefused is the final reply of a replica that will not answer.
type ReadRefused struct {
	Answer
	Reason string
	// Full says that the node has no time for a refusable request.
	Full bool
	// CouldPartly says that the node cannot read the archive, and would answer without it as a last resort.
	CouldPartly bool
}

// Refusal returns what takes the place of a reply that cannot be sent.
func (a *Answer) Refusal(reason string) *ReadRefused {
	return &ReadRefused{Answer: Answer{Attempt: a.Attempt, Load: a.Load}, Reason: reason}
}

func (*ReadRefused) Kind() Kind { return 42 }
func (m *ReadRefused) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.String(c, 8, &m.Reason)
	pb.Bool(c, 9, &m.Full)
	pb.Bool(c, 10, &m.CouldPartly)
}

// Working is the one reply that is not final: long work is making progress.
type Working struct {
	Answer
	// Archive says that the work reads the archive, and so goes at the store's pace.
	Archive bool
	// Stalled says that the store has stopped answering this node.
	Stalled bool
}

func (*Working) Kind() Kind { return 43 }
func (m *Working) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Bool(c, 8, &m.Archive)
	pb.Bool(c, 9, &m.Stalled)
}

// Cancel makes a request that is still unanswered end in ReadRefused.
type Cancel struct{ Attempt }

func (*Cancel) Kind() Kind         { return 44 }
func (m *Cancel) Walk(c *pb.Codec) { m.walk(c) }

// Clock asks for a node's wall clock, and carries it back.
type Clock struct{ UnixNano int64 }

func (*Clock) Kind() Kind         { return 45 }
func (m *Clock) Walk(c *pb.Codec) { pb.Int(c, 1, &m.UnixNano) }
