// Reads the rows of statistics, and finds the lines behind one.

import { go, state } from '../app/state.js';
import { between, parseDuration, rangeParams, resolve } from '../lib/time.js';
import { openCounted } from './counted.js';
import { fixedRange } from './range.js';

/** @typedef {Record<string, number | string | string[] | null>} Results */
/**
 * @typedef {{time?: string, end?: string, by: Record<string, string>, quoted?: Record<string, string>,
 *   values: Results, more?: string[], before?: Results, more_before?: string[], line?: string}} Row A sorted line is a row too, with its time_id in line.
 */
/**
 * @typedef {{rows: Row[], by?: string[], functions?: string[], seconds?: string[], error?: Record<string, number>, truncated?: boolean,
 *   answeredAt?: number, summary: import('../lib/types.js').Summary}} Statistics
 */
/** @typedef {'values' | 'before'} Period The range that was asked for, or the earlier one that it is compared with. */

/** The gateway matches a longer value by its start anyway. */
const maxValueLength = 9000;

/**
 * Reads a member whose name may be one that every object inherits, such as "constructor".
 * @template T
 * @param {Record<string, T>} object
 * @param {string} name
 */
export const own = (object, name) => (Object.hasOwn(object, name) ? object[name] : undefined);

/**
 * Spells a result that is text or a list, or returns undefined for any other.
 * @param {Row} row
 * @param {string} name
 * @param {Period} [period]
 */
export function textOf(row, name, period = 'values') {
  const value = row[period]?.[name], cut = period === 'values' ? row.more : row.more_before;
  if (Array.isArray(value)) return [...value, ...(cut?.includes(name) ? ['…'] : [])].join(', ');
  return typeof value === 'string' ? value : undefined;
}

/** @type {(row: Row, name: string, period?: Period) => number | undefined} */
export const numberOf = (row, name, period = 'values') => {
  const value = row[period]?.[name];
  return typeof value === 'number' ? value : undefined;
};

/** When a row's step ends, in milliseconds. @type {(row: Row, step: number) => number} */
export const endOf = (row, step) => (row.end ? Date.parse(row.end) : Date.parse(row.time ?? '') + step);

/**
 * Whether a row has only a part of its step, since the range cuts that or it is not yet over.
 * @param {Row} row
 * @param {Statistics} statistics
 * @param {number} step
 */
export const isUnfinished = (row, { summary, answeredAt = Infinity }, step) => row.time !== undefined && (Date.parse(row.time) < Date.parse(summary.from ?? '')
  || endOf(row, step) > answeredAt || endOf(row, step) >= Date.parse(summary.to ?? '') && Date.parse(row.time) + step > Date.parse(summary.to ?? ''));

/**
 * Moves one end of a range back, and keeps any digits beyond its milliseconds.
 * @param {string} bound
 * @param {number} time that it stands for
 * @param {number} ms
 */
const earlier = (bound, time, ms) => new Date(time - ms).toISOString().replace('Z', `${/\.\d{3}(\d+)Z$/.exec(bound)?.[1] ?? ''}Z`);

/**
 * The part of the searched range that a row covers.
 * @param {Row} row
 * @param {Statistics} statistics
 * @param {number} step
 * @param {Period} period
 */
function rangeOf(row, { summary }, step, period) {
  let { from, to } = fixedRange(summary) ?? rangeParams(state);
  const searched = resolve({ from, to });
  if (row.time && Date.parse(row.time) > searched.start) from = row.time;
  if (row.time && endOf(row, step) < searched.end) to = between(0, endOf(row, step)).to;
  if (period === 'values') return { from, to };
  const { start, end } = resolve({ from, to }), shift = parseDuration(state.compare);
  return { from: earlier(from, start, shift), to: earlier(to, end, shift) };
}

/**
 * Searches for the lines of a row, or opens the line that it is.
 * @param {Row} row
 * @param {Statistics} statistics
 * @param {number} step
 * @param {string} [column] a function, whose condition the lines must meet too
 * @param {Period} [period]
 */
export async function showLines(row, statistics, step, column = '', period = 'values') {
  if (row.line) return void go({ line: row.line, around: '' });
  const by = Object.fromEntries(Object.entries(row.by).map(([name, value]) => [name, value.slice(0, maxValueLength)]));
  const [whole, part] = [{ ...row, time: undefined }, row].map((each) => rangeOf(each, statistics, step, period));
  const clicked = { count: (/** @type {string} */ name) => numberOf(row, name, period), summary: statistics.summary };
  await openCounted(clicked, whole, { row: JSON.stringify({ time: row.time, by, quoted: row.quoted }), column }, { ...part, step: '', compare: '', zone: '', sort: '', show: '', live: '' });
}
