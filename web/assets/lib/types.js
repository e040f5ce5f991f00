// The API's shapes. openapi.yaml describes each member.

/** @typedef {{id: string, shard: number, dataset: string, cluster?: string, time: string, message: string, fields: Record<string, string>, quoted?: Record<string, string>, quoted_names?: Record<string, string>}} Line */
/** @typedef {{cluster?: string, shard: number, reason: string, doubt?: boolean}} Missing */
/** @typedef {{name: string, status: 'complete' | 'partial' | 'busy', answered: number[], missing: Missing[]}} ClusterVerdict */
/** @typedef {{message: string, query?: string}} Hint */
/** @typedef {{node: string, start_ms: number, end_ms: number, hedge?: boolean, outcome: string, reason?: string}} Attempt */
/** @typedef {{shard: number, elapsed_ms: number, lines: number, attempts: Attempt[]}} ShardTrace */
/** @typedef {{name: string, ms: number}} PathPart */
/** @typedef {{shard: number, node: string, relay?: string, reason?: string, ms: number, parts: PathPart[], cpu_ms: number}} PathRound */
/** @typedef {{parts: PathPart[], rounds: PathRound[], node_cpu_ms: number}} Path */
/**
 * @typedef {{elapsed_ms: number, shard_requests: number, hedges: number, failovers: number, bytes_from_shards: number,
 *   lines_from_shards: number, hedged?: number[], slow?: number[], path?: Path, shards?: ShardTrace[]}} Stats
 */
/**
 * @typedef {{status: 'complete' | 'partial' | 'busy', lines: number, answered: number[], missing: Missing[], clusters?: ClusterVerdict[],
 *   from?: string, to?: string, next?: string, more?: boolean, hints?: Hint[], stats: Stats}} Summary
 */
/** @typedef {{cursor?: string, missing?: Missing[], gaps?: Missing[], behind?: boolean}} Checkpoint */
/** @typedef {{time?: string, value?: string, quoted?: string, count: number}} Bucket */
/** @typedef {{total: number, buckets: Bucket[], truncated?: boolean, summary: Summary}} Count */
/** @typedef {{field?: string, unlisted_at_most?: number, names?: string[], values?: {value: string, quoted?: string, count: number}[], total?: number, truncated?: boolean, summary: Summary}} Fields */
/** @typedef {{pattern: string, count: number, before?: number, change?: 'new' | 'surging', filter: string, trend?: number[], sample?: Line}} Pattern */
/** @typedef {{patterns: Pattern[], total: number, trend_from?: string, truncated?: boolean, unlisted?: number, summary: Summary}} Patterns */
/** @typedef {{summary?: Summary, checkpoint?: Checkpoint, histogram?: Count, fields?: Fields}} Trailer */
/** @typedef {{field?: string, pattern: string, expression?: boolean, ignore_case?: boolean, word_start?: boolean, word_end?: boolean}} Term */

/** @typedef {{name: string, address: string, up: boolean, voting?: boolean}} Member */
/**
 * @typedef {{name: string, address: string, zone: string, machine: string, state: string, up: boolean, replicas: number,
 *   disk_used_bytes: number, disk_total_bytes: number}} NodeStatus
 */
/**
 * @typedef {{name: string, retention?: string, quota?: string, lines: number, stored_bytes: number, cold_lines?: number,
 *   lines_per_second: number, bytes_per_second: number, slowed?: boolean, overdrawn?: boolean}} DatasetStatus
 */
/** @typedef {{waits_for: 'return' | 'turn' | 'node' | 'replicas' | 'control', in_seconds?: number}} NextCopy */
/**
 * @typedef {{shard: number, replicas: string[], healthy: boolean, available: boolean, copying?: string, doubt_until?: string, detail?: string,
 *   diverted?: boolean, arbiter?: string, failures_tolerated?: number, next_copy?: NextCopy}} ShardStatus
 */
/** @typedef {{severity: string, message: string, action?: string}} Problem */
/** @typedef {{name: string, reachable: boolean, error?: string, shards?: number, round_trip_ms?: number}} RemoteStatus */
/**
 * @typedef {{name?: string, remotes?: RemoteStatus[], healthy: boolean, controller: string, retention?: string, problems: Problem[], controls: Member[],
 *   archive?: {cold_lines_unknown?: boolean}, datasets?: DatasetStatus[], gateways: Member[], nodes: NodeStatus[], shards: ShardStatus[]}} Cluster
 */

export {};
