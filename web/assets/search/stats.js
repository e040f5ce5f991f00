// Shows the table of a query with a stats stage, and with a step a chart of each function.

import { go, state } from '../app/state.js';
import { ask, Latest, messageOf, Refusal } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { counted, groupBy, grouped, statistic } from '../lib/format.js';
import { brief } from '../lib/text.js';
import { parseDuration, rangeParams, resolve, stamp } from '../lib/time.js';
import { button, segments } from '../lib/widgets.js';
import { alertButton } from './alert.js';
import { niceStep } from './chart.js';
import { addToHistory } from './completion.js';
import { countTimeout } from './histogram.js';
import { maxSeries, SeriesChart } from './series.js';
import { badge, banner, hintList, missingList, verdictOf } from './verdict.js';

/** @import {Summary} from '../lib/types.js' */
/** @typedef {{time?: string, by: Record<string, string>, values: Record<string, number | null>}} Row */
/** @typedef {{rows: Row[], by?: string[], functions?: string[], error?: Record<string, number>, truncated?: boolean, summary: Summary}} Statistics */

const maxShownRows = 1000, autoSteps = 90;

/**
 * Asks whether a query has a stats stage. A mistake is left for the search to point out.
 * @param {string} q
 * @param {AbortSignal} signal
 * @returns {Promise<boolean>}
 */
export const hasStats = (q, signal) => ask('parse', { q }, signal).then((reply) => reply.stats === true, () => false);

/**
 * Reads a member whose name may be one that every object inherits, such as "constructor".
 * @template T
 * @param {Record<string, T>} object
 * @param {string} name
 */
const own = (object, name) => (Object.hasOwn(object, name) ? object[name] : undefined);

/** The step to ask for, in milliseconds, or 0 for totals. */
function stepMS() {
  const { start, end } = resolve(state);
  return state.step === '' ? 0 : Math.ceil(parseDuration(state.step)) || niceStep((end - start) / autoSteps);
}

export class StatsTable {
  element = h('div', 'stats');
  #request = new Latest();
  /** Draws the answer again, if there is one. */
  redraw = () => {};
  /** That of the answer on show. @type {Summary | null} */
  summary = null;
  #views = segments('Show', [['', 'Totals'], ['auto', 'Over time']], (step) => go({ step }));

  /** @param {(message: string, position: number) => void} onMistake */
  constructor(onMistake) {
    this.onMistake = onMistake;
  }

  stop() {
    this.#request.cancel();
    this.redraw = () => {};
    this.summary = null;
    fill(this.element);
  }

  async load() {
    this.stop();
    const signal = this.#request.next();
    const q = state.q.trim(), step = stepMS();
    this.#views.mark(step ? 'auto' : '');
    fill(this.element, h('div', 'stats-status', this.#views.element, badge('', 'Searching')));
    try {
      const statistics = await ask('stats', { q, ...rangeParams(state), step: step ? `${step}ms` : '', timeout: countTimeout(false) }, signal);
      this.summary = statistics.summary;
      this.redraw = () => this.#show(statistics, step);
      this.redraw();
      addToHistory(q);
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof Refusal && error.position !== undefined) {
        this.onMistake(error.message, error.position);
        fill(this.element, h('div', 'stats-status', badge('bad', 'Not searched', 'the query has a mistake')));
      } else {
        fill(this.element, h('div', 'stats-status', this.#views.element, badge('bad', 'Failed')), banner('bad', [messageOf(error)], this.#retry()));
      }
    }
  }

  #retry() {
    return button('Retry', () => this.load());
  }

  /**
   * @param {Statistics} statistics
   * @param {number} step
   */
  #show(statistics, step) {
    const { rows, truncated, summary } = statistics;
    const extent = rows.length > maxShownRows ? `First ${grouped(maxShownRows)} of ${counted(rows.length, 'row')}` : counted(rows.length, 'row');
    const busy = summary.status === 'busy';
    fill(this.element,
      h('div', 'stats-status', this.#views.element, verdictOf(summary), !busy && h('span', {}, extent), h('div', 'tools-end', alertButton(true))),
      busy && banner('bad', ['The cluster had no room for this query, so nothing was searched.'], this.#retry()),
      summary.status === 'partial' && banner('caution', [h('strong', {}, 'These numbers may lack some lines.'), missingList(summary.missing)], this.#retry()),
      truncated && banner('caution', ['There are too many groups, so some rows are left out.']),
      hintList(summary.hints ?? []),
      !busy && step > 0 && rows.length > 0 && charts(statistics, step),
      !busy && table(statistics, step));
  }
}

/**
 * Draws each function, for the groups whose first function is the highest over the range.
 * @param {Statistics} statistics
 * @param {number} step
 */
function charts({ rows, by = [], functions = [], summary }, step) {
  const weight = (/** @type {Row[]} */ group) => group.reduce((sum, row) => sum + Math.abs(row.values[functions[0]] ?? 0), 0);
  const groups = [...groupBy(rows, (row) => JSON.stringify(by.map((name) => own(row.by, name)))).values()]
    .map((group) => ({ group, weight: weight(group), name: by.map((name) => brief(own(group[0].by, name) ?? '(none)', 40) || '""').join(', ') }))
    .sort((a, b) => b.weight - a.weight);
  const shown = groups.slice(0, maxSeries), axis = { start: Date.parse(summary.from ?? ''), end: Date.parse(summary.to ?? ''), step };
  return functions.map((label) => {
    const series = shown.map(({ group, name }) => ({
      name, values: new Map(group.flatMap(({ time = '', values: { [label]: value } }) => (value === null ? [] : [[Date.parse(time), value]]))),
    }));
    return h('figure', {},
      h('figcaption', {}, h('strong', {}, label),
        by.length > 0 && series.map(({ name, values }, i) => values.size > 0 && h('span', `inline series-${i}`, h('span', 'swatch'), name)),
        groups.length > maxSeries && h('span', 'muted', `and ${grouped(groups.length - maxSeries)} more, not drawn`)),
      new SeriesChart(series, axis).element);
  });
}

/**
 * @param {Statistics} statistics
 * @param {number} step
 */
function table({ rows, by = [], functions = [], error = {} }, step) {
  /** @param {string} name */
  const heading = (name) => {
    const share = own(error, name);
    return h('th', { class: 'number', scope: 'col' }, name, share !== undefined && h('small', {}, ` ±${100 * share}%`));
  };
  /** @param {string | undefined} value */
  const group = (value) => h('th', { scope: 'row' }, value === undefined ? h('em', {}, '(none)') : brief(value, 300) || '""');
  return h('table', {},
    h('thead', {}, h('tr', {}, step > 0 && h('th', { scope: 'col' }, 'time'), by.map((name) => h('th', { scope: 'col' }, name)), functions.map(heading))),
    h('tbody', {}, rows.slice(0, maxShownRows).map((row) =>
      h('tr', {}, row.time && h('th', { scope: 'row' }, stamp(Date.parse(row.time)).slice(0, step % 1000 ? 23 : 19)),
        by.map((name) => group(own(row.by, name))), functions.map((name) => h('td', 'number', statistic(row.values[name])))))));
}
