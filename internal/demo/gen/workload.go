package gen

import (
	"os"
	"time"
)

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

// CanaryHost is the host of a Canary's lines, and of no others.
const CanaryHost = "canary"

// Canary is one further sender beside these logs, which sends a line or so every 100 ms.
func (c Config) Canary() Config {
	return Config{Seed: ^c.Seed, Shape: c.Shape, RealLogs: c.RealLogs, Rate: 10, Hosts: 1, HostName: CanaryHost, Slot: 100 * time.Millisecond}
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
