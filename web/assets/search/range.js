// Fixes a relative time range, so that everything about one answer covers the same lines.

import { between, second } from '../lib/time.js';
import { answeredShards } from './verdict.js';

/** @import {Range} from '../lib/time.js' */

/** How long a line may be on its way from its host. */
const inFlightMS = 30 * second;

/**
 * The time one nanosecond after a line's, which has nine decimals.
 * @param {string} time
 */
function justAfter(time) {
  const [, seconds, fraction = ''] = /^(.*?)(?:\.(\d+))?Z$/.exec(time) ?? [];
  const nanos = Number(fraction.padEnd(9, '0')) + 1;
  return nanos < 1e9 ? `${seconds}.${String(nanos).padStart(9, '0')}Z` : new Date(Date.parse(`${seconds}Z`) + second).toISOString();
}

/**
 * Ends a range that ended "now" at the newest line on show. Lines that were in
 * flight would otherwise appear above it. If that line is old, the range keeps
 * the silence after it, all but the last moments.
 * @param {Range} range with absolute ends
 * @param {string | undefined} newest the time of the newest line in the range
 * @returns {Range}
 */
export function withoutLinesInFlight({ from, to }, newest) {
  const [start, end] = [Date.parse(from), Date.parse(to)];
  const settled = end - Math.min(inFlightMS, Math.floor((end - start) / 10));
  if (Number.isNaN(settled)) return { from, to };
  return { from, to: newest && Date.parse(newest) >= settled ? justAfter(newest) : between(start, settled).to };
}

/**
 * The range that an answer has fixed, if the cluster's time stands behind it. With no shard answering, it may be one machine's.
 * @param {import('../lib/types.js').Summary | null | undefined} summary
 * @returns {import('../lib/time.js').Range | undefined}
 */
export const fixedRange = (summary) => (summary?.from && summary.to && answeredShards(summary) > 0 ? { from: summary.from, to: summary.to } : undefined);
