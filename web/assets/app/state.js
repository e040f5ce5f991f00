// The view's state, which lives in the URL so that a link reproduces it.

import { reader, recallPersonal } from '../lib/session.js';
import { recall, remember } from '../lib/stored.js';

/**
 * @typedef {object} State
 * @property {string} view "search", "cluster" or "alerts"
 * @property {string} q
 * @property {string} dataset the datasets to read, with commas between; empty is all that may be read
 * @property {string} cluster the clusters to read, with commas between, or "*"; empty is this one
 * @property {string} from
 * @property {string} to
 * @property {string} within the range of the query's subqueries, as from/to, if the view is a part of an answer over that range
 * @property {string} counted the number of lines that was clicked to come here, with "+" after a partial count, or "unknown"
 * @property {string} inexact "1" if the query may find other lines than that number counted
 * @property {string} first which end the list starts at: "newest" or "oldest"
 * @property {string} size lines to a page
 * @property {string} timeout the deadline of a page, in seconds
 * @property {string} columns a JSON array of field names; empty leaves the choice to the page
 * @property {string} live "1" during a live tail
 * @property {string} show what stands in place of the lines: "patterns", "changes" or nothing
 * @property {string} step of a query with stats: a duration, "auto", or nothing for totals
 * @property {string} compare how long before the range lies the one that statistics are compared with
 * @property {string} zone the place to whose days steps are aligned; empty is the top bar's
 * @property {string} sort the column that a table is sorted by, after "+", or "-" for the highest first
 * @property {string} line the open line, as time_id
 * @property {string} around the field shared by the lines shown around it; "*" for any line
 */

/** @type {State} */
const defaults = {
  view: 'search', q: '', dataset: '', cluster: '', from: '30m', to: '', within: '', counted: '', inexact: '', first: 'newest', size: '500', timeout: '2', columns: '', live: '', show: '',
  step: '', compare: '', zone: '', sort: '', line: '', around: '',
};
const names = /** @type {(keyof State)[]} */ (Object.keys(defaults));

/** Changes to these replace the browser's history entry, so that Back goes to the last search. */
const minor = new Set(['line', 'around', 'columns', 'sort']);

/** A change to one of these asks again, for what is in the box. */
const asking = ['first', 'size', 'timeout', 'show', 'step', 'compare', 'zone'];

/** Proxies refuse long addresses, so a longer state goes after the "#", which is never sent. */
const maxSearchLength = 2000;

const paramsOfURL = () => new URLSearchParams(`${location.search}&${location.hash.slice(1)}`);

/** The address's parameters that the view does not follow: unknown ones, and those with two values. An alert's link also has a group. */
export function ignoredParameters() {
  const params = paramsOfURL();
  const isFollowed = (/** @type {string} */ name) => (Object.hasOwn(defaults, name) || name === 'group') && new Set(params.getAll(name)).size === 1;
  return [...new Set(params.keys())].filter((name) => !isFollowed(name));
}

function fromURL() {
  const params = paramsOfURL();
  const read = { ...defaults };
  for (const name of names) read[name] = params.get(name) ?? defaults[name];
  if (read.to === 'now') read.to = '';
  return read;
}

/** Keeps the view while this tab is away at the provider, which sends it back to the bare page. */
export const keepForReturn = () => remember('return-to', location.search + location.hash, 'tab');

const signInMark = '#sign-in=';

/**
 * Where to begin a sign-in. Each origin has its own storage, so the view goes first to the page at which the sign-in will end.
 * @param {string} [page]
 */
export const signInAddress = (page) =>
  page && new URL(page).origin !== location.origin ? page + signInMark + encodeURIComponent(location.search + location.hash) : 'api/v1/signin';

