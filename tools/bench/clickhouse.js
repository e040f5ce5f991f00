// Serves an embedded ClickHouse on a loopback port, for tools/bench.
// Arguments: the directory that has the npm package chdb, the data directory, and the port.

const [packages, dataDir, port] = process.argv.slice(2);
const { Session } = require(require.resolve('chdb', { paths: [packages] }));
const session = new Session(dataDir, { connectionArgs: ['--background_pool_size=4'] });

session.query('CREATE DATABASE IF NOT EXISTS d ENGINE = Atomic');
session.query(`CREATE TABLE IF NOT EXISTS d.logs (
  time     DateTime64(9, 'UTC')   CODEC(Delta(8), ZSTD(1)),
  level    LowCardinality(String) CODEC(ZSTD(1)),
  service  LowCardinality(String) CODEC(ZSTD(1)),
  host     LowCardinality(String) CODEC(ZSTD(1)),
  message  String                 CODEC(ZSTD(1)),
  trace_id String                 CODEC(ZSTD(1)),
  attrs    Map(LowCardinality(String), String) CODEC(ZSTD(1)),
  ts       DateTime('UTC') MATERIALIZED toDateTime(time) CODEC(LZ4),
  INDEX ix_msg   message  TYPE text(tokenizer = 'splitByNonAlpha', preprocessor = lower(message)),
  INDEX ix_trace trace_id TYPE bloom_filter(0.001) GRANULARITY 1,
  INDEX ix_host  host     TYPE text(tokenizer = 'array'),
  INDEX ix_time  time     TYPE minmax GRANULARITY 1,
  PROJECTION per_second (SELECT ts, service, level, count() GROUP BY ts, service, level)
) ENGINE = MergeTree
PARTITION BY toDate(time)
ORDER BY (toStartOfFiveMinutes(time), service, level, time)
SETTINGS index_granularity = 2048, old_parts_lifetime = 5`);
session.query(`SET max_threads = 2, use_query_cache = 0, use_top_k_dynamic_filtering = 0, use_skip_indexes_for_top_k = 0,
  use_skip_indexes_on_data_read = 0, local_filesystem_read_method = 'pread', output_format_json_quote_64bit_integers = 0`);

// Requests are gathered into large inserts, which ClickHouse needs.
const insertLines = 100_000, idleMS = 500;
const settings = { async_insert: 0, max_threads: 2, input_format_parallel_parsing: 0 };
let bodies = [], lines = 0, inserted = Promise.resolve();

function flush() {
  if (lines > 0) {
    const values = Buffer.concat(bodies);
    bodies = [];
    lines = 0;
    inserted = inserted.then(() => session.insert({ table: 'd.logs', values, format: 'JSONEachRow', settings }));
  }
  return inserted;
}

const idle = setTimeout(flush, idleMS);

async function insert(request) {
  const body = Buffer.concat(await request.toArray());
  await inserted;
  bodies.push(body);
  for (let at = body.indexOf(10); at >= 0; at = body.indexOf(10, at + 1)) lines++;
  idle.refresh();
  if (lines >= insertLines) await flush();
}

async function query(request) {
  await flush();
  return session.query(new URL(request.url, 'http://localhost').searchParams.get('sql'), 'JSONEachRow');
}

require('http').createServer({ keepAliveTimeout: 0 }, async (request, response) => {
  try {
    response.end(await (request.method === 'POST' ? insert(request) : query(request)));
  } catch (error) {
    response.writeHead(400).end(String(error));
  }
}).listen(Number(port), '127.0.0.1');
