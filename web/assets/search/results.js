// Runs the search, page by page, into the list.

import { go, state } from '../app/state.js';
import { collect, Latest, messageOf, stream } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { counted, grouped } from '../lib/format.js';
import { between, rangeParams, second } from '../lib/time.js';
import { button } from '../lib/widgets.js';
import { badge, banner, missingList, verdictOf } from './verdict.js';

/** @import {LineList} from '../lines/list.js' */
/** @import {Summary} from '../lib/types.js' */
/** @import {Status} from './view.js' */

/** The list stops here, well inside the height that browsers allow an element. */
const maxLines = 250_000;
const longTimeout = 30;
const allTime = { from: '1970-01-01T00:00:00Z', to: '2200-01-01T00:00:00Z' };

export const pageSize = () => Math.min(Math.max(Math.floor(Number(state.size)) || 500, 1), maxLines);

/** In seconds. A large page gets a second for each 5,000 lines. */
export const pageTimeout = () => Math.min(Math.max(Number(state.timeout) || 2, pageSize() / 5000), 3600);

export class Results {
  /** The last page's summary, which also names the shards that earlier pages missed. @type {Summary | null} */
  summary = null;
  /** The first page's, for the fan-out view and the range that was searched. @type {Summary | null} */
  first = null;
  /** @type {unknown} */
  error = null;
  loading = false;

  #request = new Latest();
  /** @type {import('../lib/api.js').Params} */
  #params = {};

  /**
   * @param {LineList} list
   * @param {() => void} onChange
   */
  constructor(list, onChange) {
    this.list = list;
    this.onChange = onChange;
  }

  /** Resolves when the first page has ended, however it ended. */
  start() {
    const newest = state.first !== 'oldest';
    this.#params = {
      q: state.q.trim() || '*', ...rangeParams(state), timeout: `${pageTimeout()}s`,
      [newest ? 'newest' : 'oldest']: pageSize(), order: newest ? 'desc' : 'asc',
    };
    this.summary = this.first = null;
    return this.#load();
  }

  stop() {
    this.#request.cancel();
    this.summary = this.first = this.error = null;
    this.loading = false;
    this.list.element.classList.remove('stale');
  }

  /** Loads the next page when the reader nears the end, unless the last one went wrong. */
  continueIfSound() {
    if (!this.loading && !this.error && this.summary?.status === 'complete') this.#more();
  }

  #more() {
    if (this.summary?.next && this.list.lines.length < maxLines) this.#load(this.summary.next);
  }

  /** @param {string} [cursor] */
  async #load(cursor) {
    const { list } = this;
    const signal = this.#request.next();
    // The last answer stays, dimmed, until this one begins: nothing flashes.
    let replacing = !cursor;
    const replace = () => {
      if (replacing) list.clear();
      replacing = false;
      list.element.classList.remove('stale');
    };
    const kept = list.lines.length;
    list.element.classList.toggle('stale', replacing);
    this.loading = true;
    this.error = null;
    this.onChange();
    try {
      const summary = await stream('search', { ...this.#params, cursor, trace: !cursor }, signal, (lines) => {
        replace();
        list.append(lines);
        this.onChange();
      });
      if (cursor && summary.status === 'busy') throw new Error('The cluster is too busy for the next page.');
      this.summary = summary;
      this.first ??= summary;
    } catch (error) {
      if (signal.aborted) return;
      if (cursor) list.lines.length = kept; // the retry brings the whole page again
      this.error = error;
    }
    replace();
    this.loading = false;
    list.drawSoon();
    this.onChange();
  }

  /**
   * @param {number | null} total how many lines match, if that is known for sure
   * @param {() => void} again runs the whole search again
   * @returns {Status}
   */
  status(total, again) {
    const { summary, error, loading } = this;
    if (error) {
      const retry = button('Retry', summary ? () => this.#more() : again);
      return { verdict: badge('bad', 'Failed'), banner: banner('bad', [messageOf(error)], retry) };
    }
    if (!summary) return { verdict: badge('', 'Searching'), extent: this.list.element.matches('.stale') ? '' : counted(this.list.lines.length, 'line') };
    if (summary.status === 'busy') {
      const text = 'The cluster had no room for this search, so nothing was searched. A narrower query gets in sooner.';
      return { verdict: verdictOf(summary), banner: banner('bad', [text], button('Retry', again)) };
    }
    return {
      verdict: verdictOf(summary),
      extent: this.#extent(summary, total),
      banner: summary.status === 'partial' ? partialBanner(summary, again) : undefined,
      footer: loading ? h('span', 'inline', h('span', 'spinner'), 'Loading more') : this.#footer(summary),
    };
  }

  /**
   * @param {Summary} summary
   * @param {number | null} total
   */
  #extent(summary, total) {
    const shown = this.list.lines.length;
    if (!summary.next) return summary.status === 'complete' && shown > 1 ? `All ${counted(shown, 'line')}` : counted(shown, 'line');
    const end = state.first === 'oldest' ? 'Oldest' : 'Newest';
    return total !== null && total >= shown ? `${end} ${grouped(shown)} of ${counted(total, 'line')}` : `${end} ${counted(shown, 'line')}, more may match`;
  }

  /** @param {Summary} summary */
  #footer(summary) {
    const shown = this.list.lines.length;
    if (summary.next && shown >= maxLines) return `The page holds ${grouped(maxLines)} lines. Export the rest, or narrow the search.`;
    if (summary.next) return button(`Load ${state.first === 'oldest' ? 'newer' : 'older'} lines`, () => this.#more());
    if (summary.status !== 'complete') return shown ? 'End of what the answering shards hold' : 'The shards that answered have no matching line.';
    if (shown > 0) return 'End of the range';
    return h('div', 'empty',
      h('h2', {}, 'No line matches'),
      h('p', {}, 'Every shard answered, so there is none in this time range. Text matches whole words: ', h('code', {}, '*part*'), ' finds part of one.'),
      h('div', 'inline wrap', state.from !== '24h' && button('Search the last 24 hours', () => go({ from: '24h', to: '' })),
        state.from !== allTime.from && button('Search all time', () => this.#searchAllTime())));
  }

  /** Fits the range to the first and last match, so that the chart is of use. */
  async #searchAllTime() {
    const signal = this.#request.next();
    const ends = await Promise.all(['oldest', 'newest'].map((end) =>
      collect('search', { q: this.#params.q, ...allTime, [end]: 1, timeout: this.#params.timeout }, signal).catch(() => null)));
    const [first, last] = ends.map((end) => (end?.summary.status === 'complete' ? Date.parse(end.lines[0]?.time) : NaN));
    if (!signal.aborted) go(first <= last ? between(first - (first % second) - second, last - (last % second) + second) : allTime);
  }
}

/**
 * @param {Summary} summary
 * @param {() => void} again
 */
function partialBanner({ missing }, again) {
  return banner('caution', [h('strong', {}, 'Some lines may be missing. '), `${counted(missing.length, 'shard')} did not answer in full:`, missingList(missing)],
    button('Retry', again),
    pageTimeout() < longTimeout && button(`Retry, waiting ${longTimeout} s`, () => go({ timeout: String(longTimeout) })),
    button('See the cluster', () => go({ view: 'cluster' })));
}