const returnTo = recall('return-to', '');
remember('return-to', null);
if (location.hash.startsWith(signInMark)) {
  const view = new URLSearchParams(location.hash.slice(1)).get('sign-in') ?? '';
  if (/^[?#]/.test(view)) remember('return-to', view, 'tab');
  location.replace('api/v1/signin');
}
if (returnTo && !location.search && !location.hash) history.replaceState(null, '', returnTo);

/** Marks this entry of the browser's history as the reader's. */
export const claimEntry = () => history.replaceState({ ...history.state, reader: reader() }, '');

/** A page cannot remove entries, so one that another reader left is emptied when Back or a reload comes to it. */
function emptyForeignEntry() {
  if (history.state?.reader && history.state.reader !== reader()) history.replaceState(null, '', location.pathname);
}

emptyForeignEntry();

// Only the bare page takes the reader's last choice of clusters, since a link means the same to everybody.
const [lastClusters] = recallPersonal('clusters', []);
if (lastClusters && !location.search && !location.hash) history.replaceState(history.state, '', `?${new URLSearchParams({ cluster: lastClusters })}`);

/** Read it freely; change it with go. */
export const state = fromURL();

/** What the search view has that is not in the URL. The view replaces these. */
export const onShow = {
  /** The query with whatever has been typed since the last search. */
  query: () => state.q,
  /** The range of the answer. */
  range: () => ({ from: state.from, to: state.to }),
  /** The first line in sight, as time_id, or '' at the top of the list. */
  place: () => '',
};

/** The place at which the reader left this entry of the browser's history. @returns {string} */
export const placeLeft = () => history.state?.place ?? '';

/** On a narrow screen an open line covers the list, and its neighbours cover the line, so Back should close one at a time. */
const lineCoversList = matchMedia('(max-width: 700px)');

/** @type {((changed: Set<keyof State>) => void)[]} */
const listeners = [];

/** @param {(changed: Set<keyof State>) => void} listener */
export const onChange = (listener) => listeners.push(listener);

/** The change that searches for what has been typed, if anything has. @returns {Partial<State>} */
export const typedQuery = () => (onShow.query() === state.q.trim() ? {} : { q: onShow.query(), line: '', sort: '' });

/**
 * Another query or range has subqueries of its own, and other lines than were counted, unless the changes say otherwise.
 * @param {Partial<State>} changes
 */
function completed(changes) {
  const differs = (/** @type {(keyof State)[]} */ ...some) => some.some((name) => name in changes && changes[name] !== state[name]);
  const isOther = differs('q', 'from', 'to');
  return { ...(isOther && { within: '' }), ...((isOther || differs('dataset', 'cluster', 'live')) && { counted: '', inexact: '' }), ...changes };
}

/**
 * The URL of the present state with some changes.
 * @param {Partial<State>} changes
 */
export function link(changes = {}) {
  const next = { ...state, ...completed(changes) };
  const url = new URL(location.pathname, location.origin);
  url.search = String(new URLSearchParams(names.filter((name) => next[name] !== defaults[name]).map((name) => [name, next[name]])));
  if (url.search.length > maxSearchLength) [url.hash, url.search] = [url.search.slice(1), ''];
  return url.href;
}

/** The URL of the answer on show. */
export const fixedLink = () => link({ ...onShow.range(), within: state.within, counted: state.counted, inexact: state.inexact, live: '' });

/** @param {Partial<State>} changes */
function apply(changes) {
  const changed = new Set(names.filter((name) => name in changes && changes[name] !== state[name]));
  Object.assign(state, changes);
  return changed;
}

/**
 * Puts the present state in the browser's history.
 * @param {Set<keyof State>} changed
 */
function record(changed) {
  const opens = (/** @type {'line' | 'around'} */ name) => changed.has(name) && fromURL()[name] === '';
  const opensOverList = lineCoversList.matches && (opens('line') || opens('around'));
  if ([...changed].some((name) => !minor.has(name))) {
    history.replaceState({ ...history.state, place: onShow.place() }, '');
    history.pushState({ reader: reader() }, '', link());
  } else if (opensOverList) {
    history.pushState({ reader: reader(), openedFrom: location.href }, '', link());
  } else if (history.state?.openedFrom === link()) {
    history.back();
  } else {
    history.replaceState(history.state, '', link());
  }
}

/**
 * @param {Partial<State>} changes
 * @returns {boolean} whether anything changed
 */
export function go(changes) {
  const changed = apply(completed(asking.some((name) => name in changes) ? { ...typedQuery(), ...changes } : changes));
  if (changed.size === 0) return false;
  record(changed);
  for (const listener of listeners) listener(changed);
  return true;
}

/**
 * A link's click handler, which follows it in place unless a new tab is wanted.
 * @param {() => unknown} follow
 */
export const follower = (follow) => (/** @type {MouseEvent} */ event) => {
  if (event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  follow();
};

addEventListener('popstate', () => {
  emptyForeignEntry();
  const changed = apply(fromURL());
  for (const listener of listeners) listener(changed);
});
