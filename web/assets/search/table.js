// Lays out rows as a table that sorts by any column, or as CSV.

import { go, state } from '../app/state.js';
import { h } from '../lib/dom.js';
import { statistic } from '../lib/format.js';
import { brief } from '../lib/text.js';
import { spellBound } from '../lib/time.js';
import { iconButton } from '../lib/widgets.js';
import { mention } from '../lines/actions.js';
import { csvRow, fileName, save } from './export.js';
import { isUnfinished, numberOf, own, showLines, textOf } from './rows.js';
import { spellStepStart } from './steps.js';

/** @import {Period, Row, Statistics} from './rows.js' */
/** @typedef {string | number | undefined} Cell */
/**
 * @typedef {object} Column
 * @property {string} name
 * @property {(row: Row) => Cell} read
 * @property {(cell: any) => string} [spell] for the screen, if not as it is
 * @property {string} [of] the function whose results it has. Without one, it has groups
 * @property {Period} [period]
 */

export const maxShownRows = 1000;

/** The group of the lines that lack a field. */
const none = '(none)';

const timestamp = /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z$/;
const percent = new Intl.NumberFormat('en', { style: 'percent', signDisplay: 'exceptZero' });

/** @param {string | number} result */
const spellResult = (result) => (typeof result === 'number' ? statistic(result) : timestamp.test(result) ? spellBound(result) : result);

/** The share by which a result has grown since the earlier range. @type {(row: Row, name: string) => number | undefined} */
const changeOf = (row, name) => {
  const now = numberOf(row, name), before = numberOf(row, name, 'before');
  if (now === undefined || before === undefined) return undefined;
  return now === before ? 0 : (now - before) / Math.abs(before);
};

/** Whether a comparison found nothing at all in the earlier range. @param {Statistics} statistics */
export const hasEmptyPast = ({ rows }) => rows.length > 0 && rows.every(({ before }) => before && Object.values(before).flat().every((result) => !result));

/**
 * @param {Statistics} statistics
 * @param {number} step
 * @returns {Column[]}
 */
function columnsOf(statistics, step) {
  const { rows, by = [], functions = [] } = statistics;
  /** @type {Column[]} */
  const columns = by.map((name) => ({ name, read: (row) => own(row.by, name), spell: name === 'time' ? spellBound : undefined }));
  if (step > 0) columns.unshift({ name: 'time', read: (row) => row.time, spell: spellStepStart });
  for (const of of functions) {
    const spell = (/** @type {string | number} */ result) => spellResult(result) + (statistics.seconds?.includes(of) ? ' s' : '');
    /** @type {(name: string, period: Period) => Column} */
    const results = (name, period) => ({ name, of, period, read: (row) => textOf(row, of, period) ?? numberOf(row, of, period), spell });
    columns.push(results(of, 'values'));
    if (!rows[0]?.before) continue;
    columns.push(results(`${of} before`, 'before'));
    if (hasEmptyPast(statistics) || rows.every((row) => changeOf(row, of) === undefined)) continue;
    columns.push({ name: `${of} change`, of, read: (row) => changeOf(row, of), spell: (share) => (Number.isFinite(share) ? percent.format(share) : 'new') });
  }
  return columns;
}

/** @type {Record<string, number>} */
const seconds = { ns: 1e-9, us: 1e-6, µs: 1e-6, μs: 1e-6, ms: 1e-3, s: 1, m: 60, h: 3600 };

/**
 * A cell's place, as the sort stage has it: numbers, durations and times by their value, then other text, and then nothing.
 * @param {Cell} cell
 * @returns {{rank: number, key: number | string}}
 */
function placeOf(cell) {
  if (typeof cell !== 'string') return cell === undefined ? { rank: 2, key: 0 } : { rank: 0, key: cell };
  let amount = NaN;
  if (timestamp.test(cell)) amount = Date.parse(cell);
  else if (/^[-+]?[\d.]+(e[-+]?\d+)?$/i.test(cell)) amount = Number(cell);
  else if (/^-?([\d.]+([nuµμm]?s|[mh]))+$/.test(cell)) {
    amount = [...cell.matchAll(/([\d.]+)([^\d.]+)/g)].reduce((sum, [, n, unit]) => sum + Number(n) * seconds[unit], 0) * (cell[0] === '-' ? -1 : 1);
  }
  return Number.isNaN(amount) ? { rank: 1, key: cell } : { rank: 0, key: amount };
}

