// Finds the values of fields that are far commoner in a range than just before it.

import { ask, messageOf } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { grouped } from '../lib/format.js';
import { isRise } from '../lib/rise.js';
import { brief } from '../lib/text.js';
import { filterButtons } from '../lines/actions.js';
import { openValue } from './counted.js';
import { caveat } from './verdict.js';

/** @import {Range} from '../lib/time.js' */
/** @import {Fields, Summary} from '../lib/types.js' */
/** @typedef {{field: string, value: string, quoted?: string, count: number, before: number, atMost: boolean, share: number, summary: Summary}} Finding */

const maxFields = 1000, earlierValues = 2000, maxEach = 3;
/** A value must have this share of its field's lines, and its share must have grown by this factor. */
const leastShare = 0.005, leastGrowth = 1.5;
/** No more values than this can have that share. */
const candidates = Math.round(1 / leastShare);

export class StandingOut {
  element = h('section', 'standing-out');

  /**
   * Each field is a count over every shard, so they go one at a time.
   * @param {{q: string, timeout: string}} params
   * @param {Range} range
   * @param {{earlier: Range, covered: number}} history
   * @param {string[]} likely the names to compare first
   * @param {AbortSignal} signal
   */
  async load(params, range, { earlier, covered }, likely, signal) {
    /** @type {Finding[]} */
    const findings = [];
    /** @type {Set<string>} */
    const warnings = new Set();
    /** @type {(field: string, times: Range, limit: number) => Promise<Fields>} */
    const count = async (field, times, limit) => {
      const reply = await ask('fields', { ...params, ...times, field, limit, ...(times === earlier && { subquery_range: '' }) }, signal);
      const warning = caveat(reply.summary);
      if (warning) warnings.add(warning);
      return reply;
    };
    this.#show(findings, warnings, 'Listing the fields…');
    const listed = await count('', range, maxFields).catch((error) => void warnings.add(messageOf(error)));
    if (signal.aborted) return;
    if (listed?.truncated) warnings.add('There are more fields than can be listed, so some were not compared.');
    for (const field of new Set([...likely, ...listed?.names ?? []].filter((name) => name !== '' && name !== 'time'))) {
      this.#show(findings, warnings, `Comparing ${brief(field, 40)}…`);
      try {
        const now = await count(field, range, candidates);
        if ((now.values?.[0]?.count ?? 0) > leastShare * (now.total ?? 0)) findings.push(...compare(field, now, await count(field, earlier, earlierValues), covered));
      } catch (error) {
        warnings.add(messageOf(error));
      }
      if (signal.aborted) return;
    }
    this.#show(findings, warnings, findings.length === 0 && warnings.size === 0 ? 'No value stands out.' : '');
  }

  /**
   * @param {Finding[]} findings
   * @param {Set<string>} warnings
   * @param {string} note
   */
  #show(findings, warnings, note) {
    const head = h('tr', {}, ['Lines', 'Before', 'Share'].map((name) => h('th', { class: 'number', scope: 'col' }, name)), h('th', { scope: 'col', colspan: 2 }, 'Value'));
    fill(this.element,
      h('h2', {}, 'Values that stand out'),
      findings.length > 0 && h('table', {}, h('thead', {}, head), h('tbody', {}, findings.toSorted(byRise).map(row))),
      [...warnings].map((warning) => h('p', 'caveat note', warning)),
      note && h('p', 'muted note', note));
  }
}

/** @type {(a: Finding, b: Finding) => number} */
const byRise = (a, b) => b.count - b.before - (a.count - a.before);

/**
 * @param {string} field
 * @param {Fields} now
 * @param {Fields} earlier
 * @param {number} covered the share of the earlier range in which there are logs
 * @returns {Finding[]}
 */
function compare(field, { values = [], total = 0, summary }, earlier, covered) {
  if (earlier.summary.status === 'busy') return [];
  const counts = new Map(earlier.values?.map(({ value, quoted, count }) => [quoted ?? value, count]));
  return values
    .map(({ value, quoted, count }) => {
      const known = counts.get(quoted ?? value), before = known ?? earlier.unlisted_at_most ?? 0;
      return { field, value, quoted, count, before, atMost: known === undefined && before > 0, share: count / total, summary };
    })
    .filter(({ count, before, share }) => isRise(count, before, covered) && share >= leastShare && share >= (leastGrowth * before) / (earlier.total || 1))
    .sort(byRise).slice(0, maxEach);
}

/** @param {Finding} finding */
function row({ field, value, quoted, count, before, atMost, share, summary }) {
  return h('tr', {},
    h('td', 'number', grouped(count)),
    h('td', 'number muted', `${atMost ? '≤ ' : ''}${grouped(before)}`),
    h('td', { class: 'number muted', title: `Of the lines that have ${brief(field, 40)}` }, `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`),
    h('td', 'pattern', h('button', { type: 'button', onclick: () => openValue(summary, field, { value, quoted, count }, { show: '' }) }, h('span', 'muted', `${brief(field, 60)}: `), brief(value) || '""')),
    h('td', {}, h('span', 'tools', filterButtons(field, value, quoted))));
}
