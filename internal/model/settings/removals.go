package settings

// Removals has, for each dataset that has ever been removed, the arrival before which its lines went with it.
// A horizon cannot say that: a restore brings back expired lines on purpose, and must not bring back these.
// The datasets' own tombstones bound how many there can be.
var Removals = register(Kind[int64]{Name: "removals", Shape: Unlisted, Max: maxKindBytes})
