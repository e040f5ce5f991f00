// Shows the table of a query with a stats stage, and with a step a chart of each function. Sorted or limited lines are a table too.

import { go, link, state } from '../app/state.js';
import { ask, collect, Latest, messageOf, Refusal } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { spellName } from '../lib/filters.js';
import { counted, groupBy, grouped, statistic } from '../lib/format.js';
import { brief } from '../lib/text.js';
import { between, parseDuration, rangeParams, resolve, spellBound } from '../lib/time.js';
import { button, copy, iconButton, segments } from '../lib/widgets.js';
import { mention, termFor } from '../lines/actions.js';
import { alertButton } from './alert.js';
import { niceStep } from './chart.js';
import { clockWarning, searchedLabel } from './clock.js';
import { addToHistory } from './completion.js';
import { csvRow, fileName, save } from './export.js';
import { countTimeout } from './histogram.js';
import { fixedRange } from './range.js';
import { maxSeries, SeriesChart } from './series.js';
import { badge, banner, hintList, missingList, verdictOf } from './verdict.js';

/** @import {Summary} from '../lib/types.js' */
/** @typedef {{time?: string, by: Record<string, string>, quoted?: Record<string, string>, values: Record<string, number | string | string[] | null>, more?: string[]}} Row */
/** @typedef {{stats?: boolean, ordered?: boolean, reshaped?: boolean}} Shape What the parser says of a query's answer. */
/** @typedef {{rows: Row[], by?: string[], functions?: string[], error?: Record<string, number>, truncated?: boolean, summary: Summary}} Statistics */

const maxShownRows = 1000, autoSteps = 90;

/**
 * Asks whether a query's answer is a table. A mistake is left for the search to point out.
 * @param {string} q
 * @param {AbortSignal} signal
 * @returns {Promise<Shape | null>}
 */
export const tableShape = (q, signal) => ask('parse', { q }, signal).then((reply) => (reply.stats || reply.ordered ? reply : null), () => null);

/**
 * Searches for sorted or limited lines, and gives each as a row.
 * @param {import('../lib/api.js').Params} params
 * @param {AbortSignal} signal
 * @returns {Promise<Statistics>}
 */
async function linesAsRows(params, signal) {
  const { lines, summary } = await collect('search', params, signal);
  const names = [...new Set(lines.flatMap((line) => Object.keys(line.fields)))].sort();
  return { rows: lines.map(({ time, message, fields }) => ({ by: { ...fields, time, message }, values: {} })), by: ['time', ...names, 'message'], summary };
}

/**
 * Spells a result that is text or a list, or returns undefined for any other.
 * @param {Row} row
 * @param {string} name
 */
function textOf({ values, more = [] }, name) {
  const value = values[name];
  if (Array.isArray(value)) return [...value, ...(more.includes(name) ? ['…'] : [])].join(', ');
  return typeof value === 'string' ? value : undefined;
}

