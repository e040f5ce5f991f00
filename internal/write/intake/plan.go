package intake

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// plan is all that the settings put into the batches of a piece, but for its masks. It holds none of the sender's text.
// docs/formats/receipt.md lists the fields.
type plan struct {
	// change is the last that the settings had had.
	change settings.Revision
	lines  int
	// digest is as in ingest.Request, and so is stream if it is a hash. Either may be empty.
	digest []byte
	stream string
	// dataset is the sender's, and addsTenant says that the lines got its header as a field.
	dataset    line.Dataset
	addsTenant bool
	// fates has each that the rules gave any line. It is empty if there were no rules.
	fates []fate
	// picks has an index of fates for each line, as a varint. It is empty if all lines had one fate.
	// A chunk has under 350,000 lines, and 256 rules give at most 258 fates, so this takes under 700 KB.
	picks []byte
	// left has the fates whose dataset a retry found removed. That try stored their lines anew, so they stay out of the dataset if it is added again.
	left []fate
}

// fate is where the rules send a line: the number of a dataset plus one, or else dropped.
type fate uint64

const dropped fate = 0

func fateIn(d line.Dataset) fate     { return fate(d) + 1 }
func (f fate) dataset() line.Dataset { return line.Dataset(f - 1) }

// Walk implements pb.Walker.
func (p *plan) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &p.change)
	pb.Uint(c, 2, &p.lines)
	pb.Bytes(c, 3, &p.digest)
	pb.String(c, 4, &p.stream)
	pb.Uint(c, 5, &p.dataset)
	pb.Bool(c, 6, &p.addsTenant)
	pb.Uints(c, 7, &p.fates)
	pb.Bytes(c, 8, &p.picks)
	pb.Uints(c, 9, &p.left)
	if c.Decoding() { // A plan outlives the message that brought it.
		p.digest, p.picks = slices.Clone(p.digest), slices.Clone(p.picks)
	}
}

// setFates records the fate of each line.
func (p *plan) setFates(each []fate) {
	p.fates, p.picks = nil, make([]byte, 0, len(each))
	for _, f := range each {
		at := slices.Index(p.fates, f)
		if at < 0 {
			at, p.fates = len(p.fates), append(p.fates, f)
		}
		p.picks = binary.AppendUvarint(p.picks, uint64(at))
	}
	if len(p.fates) == 1 {
		p.picks = nil
	}
}

// eachFate returns the fate of each of so many lines. It reports false if the plan is not one of that many.
func (p *plan) eachFate(lines int) (each []fate, fits bool) {
	switch {
	case p.lines != lines || len(p.digest) != 0 && len(p.digest) != sha256.Size:
		return nil, false
	case len(p.fates) == 0:
		return slices.Repeat([]fate{fateIn(p.dataset)}, lines), true
	case len(p.fates) == 1:
		return slices.Repeat(p.fates, lines), true
	}
	for picks := p.picks; len(picks) > 0; {
		at, size := binary.Uvarint(picks)
		if size <= 0 || at >= uint64(len(p.fates)) {
			return nil, false
		}
		each, picks = append(each, p.fates[at]), picks[size:]
	}
	return each, len(each) == lines
}

// keepsAny reports whether the plan stores any line.
func (p *plan) keepsAny() bool { return !slices.Equal(p.fates, []fate{dropped}) }

// pieceName tells the pieces of one chunk apart. That of the whole chunk is zero.
type pieceName [sha256.Size]byte

// plans is what a gateway remembers of one chunk: the plan of each piece of which a node may have some line.
type plans []namedPlan

type namedPlan struct {
	name pieceName
	plan plan
}

// Walk implements pb.Walker.
func (n *namedPlan) Walk(c *pb.Codec) {
	pb.Array(c, 1, n.name[:])
	pb.Struct(c, 2, &n.plan)
}

// of returns nil if the piece has no plan.
func (all plans) of(name pieceName) *plan {
	if i := slices.IndexFunc(all, func(n namedPlan) bool { return n.name == name }); i >= 0 {
		return &all[i].plan
	}
	return nil
}

// put records a piece's plan, as its latest try has left it.
func (all *plans) put(name pieceName, p plan) {
	if known := all.of(name); known != nil {
		*known = p
	} else {
		*all = append(*all, namedPlan{name, p})
	}
}
