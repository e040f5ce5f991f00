// Says how the lines on show differ from the number that was clicked. The number is in the URL, so the notice stays until the question changes.

import { state } from '../app/state.js';
import { h } from '../lib/dom.js';
import { counted, grouped } from '../lib/format.js';

/** The parser's words on each inexact query. A link has only the fact, so that it cannot put words on the page. @type {Map<string, string>} */
const caveats = new Map();

/**
 * The part of the state that describes a count.
 * @param {string} q the query for its lines
 * @param {number | undefined} count unless the answer did not have it
 * @param {boolean} whole whether every shard was counted
 * @param {string} [caveat] how the query's lines may differ from those that were counted
 */
export function stateOfCount(q, count, whole, caveat = '') {
  if (caveat) caveats.set(q, caveat);
  return { counted: count === undefined ? 'unknown' : `${count}${whole ? '' : '+'}`, inexact: caveat && '1' };
}

/** @param {number | null | undefined} total */
function difference(total) {
  if (state.counted === 'unknown') return 'That row has no count() to check these lines against, so they include any that have arrived since it was computed.';
  const [, digits, partial] = /^(\d+)(\+?)$/.exec(state.counted) ?? [], count = Number(digits);
  if (!digits || total === undefined || total === count) return '';
  const clicked = `The number that led here counted ${counted(count, 'line')}`;
  if (total === null) return `${clicked}. These could not all be counted, so they may differ.`;
  const both = `${clicked}, and ${grouped(total)} ${total === 1 ? 'matches' : 'match'} now.`, gap = Math.abs(total - count), have = gap === 1 ? 'has' : 'have';
  if (state.inexact) return both;
  if (total < count) return `${both} Since then ${grouped(gap)} ${have} gone, as by expiry, a delete or a change of your access.`;
  return `${both} ${partial ? 'That count was partial.' : `${grouped(gap)} more ${have} arrived since it was counted.`}`;
}

/** @param {number | null | undefined} total how many lines match: undefined while they are being counted, and null if that has failed */
export function discrepancyNotice(total) {
  const caveat = state.inexact && (caveats.get(state.q) ?? 'No query finds just the lines that were counted, so others may be among these, and some may be left out.');
  const text = `${caveat} ${difference(total)}`.trim();
  const isDoubt = !caveat && state.counted === 'unknown';
  return text === '' ? undefined : h('div', { class: `banner discrepancy ${isDoubt ? '' : 'caution'}`, role: 'status' }, h('div', {}, text));
}
