// Opens the lines behind a number. They have the query, the range and the subqueries' range that were counted.
// Every such click comes here, and takes its number along, so that the view can say if the lines differ from it.

import { go, link, onShow, state, typedQuery } from '../app/state.js';
import { ask, collect, Latest, messageOf } from '../lib/api.js';
import { equals, fitsInQuery } from '../lib/filters.js';
import { mention, narrow, termFor } from '../lines/actions.js';
import { addToHistory } from './completion.js';
import { stateOfCount } from './discrepancy.js';
import { fixedRange } from './range.js';

/** @import {State} from '../app/state.js' */
/** @import {Params} from '../lib/api.js' */
/** @import {Range} from '../lib/time.js' */
/** @import {Summary} from '../lib/types.js' */
/**
 * @typedef {object} Clicked
 * @property {number | ((column: string) => number | undefined)} count how many lines it stands for. A row has that in some column, or not at all
 * @property {Summary} summary of the answer that it is in
 * @property {string} [caveat] how the lines that will be opened may differ
 */

const opening = new Latest();

/** Only the parser knows, but most queries plainly have none. */
export const mayHaveSubquery = () => state.q.includes('in(');

/**
 * Whether there is surely no line on which a group's plain filters would go wrong.
 * @param {string | undefined} strays
 * @param {Params} range
 * @param {AbortSignal} signal
 */
async function findsNone(strays, range, signal) {
  if (!strays) return true;
  const found = await collect('search', { q: strays, ...range, newest: 1 }, signal).catch(() => null);
  return found?.summary.status === 'complete' && found.lines.length === 0;
}

/** An alert's link has its group's plain filters, and the group itself. */
export const linkedGroup = () => new URLSearchParams(location.search).get('group');

/** Puts the query for just the lines of that group in the state, before anything is shown. */
export async function followLinkedGroup() {
  const { q, from, to, dataset, cluster } = state, signal = opening.next();
  try {
    const { exact, strays, exact_caveat: caveat } = await ask('parse', { q, group: linkedGroup() ?? '' });
    if (!await findsNone(strays, { from, to, dataset, cluster }, signal) && state.q === q) state.q = exact;
    if (caveat) state.inexact = '1';
    history.replaceState(history.state, '', link());
  } catch {
    if (!document.querySelector('dialog.sign-in')) state.inexact = '1';
  }
}

/**
 * @param {Clicked} clicked
 * @param {Range} whole the range that was counted
 * @param {Params | null} narrowing what the parser is to add to the query
 * @param {Partial<State>} [changes] which may name a part of the range
 */
export async function openCounted(clicked, whole, narrowing, changes = {}) {
  const signal = opening.next(), asked = () => JSON.stringify([state.q, state.dataset, state.cluster, state.from, state.to, state.live]), before = asked();
  const { from = whole.from, to = whole.to, live = state.live } = changes;
  try {
    const parsed = narrowing || mayHaveSubquery() ? await ask('parse', { q: state.q, ...narrowing }, signal) : {};
    const { query = state.q, exact, strays, subqueries } = parsed;
    const isPart = from !== whole.from || to !== whole.to;
    const within = state.within || (subqueries && isPart && whole.to ? `${whole.from}/${whole.to}` : '');
    const isPlain = await findsNone(strays, { from, to, subquery_range: within }, signal);
    if (signal.aborted || asked() !== before) return;
    addToHistory(typedQuery().q ?? '');
    const q = isPlain ? query : exact, count = typeof clicked.count === 'number' ? clicked.count : clicked.count(parsed.count ?? '');
    const caveat = (!isPlain || !strays) && parsed.exact_caveat || parsed.caveat || clicked.caveat;
    go({ q, ...(live ? {} : { from, to, within, ...stateOfCount(q, count, clicked.summary.status === 'complete', caveat) }), ...changes });
  } catch (error) {
    if (!signal.aborted) mention(messageOf(error));
  }
}

/**
 * The range of a count beside the answer on show: the answer's, unless that could not be fixed.
 * @param {Summary} summary of the count
 */
export const countedRange = (summary) => (onShow.range().to.includes('T') ? onShow.range() : fixedRange(summary) ?? onShow.range());

/**
 * Opens the lines that were counted under a field's value.
 * @param {Summary} summary
 * @param {string} name
 * @param {{value: string, quoted?: string, count: number}} counted
 * @param {Partial<State>} [changes]
 */
export function openValue(summary, name, { value, quoted, count }, changes) {
  const group = quoted === undefined && fitsInQuery(value.repeat(4)) ? JSON.stringify({ [name]: value }) : undefined;
  const caveat = group ? '' : fitsInQuery(value, quoted) ? 'A filter for this value also matches inside arrays, so other lines may be among these.'
    : 'This value is too long for a query, so the filter has only its start.';
  return openCounted({ count, summary, caveat }, countedRange(summary), { and: (state.live ? termFor : equals)(name, value, quoted), group }, changes);
}

/**
 * Like openValue, but while a query is being typed, the value is added to that.
 * @type {typeof openValue}
 */
export const chooseValue = (summary, name, counted) => ('q' in typedQuery() ? narrow(termFor(name, counted.value, counted.quoted)) : openValue(summary, name, counted));
