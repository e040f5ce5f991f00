// One line as one row.

import { h } from '../lib/dom.js';
import { levelKind } from '../lib/levels.js';
import { brief } from '../lib/text.js';
import { stamp } from '../lib/time.js';

/** @import {Line} from '../lib/types.js' */
/** @import {Highlighter} from '../lib/text.js' */

// More than fits across a screen. The detail panel shows the rest.
const messageLength = 400, valueLength = 80, maxFields = 12;

/** What queries and columns call a line's cluster. */
export const clusterField = 'shardlight_cluster';

/** The message keeps 72 characters, and the columns give way, unless the list is too narrow to leave them 50. */
const messageWidth = 'max(40%, min(72ch, 100% - 50ch))';

/**
 * @param {Line} line
 * @param {string[]} columns
 * @param {Highlighter} highlighter
 */
export function renderRow(line, columns, highlighter) {
  const time = stamp(Date.parse(line.time));
  const { level } = line.fields;
  const [first, ...more] = line.message.trim().split(/\r?\n/);
  return h('div', { class: `row level-${levelKind(level)}`, role: 'option' },
    h('span', 'time', h('span', 'year', time.slice(0, 5)), h('span', 'date', time.slice(5, 11)), time.slice(11)),
    h('span', 'level', brief(level ?? '', 12)),
    columns.map((name) => h('span', 'cell', highlighter.mark(name, brief(line.fields[name] ?? '', valueLength)))),
    h('span', 'message',
      line.cluster && h('small', { class: 'origin', title: 'The cluster that has this line' }, line.cluster),
      highlighter.mark('message', brief(first, messageLength)),
      more.length > 0 && h('span', 'more', `+${more.length} ${more.length === 1 ? 'line' : 'lines'}`),
      otherFields(line, columns, highlighter)));
}

/**
 * The fields that have no column. Those that matched come first, to show why the line is here.
 * @param {Line} line
 * @param {string[]} columns
 * @param {Highlighter} highlighter
 */
function otherFields(line, columns, highlighter) {
  return Object.keys(line.fields).filter((name) => name !== 'level' && !columns.includes(name)).sort()
    .map((name) => ({ name, parts: highlighter.mark(name, brief(line.fields[name], valueLength)) }))
    .sort((a, b) => Number(b.parts.length > 1) - Number(a.parts.length > 1))
    .slice(0, maxFields)
    .map(({ name, parts }) => h('span', 'pair', ` ${brief(name, valueLength)}=`, h('span', {}, parts)));
}

/**
 * The grid that fits some columns, judged from a sample of lines.
 * @param {string[]} columns
 * @param {Line[]} sample
 */
export function gridFor(columns, sample) {
  const widths = columns.map((name) => Math.min(Math.max(name.length + 3, ...sample.map((line) => line.fields[name]?.length ?? 0)), 34));
  return `var(--time-width) 5.5ch ${widths.map((width) => `minmax(6ch, ${width + 0.5}ch)`).join(' ')} minmax(${messageWidth}, 1fr)`;
}

/**
 * How much of a date these lines need, to be told from today's.
 * @param {Line[]} lines
 * @returns {'none' | 'day' | 'year'}
 */
export function datesFor(lines) {
  const now = stamp(Date.now());
  const stamps = lines.map((line) => stamp(Date.parse(line.time)));
  const share = (/** @type {number} */ length) => stamps.every((other) => other.startsWith(now.slice(0, length)));
  return share(10) ? 'none' : share(4) ? 'day' : 'year';
}

/**
 * What tells a line from every other. An ID does so only within one cluster.
 * @param {{id?: string, cluster?: string}} line
 */
export const lineKey = ({ id = '', cluster }) => (cluster ? `${id}_${cluster}` : id);

/**
 * How a URL names a line.
 * @param {Line} line
 */
export const lineRef = (line) => `${line.time}_${lineKey(line)}`;

/** @param {string} ref */
export function parseLineRef(ref) {
  const [time, id, ...cluster] = ref.split('_');
  return { time, id, cluster: cluster.join('_') };
}
