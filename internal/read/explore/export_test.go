package explore

// DigestOfNames lets BenchmarkShard stand in for a gateway.
var DigestOfNames = digestOf
