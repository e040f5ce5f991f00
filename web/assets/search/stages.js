// Suggests the stages of a query, and the functions and fields inside them.

import { spellName } from '../lib/filters.js';

/** @import {Suggestion} from './completion.js' */

/** Each is what is shown, what it does, and what is typed before and after the caret. */
const stages = [
  ['stats', 'a table of counts, sums or percentiles', 'stats '],
  ['extract', 'make a field with an expression', 'extract /(?P<value>', '\\S+)/'],
  ['json', 'make fields of a JSON object', 'json '],
  ['logfmt', 'make fields of key=value', 'logfmt '],
  ['where', 'keep the lines that match', 'where '],
];
const top = ['top', 'keep the highest rows', 'top 10'];
const functions = [
  ['count()', 'how many lines', 'count()'],
  ...[['distinct', 'how many different values'], ['sum', 'the sum'], ['avg', 'the mean'], ['min', 'the least'], ['max', 'the greatest'],
    ['p50', 'the median'], ['p90', 'a percentile'], ['p99', 'a percentile']].map(([name, note]) => [`${name}(…)`, note, `${name}(`]),
];
const afterFunction = [['by', 'a row for each value of a field', 'by '], ['as', 'rename the function', 'as ']];

/**
 * The names of the fields that a query's expressions make.
 * @param {string} text
 */
export const extractedNames = (text) => [...text.matchAll(/\(\?P?<(\w+)>/g)].map(([, name]) => name);

/**
 * @param {string} before the query up to the caret
 * @param {string} after
 * @param {string[]} names of fields
 * @returns {Suggestion[] | undefined} nothing if the caret is among a search's terms
 */
export function suggestStages(before, after, names) {
  const parts = before.split(/(?:^|\s)\|\s+/);
  if (parts.length === 1) return undefined;
  const word = /[\p{L}\p{N}_@.-]*$/u.exec(before)?.[0] ?? '';
  const last = parts[parts.length - 1], stage = last.slice(0, last.length - word.length), start = before.slice(0, before.length - word.length);
  /** @type {(choices: string[][]) => Suggestion[]} */
  const offer = (choices) => (/^[^\s),]/.test(after) ? [] : choices).filter(([label]) => label.toLowerCase().startsWith(word.toLowerCase())).slice(0, 10)
    .map(([label, note, typed, rest = '']) => ({ kind: 'stage', label, note, before: start + typed, after: rest + after }));
  const fields = (/** @type {string} */ end) => offer(names.map((name) => [name, 'field', spellName(name) + end]));

  if (stage === '') return offer(parts.slice(1).some((part) => /^stats\s/.test(part)) ? [top] : stages);
  if (/^(?:json|logfmt)\s+$|^extract\s.*\sfrom\s+$/.test(stage)) return fields('');
  if (!/^stats\s/.test(stage)) return /^(?:extract|json|logfmt|top)\s/.test(stage) ? [] : undefined;
  if (/\sby\s+(?:.*,\s*)?$/i.test(stage)) return fields('');
  if (/\(\s*$/.test(stage)) return fields(after.startsWith(')') ? '' : ')');
  if (/(?:^stats|,)\s*$/.test(stage)) return offer(functions);
  return /\)\s+$/.test(stage) ? offer(afterFunction) : [];
}
