// Finds the stored lines that a live tail shows beneath its own.

import { collect } from '../lib/api.js';
import { allTime } from '../lib/time.js';
import { fixedRange } from './range.js';

/** @import {Line, Summary} from '../lib/types.js' */

const backlogLines = 100;

/**
 * Searches for the newest lines up to now, and for those that are dated ahead. Many of the latter would bury the present,
 * so they are then left out, and leftOut has a sample of them.
 * @param {string} q
 * @param {string} from
 * @param {AbortSignal} signal
 * @returns {Promise<{lines: Line[], leftOut: Line[], summary: Summary}>}
 */
export async function searchBacklog(q, from, signal) {
  const newest = async (/** @type {Partial<import('../lib/time.js').Range>} */ range, /** @type {number} */ count) => {
    const found = await collect('search', { q, ...range, newest: count, order: 'desc' }, signal);
    if (found.summary.status === 'busy') throw new Error('The cluster is busy.');
    return found;
  };
  const { lines, summary } = await newest({ from }, backlogLines);
  const now = fixedRange(summary)?.to;
  if (!now) return { lines, leftOut: [], summary };
  const ahead = await newest({ from: now, to: allTime.to }, backlogLines + 1);
  if (summary.status === 'complete') Object.assign(summary, { status: ahead.summary.status, missing: ahead.summary.missing, clusters: ahead.summary.clusters });
  return ahead.lines.length > backlogLines ? { lines, leftOut: ahead.lines, summary } : { lines: [...ahead.lines, ...lines], leftOut: [], summary };
}