/** The column that the reader has sorted by, if the table has it. @type {(statistics: Statistics, step: number) => Column | undefined} */
export const sortColumn = (statistics, step) => columnsOf(statistics, step).find(({ name }) => name === state.sort.slice(1));

/** @type {(statistics: Statistics, step: number) => Row[]} */
function sortedRows(statistics, step) {
  const column = sortColumn(statistics, step), sign = state.sort[0] === '-' ? -1 : 1;
  if (!column) return statistics.rows;
  return statistics.rows.map((row) => ({ row, ...placeOf(column.read(row)) }))
    .sort((a, b) => a.rank - b.rank || sign * (Number(a.key > b.key) - Number(a.key < b.key))).map(({ row }) => row);
}

/**
 * Saves every row, however few the table shows.
 * @param {Statistics} statistics
 * @param {number} step
 * @param {boolean} cut the query asked for more lines than have come
 */
export function exportRows(statistics, step, cut) {
  const { rows, truncated, summary } = statistics, columns = columnsOf(statistics, step);
  if (rows.some((row) => isUnfinished(row, statistics, step))) columns.push({ name: 'part of a step', read: (row) => String(isUnfinished(row, statistics, step)) });
  const cells = sortedRows(statistics, step).map((row) => columns.map(({ read, of }) => {
    const cell = read(row) ?? (of || row.line ? '' : none);
    return cell === Infinity || cell === -Infinity ? 'new' : String(cell);
  }));
  save(new Blob(['\ufeff', ...[columns.map(({ name }) => name), ...cells].map(csvRow)]), fileName(summary, summary.status === 'complete' && !truncated && !cut, 'csv'));
  if (cut) mention(`The export is partial: it has the first ${rows.length} lines. For more, end the query with a limit, or leave out its sort.`);
}

/**
 * A click sorts by the column, a second the other way, and a third goes back to the query's order. Results go from the highest first.
 * @param {Column} column
 * @param {string} className
 * @param {number} [error] the share by which its numbers may be off
 */
function heading({ name, of }, className, error) {
  const turns = [...(of ? '-+' : '+-')].map((sign) => sign + name), turn = turns.indexOf(state.sort);
  const order = turn < 0 ? undefined : state.sort[0] === '-' ? 'descending' : 'ascending';
  return h('th', { class: className, scope: 'col', 'aria-sort': order },
    h('button', { type: 'button', title: 'Sort by this column', 'data-key': `sort ${name}`, onclick: () => go({ sort: turns[turn + 1] ?? '' }) },
      brief(name, 100), error !== undefined && h('small', {}, ` ±${statistic(100 * error)}%`)));
}

/**
 * @param {Statistics} statistics
 * @param {number} step
 */
export function table(statistics, step) {
  const columns = columnsOf(statistics, step), sorted = sortedRows(statistics, step);
  const rows = step > 0 && !sortColumn(statistics, step) ? sorted.slice(-maxShownRows) : sorted.slice(0, maxShownRows);
  const classes = columns.map(({ of, read, period }) => (of && !rows.some((row) => typeof read(row) === 'string') ? `number ${period === 'before' ? 'muted' : ''}` : ''));
  /** @type {(row: Row, column: Column, i: number) => HTMLElement} */
  const cellOf = (row, { read, spell = String, of, period }, i) => {
    const cell = read(row), text = cell === undefined ? '' : brief(spell(cell), 300) || '""';
    const onclick = () => getSelection()?.isCollapsed && showLines(row, statistics, step, of, period); // A drag selects text.
    return h(of ? 'td' : 'th', { class: text.length > 40 ? 'long' : classes[i], scope: !of && 'row', onclick }, text || !of && !row.line && h('em', {}, none),
      i === 0 && isUnfinished(row, statistics, step) && h('em', {}, ' (part of a step)'));
  };
  /** @param {Row} row */
  const buttons = (row) => h('td', 'to-lines',
    iconButton('search', row.line ? 'Open this line' : 'Show the lines of this row', () => showLines(row, statistics, step)),
    row.before && iconButton('clock', 'Show its lines in the earlier range', () => showLines(row, statistics, step, '', 'before')));
  return h('div', 'table', h('table', {},
    h('thead', {}, h('tr', {}, h('td'), columns.map((column, i) => heading(column, classes[i], own(statistics.error ?? {}, column.name))))),
    h('tbody', {}, rows.map((row) => h('tr', {}, buttons(row), columns.map((column, i) => cellOf(row, column, i)))))));
}
