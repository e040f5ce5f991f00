// The view's state, which lives in the URL so that a link reproduces it.

/**
 * @typedef {object} State
 * @property {string} view "search" or "cluster"
 * @property {string} q
 * @property {string} from
 * @property {string} to
 * @property {string} first which end the list starts at: "newest" or "oldest"
 * @property {string} size lines to a page
 * @property {string} timeout the deadline of a page, in seconds
 * @property {string} columns a JSON array of field names; empty leaves the choice to the page
 * @property {string} live "1" during a live tail
 * @property {string} line the open line, as time_id
 * @property {string} around the field shared by the lines shown around it; "*" for any line
 */

/** @type {State} */
const defaults = {
  view: 'search', q: '', from: '30m', to: '', first: 'newest', size: '500', timeout: '2', columns: '', live: '', line: '', around: '',
};
const names = /** @type {(keyof State)[]} */ (Object.keys(defaults));

/** Changes to these replace the browser's history entry, so that Back goes to the last search. */
const minor = new Set(['line', 'around', 'columns']);

function fromURL() {
  const params = new URLSearchParams(location.search);
  const read = { ...defaults };
  for (const name of names) read[name] = params.get(name) ?? defaults[name];
  return read;
}

/** Read it freely; change it with go. */
export const state = fromURL();

/** @type {((changed: Set<keyof State>) => void)[]} */
const listeners = [];

/** @param {(changed: Set<keyof State>) => void} listener */
export const onChange = (listener) => listeners.push(listener);

/**
 * The URL of the present state with some changes.
 * @param {Partial<State>} changes
 */
export function link(changes = {}) {
  const next = { ...state, ...changes };
  const url = new URL(location.pathname, location.origin);
  url.search = String(new URLSearchParams(names.filter((name) => next[name] !== defaults[name]).map((name) => [name, next[name]])));
  return url.href;
}

/** @param {Partial<State>} changes */
function apply(changes) {
  const changed = new Set(names.filter((name) => name in changes && changes[name] !== state[name]));
  Object.assign(state, changes);
  return changed;
}

/**
 * @param {Partial<State>} changes
 * @returns {boolean} whether anything changed
 */
export function go(changes) {
  const changed = apply(changes);
  if (changed.size === 0) return false;
  history[[...changed].every((name) => minor.has(name)) ? 'replaceState' : 'pushState'](null, '', link());
  for (const listener of listeners) listener(changed);
  return true;
}

/**
 * A link's click handler, which makes its changes in place unless a new tab is wanted.
 * @param {Partial<State>} changes
 */
export const follower = (changes) => (/** @type {MouseEvent} */ event) => {
  if (event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  go(changes);
};

addEventListener('popstate', () => {
  const changed = apply(fromURL());
  for (const listener of listeners) listener(changed);
});
