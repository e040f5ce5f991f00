// Suggests the stages of a query, and the functions and fields inside them.

import { spellName } from '../lib/filters.js';
import { clauses, functions, stages } from './stage-list.js';

/** @import {Suggestion} from './completion.js' */

/**
 * Returns what is shown, what it does, and what is typed before and after the caret.
 * @param {import('./stage-list.js').Help} help
 */
const choiceOf = ({ name, note, typed, closing = '' }) => [typed.endsWith('(') ? `${name}(…)` : typed.endsWith('()') ? typed : name, note, typed, closing];
const clause = (/** @type {string} */ wanted) => clauses.filter(({ name }) => name === wanted).map(choiceOf);
const afterFunction = [['by', 'a row for each value of a field', 'by '], ['as', 'rename the function', 'as '], ...clause('if')];

/**
 * The names that some stages give with "as", and those that their stats go by.
 * @param {string} text
 */
const givenNames = (text) => [...new Set([...text.matchAll(/\b(?:as\s+([\p{L}\w.]+)|by\s+([\p{L}\w.]+(?:\s*,\s*[\p{L}\w.]+)*))/gu)]
  .flatMap(([, name, list]) => name ?? list.split(/\s*,\s*/)))].filter((name) => name !== 'bin');

/**
 * The names of the fields that a query's expressions make.
 * @param {string} text
 */
export const extractedNames = (text) => [...text.matchAll(/\(\?P?<(\w+)>/g)].map(([, name]) => name);

/**
 * The suggestion of a subquery, for a query that ends with "in" at the caret.
 * @param {string} before
 * @param {string} after
 * @returns {Suggestion}
 */
export function subquery(before, after) {
  const [[label, note, typed, closing]] = clause('in');
  return { kind: 'stage', label, note, before: before.replace(/in$/, typed), after: closing + after };
}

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
  const offer = (choices) => (/^[^\s),]/.test(after) ? [] : choices).filter(([label]) => label.toLowerCase().startsWith(word.toLowerCase())).slice(0, 13)
    .map(([label, note, typed, rest = '']) => ({ kind: 'stage', label, note, before: start + typed, after: rest + after }));
  const earlier = parts.slice(1, -1), onRows = earlier.some((part) => /^stats\s/.test(part));
  const known = [...new Set([...givenNames(earlier.join(' | ')), ...(onRows ? [] : names)])];
  const fieldChoices = (/** @type {string} */ end) => known.map((name) => [name, onRows ? 'column' : 'field', spellName(name) + end]);
  const fields = (/** @type {string} */ end) => offer(fieldChoices(end));
  const fitting = (/** @type {typeof stages} */ list) => list.filter((help) => (onRows ? help.on_rows : help.on_lines)).map(choiceOf);

  if (stage === '') return offer(fitting(stages));
  if (/^(?:json|logfmt)\s+$|^extract\s.*\sfrom\s+$|^(?:sort\s+by|fields|rename)\s+(?:.*,\s*)?$|^math\s(?:.*[-+*/(,])?\s*$/.test(stage)) return fields('');
  if (/^sort\s+by\s+(?:.*,\s*)?[^\s,]+\s+$/.test(stage)) return offer([['desc', 'the highest first', 'desc']]);
  if (onRows && /^limit\s+\d+\s+$/.test(stage)) return offer([['per step', 'the first rows of each step', 'per step']]);
  if (/^where\s/.test(stage)) return onRows ? (/[\s(]$/.test(stage) ? fields(':') : []) : undefined;
  if (!/^stats\s/.test(stage)) return stages.some(({ name }) => stage.startsWith(`${name} `)) ? [] : undefined;
  if (/\sif\s*\([^)]*$/i.test(stage)) return onRows ? [] : undefined;
  if (/\sby\s+(?:.*,\s*)?$/i.test(stage)) return /\([^)]*$/.test(stage) ? [] : offer([...fieldChoices(''), ...clause('bin')]);
  if (/\(\s*$/.test(stage)) return fields(stage.endsWith('bin(') ? ', ' : after.startsWith(')') ? '' : ')');
  if (/(?:^stats|,)\s*$/.test(stage)) return offer(fitting(functions));
  return /\)\s+$/.test(stage) ? offer(afterFunction) : [];
}