/** @type {(row: Row, name: string) => number | null} */
const numberOf = (row, name) => {
  const value = row.values[name];
  return typeof value === 'number' ? value : null;
};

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
  /** @type {Shape} */
  #shape = {};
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

  /** @param {Shape} shape */
  async load(shape) {
    this.stop();
    this.#shape = shape;
    this.#views.element.hidden = !shape.stats;
    const signal = this.#request.next();
    const q = state.q.trim(), step = shape.stats ? stepMS() : 0;
    this.#views.mark(step ? 'auto' : '');
    fill(this.element, h('div', 'stats-status', this.#views.element, badge('', 'Searching')));
    try {
      const params = { q, ...rangeParams(state), timeout: countTimeout(false) };
      const statistics = await (shape.stats ? ask('stats', { ...params, step: step ? `${step}ms` : '' }, signal) : linesAsRows(params, signal));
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
    return button('Retry', () => this.load(this.#shape));
  }

  /**
   * @param {Statistics} statistics
   * @param {number} step
   */
  #show(statistics, step) {
    const { rows, truncated, summary } = statistics;
    const extent = rows.length > maxShownRows ? `${step ? 'Newest' : 'First'} ${grouped(maxShownRows)} of ${counted(rows.length, 'row')}` : counted(rows.length, 'row');
    const busy = summary.status === 'busy';
    fill(this.element,
      h('div', 'stats-status', this.#views.element, verdictOf(summary), !busy && h('span', {}, extent, summary.more && ', and more lines match'), searchedLabel(summary),
        h('div', 'inline tools-end',
          !busy && button('Export', () => exportRows(statistics, step), { icon: 'download', class: 'quiet collapses', title: 'Export every row, as CSV' }),
          this.#shape.stats && alertButton(),
          button('Copy link', () => copy(link(fixedRange(summary)), 'a link to this view'), { icon: 'link', class: 'quiet collapses', title: 'Copy a link, with the time range fixed' }))),
      clockWarning(summary),
      busy && banner('bad', ['The cluster had no room for this query, so nothing was searched.'], this.#retry()),
      summary.status === 'partial' && banner('caution', [h('strong', {}, this.#shape.stats ? 'These numbers may lack some lines.' : 'Some lines may be missing.'), missingList(summary.missing)], this.#retry()),
      truncated && banner('caution', ['There are too many groups, so some rows are left out.']),
      hintList(summary.hints ?? []),
      !busy && step > 0 && rows.length > 0 && charts(statistics, step),
      !busy && table(statistics, step, this.#shape.stats === true && !this.#shape.reshaped));
  }
}

/**
 * Draws each function for the groups in which it peaks highest, so that a short spike is not left out.
 * @param {Statistics} statistics
 * @param {number} step
 */
function charts({ rows, by = [], functions = [], summary }, step) {
  const groups = [...groupBy(rows, (row) => JSON.stringify(by.map((name) => own(row.by, name)))).values()];
  const axis = { start: Date.parse(summary.from ?? ''), end: Date.parse(summary.to ?? ''), step };
  /** The group that each colour had in the chart above. @type {Row[][]} */
  let coloured = [];
  return functions.filter((label) => rows.every((row) => textOf(row, label) === undefined)).map((label) => {
    const peakOf = (/** @type {Row[]} */ group) => group.map((row) => numberOf(row, label)).reduce((/** @type {number} */ most, value) => (value === null ? most : Math.max(most, Math.abs(value))), -1);
    const ranked = groups.map((group) => ({ group, peak: peakOf(group) })).filter(({ peak }) => peak >= 0).sort((a, b) => b.peak - a.peak);
    const shown = ranked.slice(0, maxSeries).map(({ group }) => group);
    const fresh = shown.filter((group) => !coloured.includes(group));
    coloured = Array.from({ length: maxSeries }, (_, colour) => (shown.includes(coloured[colour]) ? coloured[colour] : fresh.shift() ?? coloured[colour]));
    const series = shown.map((group) => ({
      name: by.map((name) => brief(own(group[0].by, name) ?? '(none)', 40) || '""').join(', '),
      colour: coloured.indexOf(group),
      values: new Map(group.flatMap(({ time = '', values: { [label]: value } }) => (typeof value !== 'number' ? [] : [[Date.parse(time), value]]))),
    }));
    return h('figure', {},
      h('figcaption', {}, h('strong', {}, label),
        by.length > 0 && series.map(({ name, colour }) => h('span', `inline series-${colour}`, h('span', 'swatch'), name)),
        ranked.length > maxSeries && h('span', 'muted', `and ${grouped(ranked.length - maxSeries)} more with lower peaks, not drawn`)),
      new SeriesChart(series, axis).element);
  });
}

/**
 * Saves every row, however few the table shows.
 * @param {Statistics} statistics
 * @param {number} step
 */
function exportRows({ rows, by = [], functions = [], truncated, summary }, step) {
  const cells = (/** @type {Row} */ row) => [...by.map((name) => own(row.by, name) ?? ''), ...functions.map((name) => textOf(row, name) ?? String(row.values[name] ?? ''))];
  const text = [[...(step ? ['time'] : []), ...by, ...functions], ...rows.map((row) => [...(row.time ? [row.time] : []), ...cells(row)])].map(csvRow);
  save(new Blob(['\ufeff', ...text]), fileName(summary, summary.status === 'complete' && !truncated, 'csv'));
}

/**
 * Searches for the lines of a row.
 * @param {Row} row
 * @param {Statistics} statistics
 * @param {number} step
 */
async function showLines(row, { by = [], summary }, step) {
  const asked = state.q, searched = fixedRange(summary) ?? rangeParams(state);
  const start = Date.parse(row.time ?? ''), { start: first, end: last } = resolve(searched);
  const range = row.time ? { from: start > first ? row.time : searched.from, to: start + step < last ? between(start, start + step).to : searched.to } : searched;
  const terms = by.map((name) => {
    const value = own(row.by, name);
    if (value === undefined) return `-${spellName(name)}:*`;
    return termFor(name, value, own(row.quoted ?? {}, name));
  });
  try {
    const { lines } = await ask('parse', { q: asked });
    const q = terms.length === 0 ? lines : (await ask('parse', { q: lines, and: terms.join(' ') })).query;
    if (state.q === asked) go({ q, ...range, step: '', show: '', live: '' });
  } catch (error) {
    mention(messageOf(error));
  }
}

/**
 * @param {Statistics} statistics
 * @param {number} step
 * @param {boolean} leadsToLines whether a row's groups are all that it takes to search for its lines
 */
function table(statistics, step, leadsToLines) {
  const { rows, by = [], functions = [], error = {} } = statistics;
  /** @param {string} name */
  const heading = (name) => {
    const share = own(error, name);
    return h('th', { class: 'number', scope: 'col' }, name, share !== undefined && h('small', {}, ` ±${100 * share}%`));
  };
  /** @param {string | undefined} value */
  const group = (value) => h('th', { scope: 'row' }, value === undefined ? h('em', {}, '(none)') : brief(value, 300) || '""');
  return h('table', {},
    h('thead', {}, h('tr', {}, step > 0 && h('th', { scope: 'col' }, 'time'), by.map((name) => h('th', { scope: 'col' }, name)), functions.map(heading), h('td'))),
    h('tbody', {}, (step > 0 ? rows.slice(-maxShownRows) : rows.slice(0, maxShownRows)).map((row) =>
      h('tr', {}, row.time && h('th', { scope: 'row' }, spellBound(row.time)),
        by.map((name) => group(own(row.by, name))), functions.map((name) => h('td', 'number', brief(textOf(row, name) ?? statistic(numberOf(row, name)), 300))),
        h('td', 'to-lines', leadsToLines && iconButton('search', 'Show the lines of this row', () => showLines(row, statistics, step)))))));
}
