// Suggests fields, values and earlier queries for what is being typed.

import { state } from '../app/state.js';
import { ask } from '../lib/api.js';
import { equals, spellName } from '../lib/filters.js';
import { compact } from '../lib/format.js';
import { recallPersonal, rememberPersonal } from '../lib/session.js';
import { rangeParams } from '../lib/time.js';
import { extractedNames, subquery, suggestStages } from './stages.js';

/** @import {Fields} from '../lib/types.js' */

/**
 * @typedef {object} Suggestion
 * @property {'field' | 'value' | 'stage' | 'history'} kind
 * @property {string} label
 * @property {string} note
 * @property {string} before the query up to the caret, once this is taken
 * @property {string} after and from the caret on
 */

const maxHistory = 50, maxSuggestions = 10;

/** @returns {string[]} */
const history = () => recallPersonal('history', []);

/** @param {string} query */
export function addToHistory(query) {
  if (query.trim() !== '') rememberPersonal('history', [query, ...history().filter((old) => old !== query)].slice(0, maxHistory));
}

/**
 * The suggestions that need no request.
 * @param {string} before the query up to the caret
 * @param {string} after
 * @param {string[]} stored the names of the range's fields
 * @returns {Suggestion[]}
 */
export function suggestAtOnce(before, after, stored) {
  const names = [...new Set([...extractedNames(before), ...stored])];
  const typed = (before + after).trim().toLowerCase();
  const earlier = history().filter((old) => old.toLowerCase().includes(typed) && old.toLowerCase() !== typed)
    .map((old) => /** @type {Suggestion} */ ({ kind: 'history', label: old, note: 'recent', before: old, after: '' }));
  const stages = inQuotes(before) ? undefined : suggestStages(before, after, names);
  if (stages) return [...stages, ...earlier];

  if (/[\w"]:in$/.test(before) && !inQuotes(before) && !/^\S/.test(after)) earlier.unshift(subquery(before, after));
  const word = /(?:^|[\s(])-?([\p{L}\p{N}_@.-]*)$/u.exec(before)?.[1];
  if (word === undefined || inQuotes(before) || (word === '' && typed !== '') || /^\S/.test(after)) return earlier;
  const rank = (/** @type {string} */ name) => name.toLowerCase().indexOf(word.toLowerCase());
  const fields = names.filter((name) => rank(name) >= 0).sort((a, b) => Math.sign(rank(a)) - Math.sign(rank(b)))
    .map((name) => /** @type {Suggestion} */ ({
      kind: 'field', label: `${name}:`, note: 'field', before: `${before.slice(0, before.length - word.length)}${spellName(name)}:`, after,
    }));
  return typed === '' ? [...earlier, ...fields.slice(0, maxSuggestions)] : [...fields.slice(0, 7), ...earlier];
}

/** @param {string} text */
const inQuotes = (text) => text.replace(/"(?:[^"\\]|\\.)*"/g, '').includes('"');

/**
 * The commonest values of the field whose term the caret is in.
 * @param {string} before
 * @param {string} after
 * @param {string[]} names
 * @param {AbortSignal} signal
 * @returns {Promise<Suggestion[]>}
 */
export async function suggestValues(before, after, names, signal) {
  const match = /(?<=^|[\s(]|(?:^|[\s(])-)(?!-)([\p{L}\p{N}_@.-]+|"[^"]+"):=?(?:"([^"]*)|([^\s"()<>*]*))$/u.exec(before);
  const field = match?.[1].replace(/^"|"$/g, '');
  if (!match || !field || !names.includes(field) || /^[^\s)]/.test(after)) return [];
  // Where the terms so far plainly narrow this one, the counts are those that it would give.
  const sofar = before.slice(0, match.index).replace(/-$/, '');
  const q = /\b(OR|AND|NOT)\b|[()|]/.test(sofar) ? '*' : sofar;
  /** @type {Fields} */
  const { values = [], summary } = await ask('fields', { q, field, prefix: match[2] ?? match[3], limit: maxSuggestions, ...rangeParams(state) }, signal);
  return values.map(({ value, quoted, count }) => ({
    kind: 'value', label: value, note: compact(count) + (summary.status === 'complete' ? '' : '+'),
    before: `${before.slice(0, match.index)}${equals(field, value, quoted)}${after ? '' : ' '}`, after,
  }));
}
