// Shows the table of a query with a stats stage, and with a step a chart of each function. Sorted or limited lines are a table too.

import { go, link, state } from '../app/state.js';
import { ask, collect, Latest, messageOf, Refusal } from '../lib/api.js';
import { fill, h, keepingFocus } from '../lib/dom.js';
import { counted, groupBy, grouped } from '../lib/format.js';
import { brief } from '../lib/text.js';
import { gatewayNow, rangeParams } from '../lib/time.js';
import { button, copy, segments } from '../lib/widgets.js';
import { clusterField, lineRef } from '../lines/row.js';
import { alertButton } from './alert.js';
import { clockWarning, searchedLabel } from './clock.js';
import { addToHistory } from './completion.js';
import { countTimeout } from './histogram.js';
import { waitButton } from './patience.js';
import { fixedRange } from './range.js';
import { endOf, isUnfinished, numberOf, own, showLines, textOf } from './rows.js';
import { maxSeries, SeriesChart } from './series.js';
import { stepMenus, stepMS, zoneOfStep } from './steps.js';
import { exportRows, hasEmptyPast, maxShownRows, sortColumn, table } from './table.js';
import { badge, banner, hintList, missingList, verdictOf } from './verdict.js';

/** @import {Summary} from '../lib/types.js' */
/** @import {Period, Row, Statistics} from './rows.js' */
/** @typedef {{stats?: boolean, ordered?: boolean, limited?: boolean, kept?: string[], sorted_by?: string[]}} Shape What the parser says of a query's answer. */

/** @type {Period[]} */
const periods = ['values', 'before'];

/**
 * Asks whether a query's answer is a table. A mistake is left for the search to point out.
 * @param {string} q
 * @param {AbortSignal} signal
 * @returns {Promise<Shape | null>}
 */
export const tableShape = (q, signal) => ask('parse', { q }, signal).then((reply) => (reply.stats || reply.ordered ? reply : null), () => null);

/**
 * Searches for sorted or limited lines, and gives each as a row. The fields that the query names come first.
 * @param {import('../lib/api.js').Params} params
 * @param {Shape} shape
 * @param {AbortSignal} signal
 * @returns {Promise<Statistics>}
 */
