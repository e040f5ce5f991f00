// Judges which patterns are new or surging where the logs do not reach back through the whole of the earlier range.

import { state } from '../app/state.js';
import { ask, collect } from '../lib/api.js';
import { isRise } from '../lib/rise.js';
import { allTime, between, parseDuration, resolve } from '../lib/time.js';

/** @import {Range} from '../lib/time.js' */
/** @import {Pattern} from '../lib/types.js' */
/**
 * @typedef {object} History
 * @property {Range} [earlier] the range to compare with, unless the logs begin after it
 * @property {number} covered the share of that range that the logs fill
 * @property {number} begin when the logs begin, or NaN
 * @property {boolean} [subquery] there is no comparison because the query has one
 */

/** An earlier range counts as whole from this share on. */
const whole = 0.9;
/** So few lines do not show that the logs had begun. */
const maxStrays = 3;

/**
 * How long before a range lies the one to compare it with, in milliseconds. Unless the reader has chosen, that is its own length.
 * @param {Range} range
 */
export function shiftOf(range) {
  const { start, end } = resolve(range);
  return Math.max(Math.round(parseDuration(state.compare) || end - start), 1);
}

/**
 * The range to compare with, if there can be timestamps in it.
 * @param {Range} range
 */
export function rangeBefore(range) {
  const { start, end } = resolve(range), shift = shiftOf(range);
  return start - shift >= Date.parse(allTime.from) ? between(start - shift, Math.max(end, start + 1) - shift) : undefined;
}

/**
 * Finds where the logs begin in the earlier range, or after it. That goes by all lines, since a query's own may have
 * been absent for a good reason. If it cannot be learned, the earlier range is taken as it is.
 * @param {Range} range
 * @param {string} timeout
 * @param {AbortSignal} signal
 * @returns {Promise<History>}
 */
export async function historyOf(range, timeout, signal) {
  const earlier = rangeBefore(range);
  const found = await collect('search', { q: '*', from: (earlier ?? range).from, to: range.to, oldest: maxStrays + 1, timeout }, signal).catch(() => null);
  const begin = Date.parse((found?.lines[maxStrays] ?? found?.lines[0])?.time ?? '');
  if (!earlier) return { covered: 0, begin };
  const { start, end } = resolve(earlier);
  const share = (end - begin) / (end - start);
  if (Number.isNaN(share) || share >= whole || found?.summary.status !== 'complete') return { earlier, covered: 1, begin };
  if (Date.parse(found.lines[0].time) >= end) return { covered: 0, begin };
  const [before, now] = await Promise.all([earlier, range].map((each) => ask('count', { q: '*', ...each, timeout }, signal).then(({ total }) => total, () => NaN)));
  // Where lines are few, chance explains a silence.
  if (share > 0 ? share >= 0.5 && (before * (1 - share)) / share < 9 : !isRise(now, before)) return { earlier, covered: 1, begin };
  if (share <= 0) return { covered: 0, begin };
  // Logs often begin with stragglers, so their lines count for more than their times.
  return { earlier, covered: Math.min(share, before / now || share), begin };
}

/** @param {number[]} counts */
const sum = (counts) => counts.reduce((a, b) => a + b, 0);

/**
 * Whether a pattern began or grew within the range.
 * @param {number[]} trend from the step in which the logs begin
 * @returns {Pattern['change']}
 */
function changeWithin(trend) {
  const silent = trend.findIndex((count) => count > 0), half = Math.floor(trend.length / 2);
  // At its later rate, the pattern would have had so many lines in its silence that chance cannot explain that.
  if (silent >= 2 && (sum(trend) * silent) / (trend.length - silent) >= 9) return 'new';
  return half > 1 && isRise(sum(trend.slice(-half)), sum(trend.slice(0, half))) ? 'surging' : undefined;
}

/**
 * Marks patterns by their rate in what there is of the earlier range, and by their trends. The marked ones come first.
 * @param {Pattern[]} patterns
 * @param {number} covered
 * @param {number} firstStep of the trends, in which the logs begin
 * @returns {Pattern[]}
 */
export function markedByRates(patterns, covered, firstStep) {
  const marked = patterns.map((pattern) => {
    const { count, before = 0, trend = [] } = pattern;
    const change = covered > 0 && isRise(count, before, covered) ? 'new' : changeWithin(trend.slice(firstStep));
    // A pattern that had lines before is not new, whatever its trend.
    return /** @type {Pattern} */ ({ ...pattern, before: covered > 0 ? before : undefined, change: change && before > 0 ? 'surging' : change });
  });
  return ['new', 'surging', undefined].flatMap((kind) => marked.filter(({ change }) => change === kind).sort((a, b) => b.count - a.count));
}
