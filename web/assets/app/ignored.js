// Warns of a link's parameters that the page ignores. A link with query=level:error shows every line, in an answer marked complete.

import { h } from '../lib/dom.js';
import { ignoredParameters, onChange } from './state.js';

/** A link must not be able to put a sentence on the page, so the notice repeats only a few short names. */
const plainName = /^\w{1,20}$/, maxNames = 3;

/** The notice for the address that the page was opened with, if it needs one. It stays until the question changes. */
export function ignoredNotice() {
  const ignored = ignoredParameters();
  if (ignored.length === 0) return [];
  const named = ignored.filter((name) => plainName.test(name)).slice(0, maxNames).map((name) => `“${name}”`).join(', ');
  const notice = h('div', { class: 'banner caution ignored', role: 'status' }, h('div', {},
    h('strong', {}, `A part of this link was ignored${named && `: ${named}`}. `),
    'So this may not be the search that was meant. A link gives its query as q, and its range as from and to, once each.'));
  onChange((changed) => {
    if (changed.has('q') || changed.has('from') || changed.has('to')) notice.remove();
  });
  return [notice];
}
