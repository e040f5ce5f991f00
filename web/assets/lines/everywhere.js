// Opens every line that a query matches, whichever datasets and range are chosen.

import { go, link, state } from '../app/state.js';
import { collect, Latest } from '../lib/api.js';
import { allTime, between, second } from '../lib/time.js';

/** @import {State} from '../app/state.js' */

const finding = new Latest();

/**
 * The range from a query's first match to its last, so that the chart is of use. It is all time if either is not known.
 * @param {import('../lib/api.js').Params} params
 * @param {AbortSignal} signal
 */
export async function rangeOfMatches(params, signal) {
  const ends = await Promise.all(['oldest', 'newest'].map((end) => collect('search', { ...params, ...allTime, [end]: 1 }, signal).catch(() => null)));
  const [first, last] = ends.map((end) => (end?.summary.status === 'complete' ? Date.parse(end.lines[0]?.time) : NaN));
  return first <= last ? between(first - (first % second) - second, last - (last % second) + second) : allTime;
}

/** @type {(q: string) => Partial<State>} */
const viewOf = (q) => ({ q, dataset: '', live: '', line: '', ...allTime });

/** @param {string} q */
export const linkToEvery = (q) => link(viewOf(q));

/**
 * @param {string} q
 * @param {Partial<State>} [changes]
 */
export async function openEvery(q, changes) {
  const signal = finding.next(), before = JSON.stringify(state);
  const range = await rangeOfMatches({ q, dataset: '', subquery_range: '' }, signal);
  if (!signal.aborted && JSON.stringify(state) === before) go({ ...viewOf(q), ...range, ...changes });
}
