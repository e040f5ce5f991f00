// Package variant switches in the contenders that the journal compares. It is
// here for one commit, so that their figures can be taken again:
//
//	SEGMENT_VARIANT=words go test ./internal/segment -run xxx -bench .
package variant

import "os"

var name = os.Getenv("SEGMENT_VARIANT")

// The index.
var (
	NoFilter    = name == "nofilter"
	Words       = name == "words"       // no joined words
	NumberPairs = name == "numberpairs" // 88-4123, but not web-17
	WideFilter  = name == "widefilter"  // 16 bits a key
	NoLazy      = name == "nolazy"      // no filters in memory tables
	NoSketch    = name == "nosketch"
	NoLasting   = name == "nolasting" // patterns are judged anew in each block
)

// The layout.
var (
	NoKin     = name == "nokin" // groups by fields alone
	NoLevel   = name == "nolevel" || NoKin
	ByService = name == "byservice"
	NoCommon  = name == "nocommon" || ByService
	NoSlots   = name == "noslots" // a dictionary of whole values
	NoHex     = name == "nohex"   // hexadecimal IDs stay text
	NoShared  = name == "noshared"
	// Shrink divides the size of a block.
	Shrink = max(1, map[string]int{"half": 2, "quarter": 4, "eighth": 8}[name])
)

// Counts.
var (
	NoSummary = name == "times"
	NoSteps   = name == "summary" || NoSummary
	NoMemo    = name == "steps" || NoSteps
)
