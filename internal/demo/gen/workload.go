package gen

import "os"

// RealLogsVariable names the environment variable that holds the default for Config.RealLogs.
const RealLogsVariable = "SHARDLIGHT_REAL_LOGS"

// fleetLinesPerSmallSender is the fleet's rate, divided by its 2,000 small senders.
const fleetLinesPerSmallSender = 600

// Workload is the fleet's traffic, scaled to a rate: with its bad clocks, and
// its proportion of small senders.
func Workload(shape Shape, rate float64) Config {
	return Config{
		Seed: 1, Shape: shape, Rate: rate, BadClocks: true,
		SmallSenders: max(1, int(rate/fleetLinesPerSmallSender)),
		RealLogs:     os.Getenv(RealLogsVariable),
	}
}

// Shard returns the generator of one shard's Workload: 2,000 lines a second, in
// batches of one host each. It fails if the shape is Real and the logs cannot be read.
func Shard(shape Shape) (*Generator, error) {
	config := Workload(shape, shardRate)
	if err := config.Check(); err != nil {
		return nil, err
	}
	return New(config), nil
}
