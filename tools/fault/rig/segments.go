package rig

// What a program built with SmallSegments logs as it replaces segments.
const (
	Sealed     = "segments sealed"
	Merged     = "segments merged"
	Compressed = "segments compressed"
)

// SmallSegments shrink the store's sizes and ages. A round's few lines then pass
// through every form that a day of a busy shard's lines would take.
var SmallSegments = []Patch{
	{File: "internal/storage/store/shared.go", Old: "sealLines: c.SealLines", New: "sealLines: 1000"},
	{File: "internal/storage/store/dense.go", Old: "denseAfter = 24 * time.Hour", New: "denseAfter = 10 * time.Second"},
	{File: "internal/storage/store/dense.go", Old: "minDenseLife = 6 * time.Hour", New: "minDenseLife = time.Second"},
	{File: "internal/storage/store/dense.go", Old: "fullGain*f.info.Lines > segment.MaxLines", New: "f.info.Lines > 10_000"},
	{File: "internal/storage/store/seal.go", Old: "\ts.shared.metrics.sealedBytes.Add(", New: "\ts.log.Info(\"" + Sealed + "\")\n$0"},
	{File: "internal/storage/store/merge.go", Old: "\ts.shared.metrics.mergedBytes.Add(", New: `
	if merged.source.Dense() {
		s.log.Info("` + Compressed + `")
	} else {
		s.log.Info("` + Merged + `")
	}
$0`},
}
