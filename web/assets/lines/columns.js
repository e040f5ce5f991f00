// Which fields have a column of their own.

import { go, state } from '../app/state.js';

/** @import {Line} from '../lib/types.js' */

const usual = ['service', 'host'];
let guessed = usual;

/** @param {Line[]} lines */
export const usualColumns = (lines) => usual.filter((name) => lines.some((line) => name in line.fields));

/**
 * Until the reader chooses, the columns are the usual ones that these lines have.
 * @param {Line[]} sample
 */
export function guessColumns(sample) {
  if (sample.length > 0) guessed = usualColumns(sample);
}

/** @returns {string[]} */
export function columns() {
  try {
    return JSON.parse(state.columns).map(String);
  } catch {
    return guessed;
  }
}

/** @param {string} name */
export function toggleColumn(name) {
  const shown = columns();
  go({ columns: JSON.stringify(shown.includes(name) ? shown.filter((other) => other !== name) : [...shown, name]) });
}