async function linesAsRows(params, { kept, sorted_by = [] }, signal) {
  const { lines, summary } = await collect('search', params, signal);
  const names = [...new Set(lines.flatMap((line) => Object.keys(line.fields)))].sort();
  const named = kept ?? [...sorted_by, 'level'].filter((name) => names.includes(name));
  const rows = lines.map((line) => ({ by: { ...line.fields, ...(line.cluster && { [clusterField]: line.cluster }), time: line.time, message: line.message }, values: {}, line: lineRef(line) }));
  return { rows, by: [...new Set(['time', ...(summary.clusters ? [clusterField] : []), ...named, 'message', ...names])], summary };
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
    const signal = this.#request.next();
    const q = state.q.trim(), step = shape.stats ? stepMS() : 0;
    this.#views.mark(step ? 'auto' : '');
    this.#fill(h('div', 'stats-status', this.#choices(step), badge('', 'Searching')));
    try {
      const params = { q, ...rangeParams(state), timeout: countTimeout(false) };
      const times = { step: step ? `${step}ms` : '', compare: state.compare, zone: zoneOfStep(step) };
      const statistics = await (shape.stats ? ask('stats', { ...params, ...times }, signal) : linesAsRows(params, shape, signal));
      if (state.to !== '') statistics.answeredAt = gatewayNow();
      this.summary = statistics.summary;
      this.redraw = () => this.#show(statistics, step);
      this.redraw();
      addToHistory(q);
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof Refusal && error.position !== undefined) {
        this.onMistake(error.message, error.position);
        this.#fill(h('div', 'stats-status', this.#choices(step), badge('bad', 'Not searched', 'the query has a mistake')));
      } else {
        this.#fill(h('div', 'stats-status', this.#choices(step), badge('bad', 'Failed')), banner('bad', [messageOf(error)], this.#retry()));
      }
    }
  }

  /** @param {...(import('../lib/dom.js').Child | import('../lib/dom.js').Child[])} content */
  #fill(...content) {
    keepingFocus(this.element, () => fill(this.element, ...content));
  }

  /** @param {number} step */
  #choices(step) {
    return this.#shape.stats ? [this.#views.element, ...stepMenus(step)] : [];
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
    const sorted = sortColumn(statistics, step) !== undefined, all = counted(rows.length, this.#shape.stats ? 'row' : 'line');
    const extent = rows.length > maxShownRows ? `${step && !sorted ? 'Newest' : 'First'} ${grouped(maxShownRows)} of ${all}` : all;
    const busy = summary.status === 'busy';
    this.#fill(
      h('div', 'stats-status', this.#choices(step), verdictOf(summary), !busy && h('span', {}, extent, summary.more && ', and more lines match'), searchedLabel(summary),
        h('div', 'inline tools-end',
          !busy && button('Export', () => exportRows(statistics, step, Boolean(summary.more) && !this.#shape.limited), { icon: 'download', class: 'quiet collapses', title: 'Export every row, as CSV' }),
          this.#shape.stats && alertButton(),
          button('Copy link', () => copy(link({ ...fixedRange(summary), zone: zoneOfStep(step) }), 'a link to this view'), { icon: 'link', class: 'quiet collapses', title: 'Copy a link, with the time range fixed' }))),
      clockWarning(summary),
      busy && banner('bad', ['The cluster had no room for this query, so nothing was searched.'], this.#retry()),
      summary.status === 'partial' && banner('caution', [h('strong', {}, this.#shape.stats ? 'These numbers may lack some lines.' : 'Some lines may be missing.'), missingList(summary.missing)], this.#retry(), waitButton(summary)),
      truncated && banner('caution', ['There are too many groups, so some rows are left out.']),
      sorted && (truncated || summary.more) && banner('caution', ['A click on a heading sorts only what has come. To sort everything, put it in the query: | sort by …']),
      hasEmptyPast(statistics) && h('p', 'muted note', 'Nothing was counted in the earlier range, which the logs may not reach. So no change is shown.'),
      hintList(summary.hints ?? []),
      !busy && step > 0 && rows.length > 0 && charts(statistics, step),
      !busy && table(statistics, step));
  }
}

/**
 * Draws each function for the groups in which it peaks highest, so that a short spike is not left out.
 * @param {Statistics} statistics
 * @param {number} step
 */
function charts(statistics, step) {
  const { rows, by = [], functions = [], summary } = statistics;
  const groups = [...groupBy(rows, (row) => JSON.stringify(by.map((name) => own(row.by, name)))).values()];
  const axis = { start: Date.parse(summary.from ?? ''), end: Date.parse(summary.to ?? ''), step };
  /** The group that each colour had in the chart above. @type {Row[][]} */
  let coloured = [];
  return functions.filter((label) => rows.every((row) => textOf(row, label) === undefined)).map((label) => {
    const peakOf = (/** @type {Row[]} */ group) => group.flatMap((row) => periods.map((period) => numberOf(row, label, period)))
      .reduce((/** @type {number} */ most, value) => (value === undefined ? most : Math.max(most, Math.abs(value))), -1);
    const ranked = groups.map((group) => ({ group, peak: peakOf(group) })).filter(({ peak }) => peak >= 0).sort((a, b) => b.peak - a.peak);
    const shown = ranked.slice(0, maxSeries).map(({ group }) => group);
    const fresh = shown.filter((group) => !coloured.includes(group));
    coloured = Array.from({ length: maxSeries }, (_, colour) => (shown.includes(coloured[colour]) ? coloured[colour] : fresh.shift() ?? coloured[colour]));
    const series = shown.flatMap((group) => periods.map((period) => ({
      name: by.map((name) => brief(own(group[0].by, name) ?? '(none)', 40) || '""').join(', '),
      colour: coloured.indexOf(group),
      earlier: period === 'before',
      points: group.flatMap((row) => {
        const value = numberOf(row, label, period), open = () => showLines(row, statistics, step, label, period);
        return value === undefined ? [] : { start: Date.parse(row.time ?? ''), end: endOf(row, step), value, unfinished: isUnfinished(row, statistics, step), open };
      }).sort((a, b) => a.start - b.start),
    })));
    return h('figure', {},
      h('figcaption', {}, h('strong', {}, label, statistics.seconds?.includes(label) && ', in seconds'),
        by.length > 0 && series.map(({ name, colour, earlier }) => !earlier && h('span', `inline series-${colour}`, h('span', 'swatch'), name)),
        rows[0].before && h('span', 'inline muted', h('span', 'dashes'), `${state.compare} earlier`),
        rows.some((row) => isUnfinished(row, statistics, step)) && h('span', 'muted', '○ part of a step'),
        ranked.length > maxSeries && h('span', 'muted', `and ${grouped(ranked.length - maxSeries)} more with lower peaks, not drawn`)),
      new SeriesChart(series, axis).element);
  });
}
