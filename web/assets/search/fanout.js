// Shows how a search went on each shard: which were slow, hedged or missing.

import { h, styled } from '../lib/dom.js';
import { bytes, counted, elapsed, groupBy, grouped } from '../lib/format.js';
import { dialog } from '../lib/widgets.js';
import { criticalPath } from './path.js';
import { missingList, verdictOf } from './verdict.js';

/** @import {Attempt, ShardTrace, Summary} from '../lib/types.js' */

const maxTimelines = 30;

/**
 * A shard's own delay. Its end would also count the time that the merge kept it waiting.
 * @param {ShardTrace} trace
 */
const longest = (trace) => trace.attempts.reduce((most, attempt) => Math.max(most, attempt.end_ms - attempt.start_ms), 0);

/**
 * @param {Summary} summary
 * @param {number} page which page of lines it ends, from 1
 */
export function showFanout(summary, page) {
  const { stats, missing } = summary;
  const missingHere = missing.filter((m) => !m.cluster);
  const traces = stats.shards ?? [];
  const absent = new Set(missingHere.filter((m) => !m.doubt).map((m) => m.shard)), hedged = new Set(stats.hedged), slow = new Set(stats.slow);
  const kindOf = (/** @type {number} */ shard) => (absent.has(shard) ? 'missing' : hedged.has(shard) ? 'hedged' : slow.has(shard) ? 'slow' : 'prompt');
  const shards = [...summary.answered, ...missingHere.map((m) => m.shard)].sort((a, b) => a - b);
  const times = new Map(traces.map((trace) => [trace.shard, `, ${elapsed(longest(trace))}`]));
  const eventful = (/** @type {ShardTrace} */ trace) => Number(kindOf(trace.shard) !== 'prompt');
  const shown = traces.toSorted((a, b) => eventful(b) - eventful(a) || longest(b) - longest(a)).slice(0, maxTimelines);
  const span = Math.max(...shown.flatMap((trace) => [trace.elapsed_ms, ...trace.attempts.map((attempt) => attempt.end_ms)]), 0.1);

  dialog('Fan-out', 'fanout stack-body',
    h('div', {}, verdictOf(summary), h('span', 'muted', ` for page ${grouped(page)} of the lines`), missing.length > 0 && missingList(missing, Infinity)),
    h('div', 'tiles', [
      ['Requests to shards', grouped(stats.shard_requests)], ['Hedges', grouped(stats.hedges)], ['Failovers', grouped(stats.failovers)],
      ['Lines moved', grouped(stats.lines_from_shards)], ['Bytes moved', bytes(stats.bytes_from_shards)],
    ].map(([label, value]) => h('div', 'tile', h('span', 'muted', label), h('strong', {}, value)))),
    stats.path && criticalPath(stats.path, stats.elapsed_ms),
    shards.length > 0 && h('section', {},
      h('h3', {}, `${counted(shards.length, 'shard')}${summary.clusters ? ' of this cluster' : ''}`, key(['prompt', 'slow', 'hedged', 'missing'].map((kind) =>
        [kind, `${kind} ${grouped(shards.filter((shard) => kindOf(shard) === kind).length)}`]))),
      h('div', `shard-grid ${shards.length > 64 ? 'dense' : ''}`, shards.map((shard) =>
        h('span', { class: `shard is-${kindOf(shard)}`, title: `Shard ${shard}: ${kindOf(shard)}${times.get(shard) ?? ''}` }, String(shard))))),
    shown.length > 0 && h('section', {},
      h('h3', {}, shown.length < traces.length ? `Requests to the ${shown.length} worst shards` : 'Requests over time',
        key([['prompt', 'answered'], ['hedged', 'a hedge that answered'], ['cancelled', 'cancelled'], ['missing', 'no answer']])),
      h('div', 'timelines', shown.map((trace) => timeline(trace, span, absent.has(trace.shard))))),
    h('p', 'muted', 'Each shard is on three nodes. When one is slow beside the others, the gateway hedges: it asks a second, and uses the first answer.'));
}

/** @param {string[][]} entries each a kind and its label */
export function key(entries) {
  return h('span', 'key', entries.map(([kind, label]) => h('span', `is-${kind}`, h('span', 'swatch'), label)));
}

/**
 * @param {ShardTrace} trace
 * @param {number} span milliseconds across the whole width
 * @param {boolean} missing
 */
function timeline(trace, span, missing) {
  return h('div', 'timeline',
    h('span', {}, `shard ${trace.shard}`),
    h('div', {}, [...groupBy(trace.attempts.toSorted((a, b) => a.start_ms - b.start_ms), (attempt) => attempt.node)].map(([node, attempts]) =>
      h('div', 'attempts', h('span', 'node', node), h('span', 'track', attempts.map((attempt) => bar(attempt, span, missing)))))),
    h('span', { class: 'muted', title: 'Its longest request' }, elapsed(longest(trace))));
}

/**
 * @param {Attempt} attempt
 * @param {number} span
 * @param {boolean} missing whether the shard never finished
 */
function bar({ node, start_ms: start, end_ms: end, hedge, outcome, reason }, span, missing) {
  const kind = outcome === 'answered' ? (hedge ? 'hedged' : 'prompt') : outcome === 'failed' || missing ? 'missing' : 'cancelled';
  const title = `${node}: ${hedge ? 'hedge, ' : ''}${outcome} after ${elapsed(end - start)}${reason ? `: ${reason}` : ''}`;
  return styled(h('span', { class: `swatch is-${kind}`, title }), { left: `${(100 * start) / span}%`, width: `${(100 * (end - start)) / span}%` });
}
