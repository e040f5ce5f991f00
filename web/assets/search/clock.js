// Shows the range that an answer covers, and warns if the cluster's "now" is not this browser's.

import { state } from '../app/state.js';
import { clockDifference, collect } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { counted } from '../lib/format.js';
import { between, day, describeRange, gatewayNow, hour, minute, second } from '../lib/time.js';
import { fixedRange } from './range.js';
import { banner } from './verdict.js';

/** @import {Summary} from '../lib/types.js' */

/**
 * Spells a summary's range, to the second if it is long enough.
 * @param {{from?: string, to?: string}} summary
 */
function spellSearched({ from = '', to = '' }) {
  const [start, end] = [Date.parse(from), Date.parse(to)];
  const unit = end - start >= minute ? second : 1;
  return describeRange(between(Math.floor(start / unit) * unit, Math.floor(end / unit) * unit));
}

/** @param {Summary | null} summary */
export const searchedLabel = (summary) => (summary?.from && summary.status !== 'busy'
  ? h('span', { class: 'searched', title: 'The range that was searched' }, spellSearched(summary)) : undefined);

/** @param {Summary | null} summary */
export function clockWarning(summary) {
  const ahead = summary ? clockDifference(summary) : 0, size = Math.abs(ahead);
  if (!summary || size <= minute) return undefined;
  const [unit, name] = /** @type {[number, string]} */ (size >= 2 * day ? [day, 'day'] : size >= 100 * minute ? [hour, 'hour'] : [minute, 'minute']);
  return banner('caution', [
    h('strong', {}, `The cluster’s clock is about ${counted(Math.round(size / unit), name)} ${ahead > 0 ? 'ahead of' : 'behind'} this browser’s. `),
    `It searched ${spellSearched(summary)}. If that is not the time you meant, choose a fixed range.`]);
}

/** Says so, if the query's subqueries have a range of their own. */
export function subqueryNote() {
  const [from, to] = state.within.split('/');
  return Date.parse(from) <= Date.parse(to) ? [{ message: `The subquery covers ${spellSearched({ from, to })}, as it did when these lines were counted.` }] : [];
}

/** Asks for the cluster's time. Failing that, it gives the browser's if the gateway agrees, and else NaN. */
export async function clusterNow() {
  const found = await collect('search', { q: '*', from: '1ms', newest: 1 }, AbortSignal.timeout(3 * second)).catch(() => null);
  return Date.parse(fixedRange(found?.summary)?.to ?? '') || (Math.abs(gatewayNow() - Date.now()) < minute ? Date.now() : NaN);
}
