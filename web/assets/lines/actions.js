// What a reader can do with a field or one of its values.

import { go, onShow, state } from '../app/state.js';
import { ask, collect, Latest, messageOf } from '../lib/api.js';
import { equals, fitsInQuery, spellName } from '../lib/filters.js';
import { brief } from '../lib/text.js';
import { iconButton, toast } from '../lib/widgets.js';
import { columns, toggleColumn } from './columns.js';

/** @import {Line} from '../lib/types.js' */

/** The fields that say where a line was written, and by which to look around it, best first. */
export const scopeFields = ['host', 'service'];

const narrowing = new Latest();

/** @param {string} text */
export function mention(text) {
  const box = toast(text);
  setTimeout(() => box.remove(), 6000);
}

/**
 * Like equals, and tells the reader if the term has only the value's start.
 * @param {string} name
 * @param {string} value
 * @param {string} [quoted]
 * @param {string} [quotedName]
 */
export function termFor(name, value, quoted, quotedName) {
  if (!fitsInQuery(value, quoted)) mention('This value is too long for a query, so the filter has only its start.');
  return equals(name, value, quoted, quotedName);
}

/**
 * Fetches a line again, as it is stored. It names the line's dataset, so a reader who has lost that is refused, and does not get an empty answer.
 * @param {Line} line
 * @param {AbortSignal} signal
 */
export const fetchAgain = ({ id, time, dataset, cluster }, signal) => collect('context', { id, time, dataset, cluster, before: 0, after: 0 }, signal);

/**
 * The query for every line that a term on one of this line's fields matches. It keeps the stages that may make the field,
 * since other lines may have it only in their text. A stored host or service needs none: a `host=db` in the text means another thing.
 * @param {Line} line
 * @param {string} name
 * @param {string} term
 * @param {AbortSignal} signal
 * @returns {Promise<string>}
 */
export async function queryForAll(line, name, term, signal) {
  if (!state.q.includes('|')) return term;
  const { making } = await ask('parse', { q: state.q, making: name }, signal);
  if (!making) return term;
  const { lines: [stored] } = await fetchAgain(line, signal);
  const value = line.fields[name], isStored = stored?.fields[name] === value;
  const isLong = !fitsInQuery(value.repeat(8)); // It would not fit twice, and is no ID.
  if (isStored && (isLong || scopeFields.includes(name))) return term;
  if (isLong) return `${making} | where ${term}`;
  // A plain value is written as it is, so the stages need to read only the lines that contain it.
  const lines = isStored && /^[\w-]+$/.test(value) ? `*"${value}"*` : '*';
  // What a stage makes replaces the stored field, so a copy of that is tested too.
  const copy = `stored_${name.replace(/\W/g, '_')}`;
  const copying = `| extract /(?s)(?P<${copy}>.+)/ from ${line.quoted_names?.[name] ?? spellName(name)}`;
  return `${lines} ${copying}${making.slice('*'.length)} | where ${term} OR ${equals(copy, value, line.quoted?.[name])}`;
}

/**
 * The gateway adds the terms, since only its parser knows where the query needs parentheses.
 * Text that has been typed, and not yet searched for, is kept.
 * @param {string} terms
 */
export async function narrow(terms) {
  const [signal, q] = [narrowing.next(), onShow.query()];
  try {
    const { query } = await ask('parse', { q, and: terms }, signal);
    if (onShow.query() === q) go({ q: query, within: q === state.q.trim() ? state.within : '' });
  } catch (error) {
    if (!signal.aborted) mention(messageOf(error));
  }
}

/**
 * @param {string} name
 * @param {string} value
 * @param {string} [quoted]
 * @param {string} [quotedName]
 */
export function filterButtons(name, value, quoted, quotedName) {
  const term = `${brief(name, 40)} ${brief(value, 40)}`;
  return [
    iconButton('plus', `Only ${term}`, () => narrow(termFor(name, value, quoted, quotedName))),
    iconButton('minus', `Exclude ${term}`, () => narrow(`-${termFor(name, value, quoted, quotedName)}`)),
  ];
}

/** @param {string} name */
export function columnButton(name) {
  const element = iconButton('column', `Show ${brief(name, 40)} as a column`, () => toggleColumn(name));
  element.ariaPressed = String(columns().includes(name));
  element.dataset.key = `column ${name}`;
  return element;
}
